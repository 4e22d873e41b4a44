#pragma once

#include <optional>

#include "core/base/random.h"
#include "core/viewer/failover/dialer.h"
#include "core/viewer/playout/playout.h"

namespace holdfast::inline core {

// Follows the offers that come with refusals, takes a refusal as its answer when nothing else is left, and
// says when it may ask again.
class Refusals {
 public:
  Refusals(const ViewerConfig& config, const Playout& playout, LinkSet& set, ContactBook& contacts,
           Alarm& alarm, Recorder& recorder)
      : config_(config),
        playout_(playout),
        set_(set),
        contacts_(contacts),
        alarm_(alarm),
        recorder_(recorder),
        random_(config.seed) {}

  void on_search(Instant now);
  // `is_stalled` if the viewer has seats, and none of them brings frames.
  void on_refusal(Instant now, const wire::Refusal& refusal, bool is_stalled);
  void on_no_key(Instant now, Link& link);
  void on_woken(Instant now, Instant slept_from);
  void on_seated(Instant now);
  // Some relay has answered at once, so the viewer's own link is clear.
  void on_witness(Instant now) { witnessed_at_ = now; }
  // A relay that had turned it away has stopped, and in a rolling restart comes back empty.
  void expect_room() { full_until_ = kLongAgo; }
  // At each poll.
  void watch_feeder(Instant now);
  // The fleet is full, and its own relay still serves it, so it asks no other until then.
  [[nodiscard]] Instant full_until() const { return has_sound_feeder() ? full_until_ : kLongAgo; }
  // When its feeder last showed that it hears the viewer.
  [[nodiscard]] Instant served_at() const { return served_at_; }
  [[nodiscard]] Instant refused_at() const { return refused_at_; }

  // In this life of its page, or the last.
  [[nodiscard]] bool has_watched() const {
    return playout_.counts().displayed > 0 || config_.pass != SeatPass{};
  }
  // A refusal has come, and is not yet the answer.
  [[nodiscard]] bool is_pending() const { return refused_.has_value(); }
  void hold(Instant now);
  void forget_pending() { refused_.reset(); }

  [[nodiscard]] std::optional<RefusalReason> answer() const { return answer_; }
  // It has long been turned away by all but a failing relay, and keeps what that one gives until it is live.
  [[nodiscard]] bool is_stranded() const { return stranded_at_ > playout_.counts().live_at; }
  [[nodiscard]] Instant retry_at() const { return retry_at_; }
  // A picture or an answer is promised from then, whichever relays it goes through.
  [[nodiscard]] Instant asked_at() const { return asked_at_; }
  // Its next search is its first, or the first since an answer.
  [[nodiscard]] bool is_asking_anew() const { return must_record_asking_; }

 private:
  struct Refused {
    RefusalReason reason;
    Instant at;        // the first since it last needed nothing
    Instant final_at;  // a redirect becomes a refusal when its time runs out
    Duration advised_wait;
  };

  [[nodiscard]] Duration draw_wait(Duration advised);
  [[nodiscard]] bool has_sound_feeder() const;
  void note_no_room(Instant now, const wire::Refusal& refusal);
  void record_asking(Instant now);

  const ViewerConfig& config_;
  const Playout& playout_;
  LinkSet& set_;
  ContactBook& contacts_;
  Alarm& alarm_;
  Recorder& recorder_;
  Random random_;

  Instant redirects_end_at_ = kNever;
  std::uint32_t redirects_ = 0;
  std::optional<Refused> refused_;
  std::optional<RefusalReason> answer_;  // a refusal that it has taken as final, until it has a seat
  Instant refused_at_ = kLongAgo;
  Instant witnessed_at_ = kLongAgo;
  std::uint64_t verified_ = 0;
  Instant fed_unseen_at_ = kLongAgo;  // a hidden tab displays nothing, and yet is not frozen
  Instant full_until_ = kLongAgo;
  Instant answered_at_ = kLongAgo;  // the newest of its messages that its feeder is known to have heard
  Instant served_at_ = kLongAgo;    // when that last grew
  Instant unsound_at_ = kLongAgo;   // when its feeder last lacked the stream
  Instant asked_at_ = kLongAgo;
  Instant woken_at_ = kLongAgo;
  Instant retry_at_ = kLongAgo;
  Instant no_key_since_ = kLongAgo;   // it outlasts the seats that lead to no picture
  Instant no_room_since_ = kLongAgo;  // and this those that lead to no live one
  Instant stranded_at_ = kLongAgo;
  bool must_record_asking_ = true;
};

}  // namespace holdfast::inline core
