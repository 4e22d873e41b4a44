#pragma once

#include <array>
#include <optional>

#include "core/source/source.h"
#include "media/av1/byte_bound.h"
#include "media/av1/page_parts.h"
#include "media/av1/quantizer.h"
#include "media/av1/slot_coder.h"

namespace holdfast::inline media {

// Codes each frame but a key within the ByteBound. One that is too large is put off for a few captures, if
// that helps. Otherwise movement is coded coarser, and sharpening takes a smaller step. A new page of text is
// blotchy when coarse, and hardly smaller, so it is drawn in parts. journal/byte-bound.md has the other ways.
class FrameFitter {
 public:
  enum class Drawn : std::uint8_t { kWhole, kFirstPart, kLaterPart };

  struct Fitted {
    Bytes payload;
    Quality quality;
    std::uint32_t guessed_bytes = 0;
    Drawn drawn{};
  };

  FrameFitter(double max_mbps, Duration playout);

  // Viewers have that picture, and have not been kept waiting.
  void start_from(const SharedPicture& picture);
  Fitted key(Instant now, SlotCoder& coder, const SharedPicture& picture);
  // Gives nothing, and leaves the slots as they were, if the capture is put off.
  std::optional<Fitted> predict(Instant now, SlotCoder& coder, const SharedPicture& picture,
                                const EncodeRequest& request, std::uint32_t step_bytes);
  // For frames that are coded another way under the same cap.
  [[nodiscard]] FrameRoom room(Instant now) const;
  void on_other_frame(Instant now, const SharedPicture& picture, std::size_t bytes);
  Instant postpone_last(Instant ready_at) { return bound_.postpone_last(ready_at); }

  // When a spine frame could draw more of a page, or kNever if it is whole.
  [[nodiscard]] Instant next_part_at() const;

 private:
  struct Draft;

  [[nodiscard]] Draft begin(Instant now, const SlotCoder& coder, const SharedPicture& picture,
                            const EncodeRequest& request, std::uint32_t step_bytes) const;
  [[nodiscard]] double expected_bytes(const Draft& draft) const;
  [[nodiscard]] double moving_bytes(const Change& change, int quantizer) const;
  void learn(const Draft& draft, double bytes);
  Fitted accept(Instant now, const Draft& draft, const SharedPicture& input, Bytes payload);

  ByteBound bound_;
  Quantizer quantizer_;
  std::uint32_t refill_;
  SharedPicture shown_;  // what the last frame was made from
  Instant shown_at_ = kLongAgo;
  double awaited_bytes_ = 0;  // by the frame that was put off
  // What moving text, and then film, has lately cost at the usual quantizer for each byte that was guessed.
  // The presenter's codec decides much of that.
  std::array<double, 2> bytes_per_guess_{2.5, 0.5};
  std::size_t drawn_ = kWholePage;
  double undrawn_bytes_ = 0;
  bool is_turning_ = false;  // until a spine frame has the whole of the new page
};

}  // namespace holdfast::inline media
