#include "media/archive/entry.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <bit>

#include "core/base/age_mark.h"
#include "core/wire/serial.h"

namespace holdfast::inline media {
namespace {

constexpr std::array<std::uint8_t, 8> kMagic{'H', 'F', 'A', 'R', 'C', 'H', '\r', '\n'};
constexpr std::size_t kCaptionIdBytes = 8;
// On the disk, a caption whose body ends with its take.
constexpr EntryKind kCaptionOfATake{4};

std::uint64_t checksum(ByteView bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

bool is_time(std::uint64_t microseconds) {
  return microseconds <= wire::kMaxMicroseconds;
}

}  // namespace

// Recorders may differ on a caption's time.
std::uint64_t ArchiveEntry::identity() const {
  if (kind == EntryKind::kCaption) return checksum(body, 0);
  return checksum(body, (std::uint64_t{epoch} << 32) + static_cast<std::uint64_t>(captured.count()));
}

DateSpan ArchiveEntry::made() const {
  Age age;
  if (kind == EntryKind::kSound) age = age_of_sound(body);
  if (const auto frame = kind == EntryKind::kFrame ? Frame::verify(body) : std::nullopt)
    age = age_of_picture(frame->payload());
  return {std::max(received - age.most, ArchiveWallTime{}),
          std::max(received - age.least, ArchiveWallTime{})};
}

Take ArchiveEntry::take() const {
  if (kind == EntryKind::kSound) return take_of_sound(body);
  const auto frame = kind == EntryKind::kFrame ? Frame::verify(body) : std::nullopt;
  return frame ? frame->header().marks.take : caption_take;
}

std::uint64_t ArchiveEntry::caption_id() const {
  std::uint64_t id = 0;
  wire::Reader(body).fixed(id);
  return id;
}

std::string ArchiveEntry::caption_text() const {
  const ByteView text = ByteView(body).subspan(std::min(body.size(), kCaptionIdBytes));
  return {text.begin(), text.end()};
}

bool is_cut(const Cuts& cuts, EntryKind kind, std::uint32_t epoch, SourceTime captured) {
  const Duration lag = kind == EntryKind::kCaption ? Cut::kCaptionLag : 0s;
  return kind != EntryKind::kStandIn && std::ranges::any_of(cuts, [&](const Cut& cut) {
           return cut.epoch == epoch && cut.from <= captured && captured < cut.until + lag;
         });
}

Bytes caption_body(std::uint64_t id, std::string_view text) {
  Bytes body(kCaptionIdBytes + text.size());
  std::memcpy(body.data(), &id, sizeof id);
  std::ranges::copy(text, body.begin() + kCaptionIdBytes);
  return body;
}

Bytes write_archive_head(LectureId lecture) {
  wire::Writer head;
  head.fixed(kMagic);
  head.fixed(kArchiveVersion);
  head.fixed(lecture);
  return {head.view().begin(), head.view().end()};
}

std::optional<ArchiveHead> read_archive_head(ByteView bytes) {
  wire::Reader reader(bytes);
  std::array<std::uint8_t, kMagic.size()> magic{};
  ArchiveHead head;
  reader.fixed(magic);
  reader.fixed(head.version);
  reader.fixed(head.lecture);
  return reader.ok() && magic == kMagic ? std::optional(head) : std::nullopt;
}

void append_entry(Bytes& bytes, LectureId lecture, const ArchiveEntry& entry) {
  if (entry.kind == EntryKind::kCaption && entry.caption_take != Take::kUnsealed) {
    ArchiveEntry stored = entry;
    stored.kind = kCaptionOfATake;
    std::ranges::copy(std::bit_cast<std::array<std::uint8_t, sizeof(Take)>>(entry.caption_take),
                      std::back_inserter(stored.body));
    return append_entry(bytes, lecture, stored);
  }
  wire::Writer head;
  head.fixed(kEntryMarker);
  head.fixed(entry.kind);
  head.fixed(static_cast<std::uint32_t>(entry.body.size()));
  head.fixed(entry.epoch);
  head.fixed(entry.captured.count());
  head.fixed(entry.received.time_since_epoch().count());
  head.fixed(checksum(entry.body, raw(lecture)));
  head.fixed(static_cast<std::uint32_t>(checksum(head.view(), raw(lecture))));
  bytes.insert(bytes.end(), head.view().begin(), head.view().end());
  bytes.insert(bytes.end(), entry.body.begin(), entry.body.end());
}

ParsedEntry parse_entry(ByteView bytes, LectureId lecture) {
  if (bytes.size() < kEntryHeadBytes) return {.size = kEntryHeadBytes};
  wire::Reader head(bytes.subspan(1));
  ArchiveEntry entry;
  std::uint32_t size = 0;
  std::uint64_t captured = 0;
  std::uint64_t received = 0;
  std::uint64_t body_check = 0;
  std::uint32_t head_check = 0;
  head.fixed(entry.kind);
  head.fixed(size);
  head.fixed(entry.epoch);
  head.fixed(captured);
  head.fixed(received);
  head.fixed(body_check);
  head.fixed(head_check);
  const ByteView checked = bytes.first(kEntryHeadBytes - sizeof head_check);
  if (bytes[0] != kEntryMarker || size > kMaxFrameBytes || !is_time(captured) || !is_time(received) ||
      head_check != static_cast<std::uint32_t>(checksum(checked, raw(lecture)))) {
    const auto next = std::ranges::find(bytes.subspan(1), kEntryMarker);
    return {.size = static_cast<std::size_t>(next - bytes.begin())};
  }
  const std::size_t whole = kEntryHeadBytes + size;
  entry.received = ArchiveWallTime{Duration{received}};
  ParsedEntry parsed{.size = whole, .date = entry.received};
  if (whole > bytes.size()) return parsed;
  const ByteView body = bytes.subspan(kEntryHeadBytes, size);
  if (checksum(body, raw(lecture)) != body_check) return parsed;
  entry.captured = SourceTime{captured};
  entry.body.assign(body.begin(), body.end());
  if (entry.kind == kCaptionOfATake && size >= sizeof(Take))
    wire::Reader(body.last(sizeof(Take))).fixed(entry.caption_take);
  if (entry.caption_take != Take::kUnsealed) {
    entry.kind = EntryKind::kCaption;
    entry.body.resize(size - sizeof(Take));
  }
  parsed.entry = std::move(entry);
  return parsed;
}

}  // namespace holdfast::inline media
