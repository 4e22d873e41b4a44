#pragma once

#include "core/base/bytes.h"
#include "core/base/sender_stamp.h"
#include "core/base/take.h"

namespace holdfast::inline core {

// The part of a frame's header that can grow. It is sealed into the payload as AV1's padding, so whoever does
// not know a field, or any of them, still verifies, forwards, stores and decodes the frame.
// All its fields are tagged, and together take at most 125 bytes.
struct FrameMarks {
  SenderStamp stamp;
  Take take{};
  TakeSpan span;  // only on the spine

  static void fields(auto& io, auto& self) {
    io.tagged(140, self.stamp);
    io.tagged(110, self.take);
    io.tagged(111, self.span);
  }
};

// They replace any that the payload has. Marks that are all zero take no room.
void append_marked(Bytes& out, ByteView payload, const FrameMarks& marks);
FrameMarks marks_of(ByteView payload);

}  // namespace holdfast::inline core
