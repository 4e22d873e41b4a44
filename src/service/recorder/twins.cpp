#include "service/recorder/twins.h"

#include <utility>

#include "core/wire/lecture_id.h"
#include "service/access/secrets.h"
#include "service/admin/answers.h"
#include "service/server/log.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kSweepPeriod = 10min;
constexpr double kRecentDays = 1.0 / 24;
constexpr const char* kBinary = "application/octet-stream";

HttpResponse list(const Library& library, const HttpRequest& request) {
  const auto asker = static_cast<std::uint32_t>(std::strtoul(request.query("for").c_str(), nullptr, 10));
  const double days = request.query("recent").empty() ? 0 : kRecentDays;
  std::vector<RecordingNote> notes;
  for (const std::shared_ptr<Recording>& recording : library.all()) {
    RecordingNote note = recording->note();
    if ((asker == 0 || note.is_deleted || note.recorders.contains(asker)) && !note.is_older_than(days))
      notes.push_back(std::move(note));
  }
  return answer(kJson, write_notes(notes));
}

}  // namespace

HttpResponse answer_for_archives(Library& library, const std::string& fleet_secret, const RecorderNews& news,
                                 const HttpRequest& request) {
  // The admin token only reads figures, since every scraper holds it.
  if (!same_secret(request.header("x-holdfast-command"), archive_proof(fleet_secret)))
    return answer(403, "This needs the recorder's fleet.secret.");
  if (request.path() == "/archives") return list(library, request);
  const LectureId id{parse_hex_id(request.query("lecture")).value_or(0)};
  const std::shared_ptr<Recording> recording = library.find(id);
  if (!recording) return answer(404, "It has no recording of that lecture.");
  if (request.path() == "/archives/summary") return answer(kBinary, recording->summary());
  if (request.path() == "/archives/entries") {
    const Bytes entries = recording->answer(request.body);
    return answer(kBinary, std::string(entries.begin(), entries.end()));
  }
  if (request.path() != "/archives/delete") return answer(404, "not found");
  if (!recording->note().has_ended && !news.has_ended(id))
    return answer(409, "That lecture is being recorded. End it first.");
  log_event(LogLevel::kInfo, "recording deleted",
            {{"lecture", format_lecture_id(id)}, {"cause", "an operator"}});
  recording->erase();
  return answer(200, "deleted");
}

std::string Twins::call(const Twin& twin, const std::string& path, std::string body) {
  auto reply =
      client_.fetch(twin.port.call(path, archive_proof(settings_.server.fleet_secret), std::move(body)));
  if (!reply || reply->status != 200) throw std::runtime_error(reply ? first_line_of(*reply) : reply.error());
  return std::move(reply->body);
}

std::size_t Twins::visit_all(const std::function<RecorderNews()>& news) {
  for (const ListedRecorder& other : news().others) {
    if (!twins_.contains(other.address))
      twins_.emplace(other.address, Twin{AdminPort(other.address, settings_.server.admin_token)});
    Twin& twin = twins_.at(other.address);
    try {
      visit(twin, news);
    } catch (const std::exception& error) {
      if (!std::exchange(twin.has_failed, true)) {
        log_event(LogLevel::kWarn, "archives not compared",
                  {{"recorder", other.id}, {"cause", error.what()}});
      }
    }
  }
  return std::exchange(filled_, 0);
}

void Twins::visit(Twin& twin, const std::function<RecorderNews()>& news) {
  const bool sweeps = twin.has_failed || monotonic_now() - twin.swept_at > kSweepPeriod;
  const std::size_t filled_before = filled_;
  std::exception_ptr failure;
  const std::string path =
      "/archives?for=" + std::to_string(settings_.id.value()) + (sweeps ? "" : "&recent=1");
  for (const RecordingNote& theirs : read_notes(call(twin, path))) {
    try {
      compare(twin, theirs, news().tapes(theirs.lecture));
    } catch (const std::runtime_error&) {
      failure = std::current_exception();  // one bad archive must not hold up the rest
    }
  }
  if (failure) std::rethrow_exception(failure);
  twin.has_failed = false;
  if (sweeps) twin.swept_at = filled_ == filled_before ? monotonic_now() : kLongAgo;
}

void Twins::compare(Twin& twin, RecordingNote theirs, bool is_taped) {
  const std::string id = format_lecture_id(theirs.lecture);
  std::shared_ptr<Recording> recording = library_->find(theirs.lecture);
  const RecordingNote own = recording ? recording->note() : RecordingNote{};
  // Only an operator's deletion spreads, and it is for good.
  if (theirs.has_expired || (own.is_deleted && !own.has_expired) || (theirs.is_deleted && !recording)) return;
  if (theirs.is_deleted) {
    log_event(LogLevel::kInfo, "recording deleted",
              {{"lecture", id}, {"cause", "another recorder has deleted it"}});
    return recording->erase();
  }
  if ((!recording || own.has_expired) &&
      (theirs.is_older_than(settings_.keep_days) || own.is_older_than(settings_.keep_days)))
    return;
  if (own.has_expired) {
    recording->revive();
    twin.exhausted.erase(theirs.lecture);
  }
  const bool is_final = std::exchange(theirs.has_ended, false);
  recording = library_->adopt(theirs);
  const auto exhausted = twin.exhausted.find(theirs.lecture);
  if (theirs.digest != recording->note().digest &&
      (exhausted == twin.exhausted.end() || exhausted->second != theirs.digest)) {
    std::size_t filled = 0;
    for (std::string& request : recording->requests(call(twin, "/archives/summary?lecture=" + id))) {
      const std::string entries = call(twin, "/archives/entries?lecture=" + id, std::move(request));
      filled += recording->fill({reinterpret_cast<const std::uint8_t*>(entries.data()), entries.size()});
    }
    filled_ += filled;
    if (filled > 0)
      return log_event(LogLevel::kInfo, "archive filled", {{"lecture", id}, {"entries", filled}});
    if (is_final) twin.exhausted[theirs.lecture] = theirs.digest;
  }
  theirs.has_ended = is_final && !is_taped;
  recording->learn(theirs);
}

}  // namespace holdfast::inline service
