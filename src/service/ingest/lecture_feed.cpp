#include "service/ingest/lecture_feed.h"

#include "core/wire/lecture_id.h"
#include "transport/net/clock.h"

namespace holdfast::inline service {

using enum Reception::Refusal;

LectureFeed::LectureFeed(Reception& reception, LectureId lecture, const Address& presenter,
                         const CallKind& kind, Duration latency)
    : reception_(reception),
      lecture_(lecture),
      key_(reception.key_of(lecture)),
      is_page_(kind.is_page()),
      copies_({presenter, [lecture](const std::string& notice) { log_call(lecture, notice); },
               reception.copier_, kind, &reception.places_, format_lecture_id(lecture) + '/', latency}) {
  const std::scoped_lock lock(reception_.mutex_);
  if (reception_.is_full_for(lecture)) refusal_ = kTooManyCalls;
  reception_.calls_.insert(lecture);
}

LectureFeed::~LectureFeed() {
  note_lapse(false);
  log_end({lecture_}, refusal_);
  const std::scoped_lock lock(reception_.mutex_);
  reception_.calls_.extract(lecture_);
}

std::optional<Reception::Refusal> LectureFeed::pass_on(ByteView bytes) {
  if (const Instant now = monotonic_now(); !refusal_ && now >= next_look_at_) {
    next_look_at_ = now + kLookPeriod;
    const std::shared_ptr<const Bulletin> bulletin = reception_.bulletin();
    refusal_ = copies_.is_turned_away() ? kHasPresenter : Reception::refusal_by(*bulletin, lecture_);
    const auto open = bulletin->lectures.find(lecture_);
    if (!is_page_ && open != bulletin->lectures.end() &&
        open->second.booking.takes_only_a_page(reception_.time()))
      refusal_ = kHasPresenter;
    // The machine of a program that has frozen keeps its call up for good.
    if (!refusal_ && copies_.has_lapsed()) refusal_ = reception_.screen(lecture_);
    aim_at_lecture(copies_, *bulletin, lecture_, key_);
    note_lapse(copies_.has_lapsed());
  }
  if (!refusal_ && !bytes.empty()) copies_.put(bytes);
  return refusal_;
}

void LectureFeed::note_lapse(bool has_lapsed) {
  if (std::exchange(has_lapsed_, has_lapsed) == has_lapsed) return;
  const std::scoped_lock lock(reception_.mutex_);
  if (has_lapsed) {
    reception_.lapsed_.insert(lecture_);
  } else {
    reception_.lapsed_.extract(lecture_);
  }
}

}  // namespace holdfast::inline service
