#pragma once

#include <optional>

#include "av1/picture.h"
#include "base/bytes.h"

struct Dav1dContext;

namespace holdfast {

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

 private:
  std::optional<Picture> try_decode(ByteView frame);

  Dav1dContext* context_ = nullptr;
};

}  // namespace holdfast
