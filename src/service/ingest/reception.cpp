#include "service/ingest/reception.h"

#include <sstream>

#include "core/wire/lecture_id.h"
#include "service/access/secrets.h"
#include "service/server/log.h"
#include "transport/net/addresses.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {

using enum Reception::Refusal;

std::optional<CalledName> parse_called_name(std::string_view name) {
  const bool is_room = name.starts_with(kRoomPrefix);
  if (is_room) name.remove_prefix(kRoomPrefix.size());
  const std::size_t dash = name.find('-');
  const std::optional<std::uint64_t> id = parse_hex_id(name.substr(0, dash));
  std::optional<CallKind> kind =
      dash == std::string_view::npos ? CallKind{} : read_backup_mark(name.substr(dash + 1));
  if (!id || !kind) return std::nullopt;
  kind->is_room = is_room;
  return is_room ? CalledName{.kind = *kind, .room = RoomId{*id}} : CalledName{LectureId{*id}, *kind};
}

void log_call(LectureId lecture, const std::string& notice) {
  log_event(LogLevel::kInfo, "call", {{"lecture", format_lecture_id(lecture)}, {"notice", notice}});
}

void log_call(const CalledName& called, const std::string& notice) {
  if (!called.room) return log_call(called.lecture, notice);
  log_event(LogLevel::kInfo, "call", {{"room", format_room_id(*called.room)}, {"notice", notice}});
}

void log_refused_call(const Address& caller, const std::string& way, const std::string& cause) {
  log_event(LogLevel::kInfo, "call refused", {{"from", format_ip(caller)}, {"by", way}, {"cause", cause}});
}

std::string_view Reception::explain(Refusal refusal) {
  constexpr std::array kCauses{
      "the lecture has ended",       "the lecture is booked with an input of its own",
      "there are too many calls",    "the lecture has another presenter",
      "the campus has no such room", "the room's key has been changed"};
  return kCauses.at(raw(refusal));
}

void Reception::follow(std::shared_ptr<const Bulletin> bulletin, std::string lent_secret) {
  std::map<RoomId, std::vector<BookedLecture>> lectures;
  for (const auto& [id, lecture] : bulletin->lectures) {
    if (!lecture.booking.room.empty()) lectures[room_id(lecture.booking.room)].push_back(lecture.booking);
  }
  std::map<RoomId, std::shared_ptr<const ServedRoom>> rooms;
  for (const auto& [id, room] : bulletin->rooms) {
    if (room.is_removed) continue;
    ServedRoom served{room_key(presenters_secret_ + lent_secret, id, room.keyed_at), room.delay_s * 1s,
                      std::move(lectures[id])};
    if (bulletin->room_queues.contains(id)) served.queues = bulletin->room_queues.at(id);
    rooms[id] = std::make_shared<ServedRoom>(std::move(served));
  }
  const std::scoped_lock lock(mutex_);
  bulletin_.swap(bulletin);
  rooms_.swap(rooms);
  lent_secret_.swap(lent_secret);
}

sys_seconds Reception::time() const {
  return std::chrono::floor<std::chrono::seconds>(time_at(monotonic_now()));
}

std::shared_ptr<const Bulletin> Reception::bulletin() const {
  const std::scoped_lock lock(mutex_);
  return bulletin_;
}

std::shared_ptr<const Reception::ServedRoom> Reception::find(RoomId room) const {
  const std::scoped_lock lock(mutex_);
  const auto found = rooms_.find(room);
  return found == rooms_.end() ? nullptr : found->second;
}

std::string Reception::secret_of(LectureId lecture) const {
  const std::scoped_lock lock(mutex_);
  return bulletin_->has_lent_secret(lecture) ? presenters_secret_ + lent_secret_ : presenters_secret_;
}

std::string Reception::key_of(LectureId lecture) const {
  return presenter_key(secret_of(lecture), lecture);
}

