#pragma once

#include "transport/rtmp/big_endian.h"
#include "transport/rtmp/ts_writer.h"

namespace holdfast::inline transport {

// Unpacks the audio tags of FLV and of Enhanced RTMP.
class FlvSound {
 public:
  // Nothing if the tag has no sound. Throws CallError.
  std::optional<TsFrame> unpack(ByteView tag);

 private:
  void configure_aac(ByteView configuration);
  std::optional<TsFrame> frame_of(const std::string& codec, ByteView coded);

  std::optional<std::uint64_t> adts_header_;  // less its length
  Bytes channel_layout_;
  int unconfigured_frames_ = 0;
  std::uint8_t opus_channels_ = 2;
};

}  // namespace holdfast::inline transport
