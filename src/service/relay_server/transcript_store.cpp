#include "service/relay_server/transcript_store.h"

#include <fstream>
#include <mutex>
#include <nlohmann/json.hpp>
#include <set>

#include "control/plan/durable_file.h"
#include "core/wire/lecture_id.h"
#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

using nlohmann::json;

constexpr Duration kRetryPeriod = 5s;

Duration wall_time() {
  return std::chrono::floor<Duration>(std::chrono::system_clock::now().time_since_epoch());
}

}  // namespace

struct TranscriptStore::Disk {
  explicit Disk(std::filesystem::path path) : folder(std::move(path)) {}

  void write_changes() {
    std::unique_lock lock(mutex);
    for (const LectureId lecture : std::exchange(changed, {})) {
      const std::string text = texts.contains(lecture) ? texts.at(lecture) : "";
      lock.unlock();
      const bool is_written = write(folder / format_lecture_id(lecture), text);
      lock.lock();
      if (!is_written) changed.insert(lecture);
    }
  }

  bool write(const std::filesystem::path& file, const std::string& text) try {
    if (text.empty()) {
      std::filesystem::remove(file);
    } else {
      replace_file(file, {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
    }
    has_failed = false;
    return true;
  } catch (const std::runtime_error& error) {
    if (!std::exchange(has_failed, true))
      log_event(LogLevel::kError, "transcript not stored", {{"cause", error.what()}});
    return false;
  }

  const std::filesystem::path folder;
  bool has_failed = false;
  std::mutex mutex;                        // guards what follows
  std::map<LectureId, std::string> texts;  // a line of JSON for each caption
  std::set<LectureId> changed;
};

TranscriptStore::TranscriptStore(Instant now, EventLoop& loop, const std::filesystem::path& folder)
    : disk_(std::make_shared<Disk>(folder)), writer_(loop, kRetryPeriod, [disk = disk_](bool /*is_asked*/) {
        disk->write_changes();
        return SideThread::Sequel();
      }) {
  std::error_code absent;
  for (const auto& entry : std::filesystem::directory_iterator(folder, absent)) load(now, entry.path());
}

void TranscriptStore::load(Instant now, const std::filesystem::path& file) try {
  const auto id = parse_hex_id(file.filename().string());
  if (!id) {
    // What a power cut left half written.
    std::filesystem::remove(file);
    return;
  }
  Transcript& lines = kept_[LectureId{*id}].lines;
  std::ifstream stream(file);
  const std::scoped_lock lock(disk_->mutex);
  for (std::string text; std::getline(stream, text);) {
    const json read = json::parse(text);
    wire::CaptionLine line;
    read.at("id").get_to(line.id);
    read.at("after").get_to(line.after);
    read.at("text").get_to(line.text);
    line.age = std::max(wall_time() - Duration(read.at("posted_us").get<std::int64_t>()), Duration{});
    lines.add(now, line);
    disk_->texts[LectureId{*id}] += text + '\n';
  }
  if (!stream.eof()) throw std::system_error(errno, std::generic_category());
} catch (const std::exception& error) {
  log_event(LogLevel::kError, "stored transcript not read",
            {{"file", file.string()}, {"cause", error.what()}});
}

void TranscriptStore::keep(Instant now, LectureId lecture, Transcript& transcript) {
  if (transcript.size() == 0 && !kept_.contains(lecture)) return;
  Kept& kept = kept_[lecture];
  if (std::exchange(kept.log, transcript.summary().log) != transcript.summary().log) {
    kept.taken = 0;
    for (std::uint32_t number = 0; number < kept.lines.size(); ++number)
      transcript.add(now, kept.lines.line(now, number));
  }
  const std::uint32_t stored = kept.lines.size();
  while (kept.taken < transcript.size()) kept.lines.add(now, transcript.line(now, kept.taken++));
  if (stored == kept.lines.size()) return;
  std::string news;
  for (std::uint32_t number = stored; number < kept.lines.size(); ++number) {
    const wire::CaptionLine line = kept.lines.line(now, number);
    const json written{{"id", line.id},
                       {"after", line.after},
                       {"posted_us", (wall_time() - line.age).count()},
                       {"text", line.text}};
    news += written.dump(-1, ' ', false, json::error_handler_t::replace) + '\n';
  }
  const std::scoped_lock lock(disk_->mutex);
  disk_->texts[lecture] += news;
  disk_->changed.insert(lecture);
  writer_.ask();
}

void TranscriptStore::forget_if(const std::function<bool(LectureId)>& has_ended) {
  std::erase_if(kept_, [&](const auto& each) {
    if (!has_ended(each.first)) return false;
    const std::scoped_lock lock(disk_->mutex);
    disk_->texts.erase(each.first);
    disk_->changed.insert(each.first);
    writer_.ask();
    return true;
  });
}

}  // namespace holdfast::inline service
