#include "service/recorder/archive_routes.h"

#include "core/wire/lecture_id.h"
#include "media/replay/copy_clock.h"
#include "service/access/secrets.h"
#include "service/admin/answers.h"
#include "service/server/log.h"

namespace holdfast::inline service {
namespace {

constexpr const char* kBinary = "application/octet-stream";
constexpr std::size_t kPieceBytes = 64 << 10;

HttpResponse list(const Library& library, const HttpRequest& request) {
  const auto asker = static_cast<std::uint32_t>(std::strtoul(request.query("for").c_str(), nullptr, 10));
  const bool with_expired = !request.query("expired").empty();
  const bool is_paged = !request.query("after").empty();
  const std::size_t most = is_paged ? kNotesInAPage : SIZE_MAX;
  const LectureId after{parse_hex_id(request.query("after")).value_or(0)};
  std::vector<RecordingNote> notes;
  const auto add = [&](const Library::Recordings& recordings) {
    for (const std::shared_ptr<Recording>& recording : recordings) {
      RecordingNote note = recording->note();
      if (notes.size() < most && note.lecture > after && (with_expired || !note.has_expired) &&
          (is_paged || !note.stream.empty()) &&
          (asker == 0 || note.is_deleted || note.recorders.contains(asker)))
        notes.push_back(std::move(note));
    }
  };
  if (request.query("recent").empty()) {
    LectureId cursor = after;
    add(library.next_in_turn(cursor, kNotesInAPage));
    while (cursor != LectureId{} && notes.size() < most) add(library.next_in_turn(cursor, kNotesInAPage));
  } else {
    add(library.lively());
  }
  return answer(kJson, write_notes(notes));
}

HttpResponse give_note(Library& library, LectureId id) {
  RecordingNote note = library.note_of(id);
  if (note.lecture != id || note.is_deleted) note.orders = library.book().add(id, {});
  return answer(kJson, write_notes({note}));
}

// After a line with the time up to which they are sure.
HttpResponse give_cuts(const Recording& recording, const PlayedSpan& span, bool is_alone) {
  const RecordingNote note = recording.note();
  const std::filesystem::path copy = recording.copy_folder(note.copy);
  const bool is_settled = note.copy_state == RecordingNote::Copy::kWhole && note.has_agreed();
  if (is_alone &&
      (note.begins_late() ||
       (!is_settled && CopyClock::sure_until(copy, note.agreed_until.value_or(note.until)) < span.until)))
    return answer(kBinary, "unsure");
  const Duration copied = from_seconds(note.seconds);
  auto [clock, length] = span.until <= copied || note.copy_state == RecordingNote::Copy::kWhole
                             ? std::pair(CopyClock::find(copy), copied)
                             : CopyClock::run_on(copy);
  return answer(kBinary, std::to_string(length.count()) + '\n' +
                             write_orders({{note.lecture, {.cuts = clock.cuts_of(span)}}}));
}

HttpResponse give_orders(const OrderBook& book, const HttpRequest& request) {
  const std::string edition = book.edition();
  return answer(kBinary, request.query("known") == edition ? "" : edition + '\n' + write_orders(book.all()));
}

}  // namespace

HttpResponse answer_for_archives(Library& library, const std::string& fleet_secret, const RecorderNews& news,
                                 const HttpRequest& request) {
  // The admin token only reads figures, since every scraper holds it.
  if (!same_secret(request.header("x-holdfast-command"), archive_proof(fleet_secret)))
    return answer(403, "This needs the recorder's fleet.secret.");
  if (request.path() == "/archives") return list(library, request);
  if (request.path() == "/archives/room")
    return answer(200, std::to_string(std::filesystem::space(library.folder()).available));
  const LectureId id{parse_hex_id(request.query("lecture")).value_or(0)};
  const auto number = [&](const char* name) {
    return std::strtoll(request.query(name).c_str(), nullptr, 10);
  };
  if (request.path() == "/archives/note") return give_note(library, id);
  if (request.path() == "/archives/orders") return give_orders(library.book(), request);
  if (request.path() == "/archives/obey") {
    library.obey(read_orders(request.body));
    return answer(200, "obeyed");
  }
  // It keeps a deletion for those that have the recording, and are down.
  const bool is_for_others = !request.query("elsewhere").empty() && id != LectureId{} && news.has_ended(id);
  const std::shared_ptr<Recording> recording =
      is_for_others ? library.open({.lecture = id}) : library.find(id);
  if (!recording) return answer(404, "It has no recording of that lecture.");
  if (request.path() == "/archives/summary") return answer(kBinary, recording->summary());
  if (request.path() == "/archives/holds") return answer(kBinary, recording->holds(request.body) ? "1" : "0");
  if (request.path() == "/archives/files") {
    const auto copy = static_cast<std::uint32_t>(number("copy"));
    if (copy != 0 && !recording->offers_copy(copy)) return answer(404, "It has replaced that copy.");
    if (copy == 0) recording->touch();
    // As a body, the server would copy it several times.
    const auto files = std::make_shared<std::string>(
        give_files(copy == 0 ? recording->folder() : recording->copy_folder(copy), copy != 0, request.body));
    const auto given = std::make_shared<std::size_t>();
    return {.content_type = kBinary, .rest_size = files->size(), .read_rest = [files, given] {
              return std::string_view(*files).substr(std::exchange(*given, *given + kPieceBytes),
                                                     kPieceBytes);
            }};
  }
  if (request.path() == "/archives/cuts")
    return give_cuts(*recording, {Duration(number("from")), Duration(number("until"))}, number("alone") != 0);
  if (request.path() == "/archives/entries") {
    const Bytes entries = recording->answer(request.body);
    return answer(kBinary, std::string(entries.begin(), entries.end()));
  }
  if (request.path() != "/archives/delete") return answer(404, "not found");
  const RecordingNote note = recording->note();
  const bool has_ended = note.has_ended || news.has_ended(id);
  const std::optional<Take> last = news.times.contains(id) ? news.times.at(id).paused_after() : std::nullopt;
  if (!has_ended && !last) return answer(409, "That lecture is being recorded. End it first.");
  log_event(LogLevel::kInfo, "recording deleted",
            {{"lecture", format_lecture_id(id)}, {"cause", "an operator"}});
  has_ended ? recording->erase(life_after(note.life)) : recording->erase_through(*last);
  library.obey({{id, {}}});
  return answer(200, "deleted");
}

}  // namespace holdfast::inline service
