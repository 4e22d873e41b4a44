#pragma once

#include "transport/rtmp/big_endian.h"
#include "transport/rtmp/ts_pictures.h"

namespace holdfast::inline transport {

// Unpacks H.264 and H.265 from the video tags of FLV and of Enhanced RTMP.
class FlvPictures {
 public:
  // Nothing if the tag has no picture. Throws CallError.
  std::optional<TsFrame> unpack(Instant now, ByteView tag);

 private:
  void read_configuration(BigEndianReader in);

  std::size_t length_bytes_ = 4;
  TsPictures pictures_;
};

}  // namespace holdfast::inline transport
