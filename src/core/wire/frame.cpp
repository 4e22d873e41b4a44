#include "core/wire/frame.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "core/wire/serial.h"

namespace holdfast::inline core {
namespace {

// A sealed frame is its checksum, its reference's checksum, then the content: the other fields and the
// payload.
constexpr std::size_t kContentOffset = 16;

template <typename Io, typename Header>
void fields(Io& io, Header& header) {
  io.fixed(header.reference_checksum);
  io.fixed(header.epoch);
  io.number(header.id);
  io.number(header.serial);
  io.duration(header.captured);
  io.number(header.codec, CodecId::kAv1);
  io.number(header.kind, FrameKind::kCheckpoint);
  io.number(header.level, kDeepestLevel);
  io.number(header.reference);
  io.fixed(header.read_slot);
  io.fixed(header.refresh_slot);
}

std::uint64_t hash_content(const Bytes& sealed) {
  return XXH3_64bits(sealed.data() + kContentOffset, sealed.size() - kContentOffset);
}

std::uint64_t chain(std::uint64_t content_hash, std::uint64_t reference) {
  return XXH3_64bits_withSeed(&content_hash, sizeof content_hash, reference);
}

bool is_coherent(const FrameHeader& header) {
  if (header.id == FrameId{} || header.epoch == Epoch{}) return false;
  if (is_key(header.kind)) return header.reference == FrameId{};
  return header.reference != FrameId{} && header.reference < header.id && header.read_slot < kSlotCount &&
         (header.refresh_slot < kSlotCount || header.is_leaf());
}

}  // namespace

Frame Frame::seal(const FrameHeader& header, ByteView payload) {
  invariant(is_coherent(header), "the encoder seals only coherent frames");
  wire::Writer writer;
  writer.fixed(std::uint64_t{});
  fields(writer, header);
  Frame frame;
  frame.header_ = header;
  frame.payload_offset_ = writer.view().size();
  frame.sealed_.assign(writer.view().begin(), writer.view().end());
  append_marked(frame.sealed_, payload, header.marks);
  frame.content_hash_ = hash_content(frame.sealed_);
  const std::uint64_t checksum = chain(frame.content_hash_, header.reference_checksum);
  std::memcpy(frame.sealed_.data(), &checksum, sizeof checksum);
  return frame;
}

std::optional<Frame> Frame::verify(Bytes sealed) {
  Frame frame;
  wire::Reader reader(sealed);
  std::uint64_t checksum = 0;
  ByteView payload;
  reader.fixed(checksum);
  fields(reader, frame.header_);
  reader.rest(payload);
  if (!reader.ok() || !is_coherent(frame.header_)) return std::nullopt;
  frame.content_hash_ = hash_content(sealed);
  if (chain(frame.content_hash_, frame.header_.reference_checksum) != checksum) return std::nullopt;
  frame.header_.marks = marks_of(payload);
  frame.payload_offset_ = sealed.size() - payload.size();
  frame.sealed_ = std::move(sealed);
  return frame;
}

std::uint64_t Frame::decoded_over(std::uint64_t reference) const {
  if (is_copy(header_.kind)) return header_.reference_checksum;
  return chain(content_hash_, header_.kind == FrameKind::kSharedKey ? 0 : reference);
}

}  // namespace holdfast::inline core
