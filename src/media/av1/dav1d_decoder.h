#pragma once

#include <memory>
#include <optional>

#include "core/base/bytes.h"
#include "media/av1/picture.h"

struct Dav1dContext;
struct Dav1dPicture;

namespace holdfast::inline media {

// The AV1 decoder that browsers use. It shares no code with the encoder.
class Dav1dDecoder {
 public:
  Dav1dDecoder();
  ~Dav1dDecoder();
  Dav1dDecoder(const Dav1dDecoder&) = delete;
  Dav1dDecoder& operator=(const Dav1dDecoder&) = delete;

  // Gives the last picture, if there are several. Fails on a frame that is damaged or is no Picture, and from
  // then on until a key.
  std::optional<Picture> decode(ByteView frame);
  // The same with no copy. The view is valid until the next call.
  std::optional<PictureView> show(ByteView frame);
  // Puts the picture in that slot. Does nothing unless the last key was AomEncoder's, and of no smaller a
  // stream.
  void load(std::uint8_t slot, const Picture& picture);
  // What the stream of the last picture is shown at. A film may be coded at a half or a quarter of that.
  [[nodiscard]] PictureSize stream_size() const { return stream_size_; }

 private:
  bool try_decode(ByteView frame);

  Dav1dContext* context_ = nullptr;
  std::unique_ptr<Dav1dPicture> shown_;
  PictureSize stream_size_;
};

}  // namespace holdfast::inline media
