#pragma once

#include "transport/rtmp/flv_pictures.h"
#include "transport/rtmp/flv_sound.h"
#include "transport/rtmp/rtmp_chunks.h"

namespace holdfast::inline transport {

// Turns a publisher's messages into the MPEG-TS that it would have sent by SRT, with its own times.
class RtmpRemuxer {
 public:
  // Throws CallError.
  void put(Instant now, const RtmpMessage& message);
  // As TsWriter::take().
  Bytes take(Instant now) { return writer_.take(now); }

 private:
  FlvPictures pictures_;
  FlvSound sound_;
  TsWriter writer_;
};

}  // namespace holdfast::inline transport
