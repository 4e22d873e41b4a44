#pragma once

#include <optional>

#include "av1/picture.h"
#include "base/bytes.h"

struct Dav1dContext;

namespace holdfast {

// An AV1 decoder that shares no code with the encoder.
class Dav1dDecoder {
 public:
  Dav1dDecoder();
  ~Dav1dDecoder();
  Dav1dDecoder(const Dav1dDecoder&) = delete;
  Dav1dDecoder& operator=(const Dav1dDecoder&) = delete;

  std::optional<Picture> decode(ByteView frame);

 private:
  Dav1dContext* context_ = nullptr;
};

// The peak signal-to-noise ratio of luma, in dB.
struct Fidelity {
  double whole = 0;
  double worst_block = 0;  // of 32 by 32 pixels: a stale block hides in the figure for the whole
};
Fidelity compare(const Picture& original, const Picture& decoded);

}  // namespace holdfast