std::string Reception::key_of(const CalledName& called) const {
  if (!called.room) return key_of(called.lecture);
  const std::shared_ptr<const ServedRoom> room = find(*called.room);
  return room ? room->key : "";
}

// At a change of lectures, a room's call has the copies of two.
bool Reception::is_full() const {
  const std::optional<HostLimit> limit =
      calls_.size() + room_calls_.size() >= kMaxCalls
          ? HostLimit::kCalls
          : room_.limit_on_one_more(monotonic_now(), calls_.size() + (2 * room_calls_.size()));
  if (limit) note_reached(*limit);
  return limit.has_value();
}

bool Reception::is_full_for(LectureId lecture) const {
  return is_full() || calls_.count(lecture) >= kMaxCallsOfALecture;
}

bool Reception::is_full_for(RoomId room) const {
  return is_full() || room_calls_.count(room) >= kMaxCallsOfALecture;
}

std::optional<Reception::Refusal> Reception::screen(LectureId lecture) const {
  const std::scoped_lock lock(mutex_);
  return is_full_for(lecture) ? kTooManyCalls : refusal_by(*bulletin_, lecture);
}

std::optional<Reception::Refusal> Reception::refusal_by(const Bulletin& bulletin, LectureId lecture) {
  if (bulletin.has_ended(lecture)) return kEnded;
  const auto open = bulletin.lectures.find(lecture);
  if (open != bulletin.lectures.end() && !open->second.booking.input.empty()) return kHasOwnInput;
  return std::nullopt;
}

std::optional<Reception::Refusal> Reception::screen(const CalledName& called) const {
  if (!called.room) return screen(called.lecture);
  const std::scoped_lock lock(mutex_);
  if (!rooms_.contains(*called.room)) return kNoRoom;
  return is_full_for(*called.room) ? std::optional(kTooManyCalls) : std::nullopt;
}

tl::expected<CalledName, std::string> Reception::admit(std::string_view name, const std::string& key) const {
  std::optional<CalledName> called = parse_called_name(name);
  if (!called) return tl::unexpected<std::string>("its path is no lecture's id, and no room's");
  if (key.empty() || !same_secret(key, key_of(*called))) {
    return tl::unexpected(
        "it lacks the key of " +
        (called->room ? format_room_id(*called->room) : "the lecture " + format_lecture_id(called->lecture)));
  }
  if (const std::optional<Refusal> refusal = screen(*called))
    return tl::unexpected(std::string(explain(*refusal)));
  called->key = key;
  return *called;
}

std::vector<LectureId> Reception::lectures_with_a_call() const {
  const std::scoped_lock lock(mutex_);
  std::set<LectureId> lectures(calls_.begin(), calls_.end());
  std::erase_if(lectures, [&](LectureId each) { return lapsed_.count(each) == calls_.count(each); });
  for (const auto& [room, call] : room_calls_) lectures.insert(call.fed.begin(), call.fed.end());
  return {lectures.begin(), lectures.end()};
}

std::uint32_t Reception::minute() const {
  return static_cast<std::uint32_t>(time().time_since_epoch() / 1min);
}

std::string Reception::write_queues() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(queues_, [now = minute()](const auto& each) { return each.second.minute + 1 < now; });
  std::ostringstream text;
  for (const auto& [room, queue] : queues_)
    text << raw(room) << ' ' << queue.late_s << ' ' << queue.minute << '\n';
  return text.str();
}

void Reception::read_queues(const std::string& text) {
  const std::scoped_lock lock(mutex_);
  std::istringstream lines(text);
  Queue queue;
  for (std::uint64_t room = 0; lines >> room >> queue.late_s >> queue.minute;) queues_[RoomId{room}] = queue;
}

std::vector<RoomCall> Reception::room_calls() const {
  const std::scoped_lock lock(mutex_);
  std::vector<RoomCall> calls;
  for (const auto& [room, call] : room_calls_) calls.push_back(call.report);
  return calls;
}

}  // namespace holdfast::inline service
