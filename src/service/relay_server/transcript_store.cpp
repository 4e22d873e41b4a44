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
// The file is written again for a date that is further off.
constexpr Duration kDateError = 100ms;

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

TranscriptStore::TranscriptStore(EventLoop& loop, const std::filesystem::path& folder)
    : disk_(std::make_shared<Disk>(folder)), writer_(loop, kRetryPeriod, [disk = disk_](bool /*is_asked*/) {
        disk->write_changes();
        return SideThread::Sequel();
      }) {
  std::error_code absent;
  for (const auto& entry : std::filesystem::directory_iterator(folder, absent)) load(entry.path());
}

void TranscriptStore::load(const std::filesystem::path& file) try {
  const auto id = parse_hex_id(file.filename().string());
  if (!id) {
    // What a power cut left half written.
    std::filesystem::remove(file);
    return;
  }
  Kept& kept = kept_[LectureId{*id}];
  std::ifstream stream(file);
  const std::scoped_lock lock(disk_->mutex);
  for (std::string text; std::getline(stream, text);) {
    const json read = json::parse(text);
    Line line{.posted = Date(Duration(read.at("posted_us").get<std::int64_t>())),
              .is_campus_time = read.value("campus_time", false)};
    read.at("id").get_to(line.caption.id);
    read.at("after").get_to(line.caption.after);
    read.at("text").get_to(line.caption.text);
    kept.add(std::move(line));
    disk_->texts[LectureId{*id}] += text + '\n';
  }
  if (!stream.eof()) throw std::system_error(errno, std::generic_category());
} catch (const std::exception& error) {
  log_event(LogLevel::kError, "stored transcript not read",
            {{"file", file.string()}, {"cause", error.what()}});
}

std::string TranscriptStore::Line::as_json() const {
  const json written{{"id", caption.id},
                     {"after", caption.after},
                     {"posted_us", posted.time_since_epoch().count()},
                     {"campus_time", is_campus_time},
                     {"text", caption.text}};
  return written.dump(-1, ' ', false, json::error_handler_t::replace) + '\n';
}

void TranscriptStore::Kept::add(Line line) {
  if (lines.size() < Transcript::kMostLines && places.try_emplace(line.caption.id, lines.size()).second)
    lines.push_back(std::move(line));
}

bool TranscriptStore::Kept::take(const Now& now, const Transcript& transcript) {
  const Date time = now.campus.value_or(now.wall);
  const bool is_campus_time = now.campus.has_value();
  const Date origin = time - now.instant.time_since_epoch();
  if (abs(origin - clock.first) > kDateError || is_campus_time != clock.second) {
    clock = {origin, is_campus_time};
    taken = 0;
  }
  bool has_changed = false;
  for (taken -= std::min(taken, kMostLinesRedated); taken < transcript.size(); ++taken) {
    const wire::CaptionLine caption = transcript.line(now.instant, taken);
    const Line line{caption, time - caption.age, is_campus_time};
    const auto place = places.find(caption.id);
    if (place == places.end()) {
      add(line);
    } else if (Line& own = lines[place->second]; own.is_campus_time == is_campus_time
                                                     ? abs(own.posted - line.posted) > kDateError
                                                     : is_campus_time) {
      own = line;
      has_changed = true;
    }
  }
  if (std::exchange(strikes, transcript.strikes()) == strikes) return has_changed;
  for (Line& line : lines) {
    if (transcript.is_struck(line.caption.id)) has_changed |= !std::exchange(line.caption.text, "").empty();
  }
  return has_changed;
}

void TranscriptStore::keep(const Now& now, LectureId lecture, Transcript& transcript, bool dates_matter) {
  if (transcript.size() == 0 && !kept_.contains(lecture)) return;
  Kept& kept = kept_[lecture];
  if (std::exchange(kept.log, transcript.summary().log) != transcript.summary().log) {
    kept.taken = 0;
    kept.strikes = 0;
    kept.has_given = false;
  }
  if ((now.campus || !dates_matter) && !std::exchange(kept.has_given, true)) {
    for (const Line& line : kept.lines) {
      const Date time = line.is_campus_time ? now.campus.value_or(now.wall) : now.wall;
      transcript.add(now.instant, {.id = line.caption.id,
                                   .after = line.caption.after,
                                   .age = std::max(time - line.posted, Duration{}),
                                   .text = line.caption.text});
    }
  }
  const std::size_t stored = kept.lines.size();
  const bool has_changed = kept.take(now, transcript);
  if (!has_changed && stored == kept.lines.size()) return;
  std::string news;
  for (const Line& line : std::span(kept.lines).subspan(has_changed ? 0 : stored)) news += line.as_json();
  const std::scoped_lock lock(disk_->mutex);
  if (has_changed) disk_->texts.erase(lecture);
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
