#pragma once

#include <optional>

#include "media/av1/picture.h"
#include "media/replay/packet_coder.h"

namespace holdfast::inline media {

struct FoundSlide {
  ReplayTime at;
  std::string jpeg;
};

// A slide is a picture that has come to rest, and differs from the last by more than a pointer or a word.
class SlideFinder {
 public:
  // It looks once a second, however often it is called.
  std::optional<FoundSlide> look(const Picture& picture, ReplayTime at);

 private:
  using Thumbnail = std::shared_ptr<const AVFrame>;

  Thumbnail shrink(const Picture& picture);

  Owned<SwsContext> scaler_;
  Thumbnail seen_;
  Thumbnail slide_;
  ReplayTime seen_at_{};
  std::optional<ReplayTime> slide_at_;
};

}  // namespace holdfast::inline media
