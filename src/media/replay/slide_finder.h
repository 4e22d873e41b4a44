#pragma once

#include <deque>
#include <optional>

#include "media/av1/picture.h"
#include "media/replay/packet_coder.h"

namespace holdfast::inline media {

struct FoundSlide {
  ReplayTime at;
  std::string jpeg;
};

// A slide is a picture that has come to rest, and differs from the last by a tenth, or by a title that was
// replaced at one stroke.
class SlideFinder {
 public:
  // It looks once a second, however often it is called.
  std::optional<FoundSlide> look(const Picture& picture, ReplayTime at);
  // The picture that follows has not come to rest by being the last one's.
  void note_cut() { seen_.clear(); }

 private:
  using Thumbnail = std::shared_ptr<const AVFrame>;

  [[nodiscard]] bool has_new_title() const;
  Thumbnail shrink(const Picture& picture);

  Owned<SwsContext> scaler_;
  std::deque<Thumbnail> seen_;  // in the last few looks, the newest first
  Thumbnail slide_;
  ReplayTime seen_at_{};
  std::optional<ReplayTime> slide_at_;
};

}  // namespace holdfast::inline media
