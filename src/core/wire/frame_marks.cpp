#include "core/wire/frame_marks.h"

#include "core/wire/tagged.h"

namespace holdfast::inline core {
namespace {

// The first bytes of the OBUs that come before a picture's own. Each is followed by its size.
constexpr std::uint8_t kSequenceHeader = 0x0a;
constexpr std::uint8_t kTemporalDelimiter = 0x12;
constexpr std::uint8_t kPadding = 0x7a;
// The marks stand between these two in their padding.
constexpr std::uint8_t kLetter = 'M';
constexpr std::uint8_t kTrailingBit = 0x80;
constexpr std::size_t kLargestShortObu = 127;

struct Place {
  std::size_t at = 0;
  std::size_t size = 0;  // of the marks that are there already, with their padding
  ByteView fields;
};

// After any other padding, since that of an age is looked for at a fixed place.
Place find_marks(ByteView payload) {
  std::size_t at = 0;
  while (payload.size() - at >= 2) {
    const std::uint8_t type = payload[at];
    const std::size_t size = payload[at + 1];
    if ((type != kTemporalDelimiter && type != kSequenceHeader && type != kPadding) ||
        size > std::min(kLargestShortObu, payload.size() - at - 2))
      break;
    const ByteView body = payload.subspan(at + 2, size);
    if (type == kPadding && size >= 2 && body.front() == kLetter && body.back() == kTrailingBit)
      return {at, 2 + size, body.subspan(1, size - 2)};
    at += 2 + size;
  }
  return {.at = at};
}

}  // namespace

void append_marked(Bytes& out, ByteView payload, const FrameMarks& marks) {
  const auto append = [&](ByteView bytes) { out.insert(out.end(), bytes.begin(), bytes.end()); };
  wire::Writer fields;
  wire::TagWriter tags(fields);
  FrameMarks::fields(tags, marks);
  const std::size_t size = fields.view().size() + 2;
  invariant(size <= kLargestShortObu, "a frame's marks fit their padding");

  const Place place = find_marks(payload);
  out.reserve(out.size() + 2 + size + payload.size());
  append(payload.first(place.at));
  // Old marks are emptied and not removed, since more could stand behind them.
  if (!fields.view().empty() || place.size != 0) {
    append(std::array{kPadding, static_cast<std::uint8_t>(size), kLetter});
    append(fields.view());
    out.push_back(kTrailingBit);
  }
  append(payload.subspan(place.at + place.size));
}

FrameMarks marks_of(ByteView payload) {
  FrameMarks marks;
  const wire::TagReader tags(find_marks(payload).fields);
  FrameMarks::fields(tags, marks);
  return marks;
}

}  // namespace holdfast::inline core
