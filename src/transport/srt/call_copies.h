#pragma once

#include <list>
#include <span>

#include "transport/srt/backlog_watch.h"
#include "transport/srt/encoder_copy.h"

namespace holdfast::inline transport {

// One presenter's bytes, on their way to a lecture's encoders. Those are called afresh for each presenter, so
// they see just what a direct call would show them, and they decide who presents. Only its end waits.
class CallCopies {
 public:
  // The least silence for which an encoder hangs up.
  static constexpr Duration kLongSilence = 3s;

  explicit CallCopies(CopiedCall call);
  ~CallCopies();
  CallCopies(const CallCopies&) = delete;
  CallCopies& operator=(const CallCopies&) = delete;

  // The copy to an address that it already has goes on unbroken. Call it also while the presenter is silent.
  void aim_at(std::span<const EncoderInlet> inlets);
  // At most one SRT message.
  void put(ByteView bytes);
  // With SrtCall::has_hung_up(), after each read.
  void note_end(std::optional<bool> has_hung_up) { has_hung_up_ = has_hung_up; }
  // To a presenter's page: the newest of each encoder since the last call.
  std::vector<Bytes> take_replies();
  // Whether an encoder has missed some bytes since the last call.
  bool take_need_of_key();

  CallStart start();
  // The encoders that have taken the call.
  [[nodiscard]] std::vector<EncoderInlet> takers() const;
  // It has been silent until no encoder had it. If it sends again, it is a newcomer.
  [[nodiscard]] bool has_lapsed() const;
  // The lecture has another presenter.
  [[nodiscard]] bool is_turned_away() const;

 private:
  [[nodiscard]] bool is_any(EncoderCopy::State state) const;
  [[nodiscard]] bool is_taken() const { return is_any(EncoderCopy::State::kTaken); }
  [[nodiscard]] Duration silence(Instant now) const;
  [[nodiscard]] bool may_be_broken(Instant now) const;
  void notice_own_stall(Instant now);
  void keep_place(Instant now);
  void start_anew();

  CopiedCall call_;
  const Instant called_at_;
  Instant first_called_at_ = called_at_;  // before this host's restart
  std::mutex mutex_;                      // for the next three
  BacklogWatch backlog_{call_.kind.is_page()};
  CallPlaces::Place place_;
  Instant started_at_;
  Instant heard_at_ = kLongAgo;
  std::uint64_t noted_start_ = 0;
  Instant awake_at_ = called_at_;
  Instant woken_at_ = kLongAgo;    // from a stall of this process
  Instant resumed_at_ = kLongAgo;  // after its last pause
  std::list<EncoderCopy> copies_;  // one that is not needed is kept for the next, since ending it takes time
  Instant first_copied_at_ = kNever;
  Instant first_taken_at_ = kNever;
  std::optional<bool> has_hung_up_;
};

}  // namespace holdfast::inline transport
