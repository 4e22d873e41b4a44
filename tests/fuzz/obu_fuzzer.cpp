#include <algorithm>
#include <cstdint>

#include "core/base/age_mark.h"
#include "core/base/invariant.h"
#include "core/wire/frame_marks.h"
#include "media/av1/obu.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  holdfast::invariant(holdfast::sequence_header({data, size}).size() <= size, "a header is part of its key");
  std::size_t total = 0;
  for (const holdfast::ByteView unit : holdfast::temporal_units({data, size})) total += unit.size();
  holdfast::invariant(total == size, "the units make up the payload");

  const holdfast::FrameMarks marks = holdfast::marks_of({data, size});
  holdfast::Bytes again;
  append_marked(again, {data, size}, marks);
  holdfast::invariant(holdfast::marks_of(again).stamp == marks.stamp, "marks are read as they were written");

  holdfast::Bytes sound(data, data + size);
  const holdfast::Take take = std::max(holdfast::take_of_sound(sound), holdfast::Take::kOffTheRecord);
  seal_sound(sound, take);
  holdfast::invariant(size == 0 || holdfast::take_of_sound(sound) == take, "so is the take of sound");
  return 0;
}
