#pragma once

#include <optional>

#include "core/base/bytes.h"
#include "transport/ts/ts_packet.h"

namespace holdfast::inline media {

// The latest picture of one PID. If it states no length and fills its last packet, it looks just like one
// whose sender has stalled, and only a decoder can tell them apart.
class TrialPicture {
 public:
  void put(const TsPacket& packet);
  // Decodes it on trial, once. `stream_type` is from the program's map.
  bool is_whole(int stream_type);

 private:
  // PES packets. A picture can be parsed without those that it is predicted from, but needs its key's
  // headers.
  Bytes key_;
  Bytes latest_;
  bool is_key_ = false;
  std::optional<bool> is_whole_;
};

}  // namespace holdfast::inline media
