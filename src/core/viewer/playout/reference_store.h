#pragma once

#include <deque>

#include "core/base/run.h"
#include "core/base/slots.h"
#include "core/wire/frame.h"
#include "core/wire/viewer_messages.h"

namespace holdfast::inline core {

// The playout's safety, which knows no clock. It confirms a frame only if it chains to a picture that the
// decoder will hold, and gives frames out in order. Real decoders give a wrong picture, and no error, if a
// frame comes twice, late or without its reference.
class ReferenceStore {
 public:
  struct Queued {
    Frame frame;
    RelayId from;
    std::uint64_t checksum = 0;  // once it is taken: of its picture, as computed from the slot that it reads
  };
  enum class Outcome : std::uint8_t {
    kRejected,
    kVerified,  // a key that it has passed, which only earns membership
    kQueued,
  };

  ReferenceStore(ViewerId viewer, Recorder& recorder) : viewer_(viewer), recorder_(recorder) {}

  [[nodiscard]] bool wants(const wire::FrameTag& tag) const;
  Outcome accept(Frame frame, RelayId from);
  // For a viewer who watches late. A key then replaces no frame that is still to be shown, and the spine
  // before it may come after it.
  void set_filling_in(bool fills_in) { fills_in_ = fills_in; }
  // Takes back every confirmation.
  void withdraw();

  // Confirmed and not decoded yet, in order.
  [[nodiscard]] const std::deque<Queued>& queue() const { return queue_; }
  // Drops the first frame, which none that will be decoded may need.
  void pass_over();
  // The first frame, for the decoder. If its slot holds the wrong picture there is none, and it withdraws.
  std::optional<Queued> take();
  // Whether a frame that was made before the first is missing.
  [[nodiscard]] bool has_hole() const;

  [[nodiscard]] const Confirmations& confirmed() const { return confirmed_; }
  // The latest of which it has confirmed a frame. It outlasts a withdrawal.
  [[nodiscard]] Run run() const { return {confirmed_.epoch, newest_term_}; }
  [[nodiscard]] FrameId newest_spine() const { return newest_spine_; }
  [[nodiscard]] FrameId decoded() const { return decoded_; }

 private:
  Outcome accept_key(Frame frame, RelayId from);
  [[nodiscard]] bool is_awaited(FrameId id) const;
  [[nodiscard]] bool holds_reference_of(const FrameHeader& header) const;
  void record_confirmation(const Frame& frame);
  void enqueue(Frame frame, RelayId from);
  void forget_pictures();

  ViewerId viewer_;
  Recorder& recorder_;
  Confirmations confirmed_;
  std::deque<Queued> queue_;
  Slots<HeldPicture> slots_;
  Term newest_term_{};
  FrameId newest_spine_{};
  FrameId decoded_{};
  std::uint64_t decoded_serial_ = 0;
  bool fills_in_ = false;
};

}  // namespace holdfast::inline core
