#pragma once

#include "transport/rtmp/big_endian.h"
#include "transport/rtmp/ts_writer.h"

namespace holdfast::inline transport {

// Unpacks H.264 and H.265 from the video tags of FLV and of Enhanced RTMP.
class FlvPictures {
 public:
  // Nothing if the tag has no picture. Throws RtmpError.
  std::optional<TsFrame> unpack(Instant now, ByteView tag);

 private:
  void read_configuration(BigEndianReader in);
  // False if it is no parameter set.
  bool remember(ByteView unit);
  [[nodiscard]] int type_of(ByteView unit) const;
  // Empty if it has nothing but parameter sets.
  Bytes with_start_codes(Instant now, BigEndianReader in, bool is_key);

  bool is_h265_ = false;
  std::size_t length_bytes_ = 4;
  std::map<std::pair<int, int>, Bytes> parameter_sets_;  // by type and id
  Instant sets_sent_at_ = kLongAgo;
};

}  // namespace holdfast::inline transport
