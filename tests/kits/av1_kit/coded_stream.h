#pragma once

#include <numeric>
#include <vector>

#include "core/base/invariant.h"
#include "kits/av1_kit/planning.h"
#include "media/av1/dav1d_decoder.h"
#include "media/av1/frame_coder.h"
#include "media/av1/scroll_denoiser.h"

namespace holdfast {

// Every frame that a coder made, with the picture that a viewer who lost nothing sees.
struct CodedStream {
  struct Frame {
    EncodeRequest request;
    Bytes payload;  // none if the capture was put off
    Picture shown;
    Spine spine;
  };

  explicit CodedStream(double max_mbps = 8, Duration playout = kDefaultPlayout) : coder(max_mbps, playout) {}

  [[nodiscard]] Instant now() const { return Instant{kCapturePeriod * std::ssize(frames)}; }

  [[nodiscard]] FrameId next_id() const { return FrameId{frames.size() + 1}; }

  const Frame& add(const SharedPicture& picture, const EncodeRequest& request,
                   std::uint32_t step_bytes = UINT32_MAX) {
    Bytes payload = coder.encode(now(), picture, request, step_bytes).value();
    put_off = payload.empty() ? put_off + 1 : 0;
    invariant(put_off <= most_put_off, "no more captures are put off than the test allows");
    Picture shown = payload.empty() ? frames.back().shown : decoder.decode(payload).value();
    last = picture;
    return frames.emplace_back(request, std::move(payload), std::move(shown), coder.spine());
  }

  const Frame& add_planned(const SharedPicture& picture, Capture capture, bool anchor_wanted = false) {
    capture.id = next_id();
    capture.needs_key = capture.needs_key || !last || last->size() != picture->size();
    capture.wants_spine = now() >= coder.next_part_at();
    const Step step = take_step(capture.needs_key ? nullptr : last, picture);
    capture.change_bytes += step.change_bytes;
    const Frame& frame = add(step.picture, planning.next(capture, anchor_wanted), step.change_bytes);
    planning.on_made(frame.payload.size());
    return frame;
  }
  const Frame& add(const SharedPicture& picture) { return add_planned(picture, {}); }

  // Repeats the picture until a spine frame has it.
  const Frame& add_to_spine(const SharedPicture& picture) {
    while (add(picture).request.kind == FrameKind::kInner || frames.back().payload.empty()) continue;
    return frames.back();
  }

  [[nodiscard]] std::size_t bytes(std::size_t from, std::size_t count) const {
    return std::accumulate(&frames[from], &frames[from] + count, std::size_t{0},
                           [](std::size_t sum, const Frame& frame) { return sum + frame.payload.size(); });
  }

  int most_put_off = 0;  // in a row
  int put_off = 0;
  FrameCoder coder;
  Planning planning;
  Dav1dDecoder decoder;
  SharedPicture last;
  std::vector<Frame> frames;
};

}  // namespace holdfast
