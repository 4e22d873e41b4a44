#include "service/ingest/room_feed.h"

#include "control/timetable/room_turns.h"
#include "core/wire/lecture_id.h"
#include "transport/net/clock.h"
#include "transport/srt/copy_name.h"

namespace holdfast::inline service {
namespace {

using enum Reception::Refusal;

constexpr Duration kTrackLasts = 5s;

std::uint64_t ms_of(std::chrono::sys_time<Duration> time) {
  return static_cast<std::uint64_t>(time.time_since_epoch() / 1ms);
}

}  // namespace

RoomFeed::RoomFeed(Reception& reception, CalledName called, const Address& caller, Duration latency)
    : reception_(reception),
      called_(std::move(called)),
      caller_(caller),
      latency_(latency),
      began_ms_(ms_of(reception.time_at(monotonic_now()))),
      heard_at_(monotonic_now()) {
  const RoomId room = called_.room.value();
  const std::scoped_lock lock(reception_.mutex_);
  if (reception_.is_full_for(room)) refusal_ = kTooManyCalls;
  if (const auto queue = reception_.queues_.find(room); queue != reception_.queues_.end())
    watch_.presume(queue->second.late_s * 1s);
  entry_ = reception_.room_calls_.insert(
      {room, {.report = {.room = room, .is_backup = called_.kind.is_backup, .on_time_ms = began_ms_}}});
}

RoomFeed::~RoomFeed() {
  log_end(called_, refusal_);
  const std::scoped_lock lock(reception_.mutex_);
  reception_.room_calls_.erase(entry_);
}

std::optional<Reception::Refusal> RoomFeed::pass_on(ByteView bytes) {
  const Instant now = monotonic_now();
  if (!bytes.empty()) heard_at_ = now;
  const bool had_stamp = watch_.first_stamp().has_value();
  watch_.put(now, bytes);
  if (!had_stamp && watch_.first_stamp()) next_look_at_ = now;
  if (!refusal_ && now >= next_look_at_) look(now);
  if (refusal_) return refusal_;
  const auto own_clock = std::chrono::floor<Duration>(std::chrono::system_clock::now());
  const Duration lag = clock_lag(reception_.time_at(now), own_clock);
  // For each message, so that none that comes after a lecture's end goes to it.
  turn_to(lectures_to_feed(reception_.time_at(now), room_->lectures,
                           {latency_, room_->delay + watch_.lateness(), watch_.key_interval(now), lag}));
  if (bytes.empty()) return std::nullopt;
  has_begun_ = true;
  for (const auto& [lecture, copies] : copies_) copies->put(bytes);
  return std::nullopt;
}

void RoomFeed::look(Instant now) {
  next_look_at_ = now + kLookPeriod;
  room_ = reception_.find(entry_->first);
  const bool is_silent = heard_at_ < now - CallCopies::kLongSilence;
  if (!room_ || room_->key != called_.key) {
    refusal_ = room_ ? kOldKey : kNoRoom;
  } else if (is_silent) {
    // The machine of a program that has frozen keeps its call up for good.
    refusal_ = reception_.screen(called_);
  }
  if (room_) presume_unseen_queues();
  std::vector<LectureId> fed;
  for (const auto& [lecture, copies] : copies_) {
    aim(lecture, *copies);
    if (!copies->has_lapsed()) fed.push_back(lecture);
  }
  const std::scoped_lock lock(reception_.mutex_);
  RoomCall& report = entry_->second.report;
  report.has_picture = watch_.picture_at() > now - kTrackLasts;
  report.has_sound = watch_.sound_at() > now - kTrackLasts;
  if (report.late_s > 1) reception_.queues_.erase(entry_->first);
  report.late_s = static_cast<std::uint32_t>(watch_.lateness() / 1s);
  if (report.late_s == 0) report.on_time_ms = std::max(began_ms_, ms_of(reception_.time_at(now)));
  report.stamp = sent(watch_.newest_stamp());
  if (report.late_s > 1) reception_.queues_[entry_->first] = {report.late_s, reception_.minute()};
  entry_->second.fed = std::move(fed);
}

// Either output's may be inside the sender. None of this call's own making counts, since it was on time
// when it began.
void RoomFeed::presume_unseen_queues() {
  std::vector<StampTime> on_time;
  for (const RoomQueue& queue : room_->queues) {
    if (queue.on_time_ms < began_ms_) watch_.presume(queue.late_s * 1s);
    on_time.push_back(queue.stamp);
  }
  watch_.presume(queue_before(sent(watch_.first_stamp()), on_time));
}

StampTime RoomFeed::sent(const std::optional<TsWatch::Stamp>& stamp) const {
  if (!stamp) return {};
  return {static_cast<std::uint32_t>(stamp->value / 1ms), ms_of(reception_.time_at(stamp->at - latency_))};
}

// Copies that have missed anything are never taken up again, or a decoder would go on from what it last had.
void RoomFeed::turn_to(const std::vector<LectureId>& lectures) {
  for (auto each = copies_.begin(); each != copies_.end();) {
    const auto last = each++;
    if (std::ranges::count(lectures, last->first) > 0) continue;
    log_call(called_, "no longer goes to the lecture " + format_lecture_id(last->first));
    last->second->aim_at({});
    endings_.add(std::move(copies_.extract(last).mapped()));
  }
  for (const LectureId lecture : lectures) {
    if (copies_.contains(lecture)) continue;
    log_call(called_, "goes to the lecture " + format_lecture_id(lecture));
    copies_[lecture] = std::make_unique<CallCopies>(
        CopiedCall{.presenter = caller_,
                   .tell = [lecture](const std::string& notice) { log_call(lecture, notice); },
                   .copier = reception_.copier_,
                   .kind = called_.kind,
                   .latency = latency_,
                   .has_begun = has_begun_});
    aim(lecture, *copies_[lecture]);
  }
}

void RoomFeed::aim(LectureId lecture, CallCopies& copies) {
  aim_at_lecture(copies, *reception_.bulletin(), lecture, passphrase_of_a_room(reception_.key_of(lecture)));
}

bool RoomFeed::take_need_of_key() {
  return std::ranges::count_if(copies_, [](const auto& each) { return each.second->take_need_of_key(); }) > 0;
}

void RoomFeed::note_end(std::optional<bool> has_hung_up) {
  for (const auto& [lecture, copies] : copies_) copies->note_end(has_hung_up);
}

}  // namespace holdfast::inline service
