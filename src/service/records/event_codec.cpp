#include "service/records/event_codec.h"

#include <fmt/core.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <bit>
#include <cstring>
#include <stdexcept>

#include "service/records/mapped_file.h"

namespace holdfast::inline service {
namespace {

static_assert(std::endian::native == std::endian::little);

struct Header {
  std::array<char, 8> magic{'H', 'O', 'L', 'D', 'F', 'A', 'S', 'T'};
  std::uint32_t version = kRecordVersion;
  std::uint32_t role = 0;
  std::uint32_t number = 0;  // of the relay or the encoder
  std::array<std::uint8_t, sizeof(LectureId)> lecture{};
};
static_assert(sizeof(Header) == kLogHeaderBytes);

// The fields that change most come first, so that the mask usually fits one byte.
LogContext::Fields to_fields(const Event& event) {
  return {
      raw(event.viewer),    event.checksum,         raw(event.frame),   raw(event.frame_kind), event.bytes,
      raw(event.reference), raw(event.relay),       raw(event.epoch),   raw(event.session),    event.report,
      event.view,           event.read_slot,        event.refresh_slot, event.count,           event.peer,
      event.version,        event.reference_version};
}

Event to_event(EventKind kind, const LogContext::Fields& fields) {
  return {.kind = kind,
          .viewer = ViewerId{fields[0]},
          .relay = static_cast<RelayId>(fields[6]),
          .session = SessionId{fields[8]},
          .report = static_cast<std::uint32_t>(fields[9]),
          .view = static_cast<std::uint32_t>(fields[10]),
          .epoch = Epoch{fields[7]},
          .frame = FrameId{fields[2]},
          .frame_kind = static_cast<FrameKind>(fields[3]),
          .reference = FrameId{fields[5]},
          .read_slot = static_cast<std::uint8_t>(fields[11]),
          .refresh_slot = static_cast<std::uint8_t>(fields[12]),
          .checksum = fields[1],
          .bytes = static_cast<std::uint32_t>(fields[4]),
          .count = static_cast<std::uint32_t>(fields[13]),
          .peer = static_cast<std::uint32_t>(fields[14]),
          .version = static_cast<std::uint8_t>(fields[15]),
          .reference_version = static_cast<std::uint8_t>(fields[16])};
}

// Viewer, checksum, epoch and session are random, so a difference would be no shorter than the value.
constexpr bool is_identifier(int field) {
  return field == 0 || field == 1 || field == 7 || field == 8;
}

constexpr std::uint16_t kValueFollows = 0x8000;

constexpr std::uint64_t zigzag(std::uint64_t difference) {
  return (difference << 1) ^ (0 - (difference >> 63));
}

constexpr std::uint64_t unzigzag(std::uint64_t coded) {
  return (coded >> 1) ^ (0 - (coded & 1));
}

std::uint8_t* put_varint(std::uint64_t value, std::uint8_t* out) {
  for (; value >= 0x80; value >>= 7) {
    *out++ = static_cast<std::uint8_t>(value | 0x80);
  }
  *out++ = static_cast<std::uint8_t>(value);
  return out;
}

template <typename Value>
std::uint8_t* put_fixed(const Value& value, std::uint8_t* out) {
  std::memcpy(out, &value, sizeof value);
  return out + sizeof value;
}

std::uint8_t* put_identifier(LogContext& context, std::uint64_t value, std::uint8_t* out) {
  const auto slot = static_cast<std::uint16_t>((value * 0x9e3779b97f4a7c15) >> (64 - LogContext::kTableBits));
  if (context.table[slot] == value) {
    return put_fixed(slot, out);
  }
  context.table[slot] = value;
  return put_fixed(value, put_fixed(static_cast<std::uint16_t>(slot | kValueFollows), out));
}

bool is_blank(ByteView bytes) {
  return std::ranges::all_of(bytes, [](std::uint8_t byte) { return byte == 0; });
}

std::array<std::uint8_t, kSealBytes> seal_of(ByteView events) {
  std::array<std::uint8_t, kSealBytes> seal{};
  put_fixed(XXH3_64bits(events.data(), events.size()), &seal[1]);
  return seal;
}

}  // namespace

void write_log_header(LogOwner owner, std::uint8_t* out) {
  put_fixed(Header{.role = raw(owner.role),
                   .number = owner.role == NodeRole::kEncoder ? owner.encoder : raw(owner.relay),
                   .lecture = std::bit_cast<decltype(Header::lecture)>(owner.lecture)},
            out);
}

StoredLog read_log_header(const std::string& name, ByteView file) {
  Header header{.magic = {}};
  if (file.size() >= log_header_bytes(1))
    std::memcpy(&header, file.data(), std::min(file.size(), sizeof header));
  if (header.magic != Header{}.magic || header.role > raw(NodeRole::kSection) ||
      (is_known_version(header.version) && file.size() < log_header_bytes(header.version))) {
    throw std::runtime_error(fmt::format("{}: not a Holdfast log", name));
  }
  if (!is_known_version(header.version)) {
    throw std::runtime_error(fmt::format("{}: record version {}, but this program reads versions 1 to {}",
                                         name, header.version, kRecordVersion));
  }
  const auto role = static_cast<NodeRole>(header.role);
  LogOwner owner = role == NodeRole::kEncoder ? LogOwner{.role = role, .encoder = header.number}
                                              : LogOwner{.role = role, .relay = RelayId{header.number}};
  if (log_header_bytes(header.version) == sizeof header)
    owner.lecture = std::bit_cast<LectureId>(header.lecture);
  return {.name = name, .owner = owner, .version = header.version};
}

std::uint8_t* encode_event(LogContext& context, TrueTime at, const Event& event, std::uint8_t* out) {
  const LogContext::Fields fields = to_fields(event);
  LogContext::Fields& last = context.last_of_kind.at(raw(event.kind));
  unsigned changed = 0;
  for (std::size_t field = 0; field < fields.size(); ++field) {
    changed |= static_cast<unsigned>(fields[field] != last[field]) << field;
  }
  std::uint8_t* end = put_varint(changed, out + 1);
  end = put_varint(zigzag(static_cast<std::uint64_t>((at - context.time).count())), end);
  context.time = at;
  for (; changed != 0; changed &= changed - 1) {
    const int field = std::countr_zero(changed);
    end = is_identifier(field) ? put_identifier(context, fields[field], end)
                               : put_varint(zigzag(fields[field] - last[field]), end);
    last[field] = fields[field];
  }
  // The first byte goes last, so a process killed midway leaves no half event.
  std::atomic_signal_fence(std::memory_order_release);
  *out = static_cast<std::uint8_t>(raw(event.kind) + 1);
  return end;
}

void seal_block(std::span<std::uint8_t> events) {
  put_fixed(seal_of(events), events.data() + events.size());
}

void EventReader::check_end_of_block() const {
  const ByteView block = log_->blocks[next_block_ - 1];
  const ByteView events = block.first(block.size() - rest_.size());
  const bool is_last = next_block_ == log_->blocks.size();
  const std::size_t file_bytes = block.size() + (next_block_ == 1 ? log_header_bytes(log_->version) : 0);
  const bool is_whole = file_bytes >= kLogBlockBytes;
  // Its writer never closed the log, and may have been killed in the middle of an event, or still be at work.
  if (is_last && (is_whole || block.empty() || (is_blank(block) && file_bytes % kPageBytes == 0))) {
    if (!is_blank(rest_.subspan(std::min(rest_.size(), kMaxEncodedEventBytes))))
      fail("zeros among its events");
    return;
  }
  if (rest_.size() > (is_last ? kSealBytes : kMaxEncodedEventBytes)) fail("zeros in place of events");
  // Older releases wrote only the end mark, and a store in memory still does.
  if (is_blank(rest_) && (is_last ? rest_.size() == 1 : !rest_.empty())) return;
  if (rest_.size() < kSealBytes) fail("it is cut short");
  if (!std::ranges::equal(rest_.first(kSealBytes), seal_of(events))) fail("a wrong checksum");
}

EventReader::EventReader(const StoredLog& log)
    : log_(&log), sections_(log.sections.begin(), log.sections.end()) {
  if (!sections_.empty()) look_ahead();
  for (EventReader& section : sections_) section.look_ahead();
}

void EventReader::look_ahead() {
  if (!next_own(ahead_)) ahead_.at = kForever;
}

bool EventReader::next(StampedEvent& out) {
  if (sections_.empty()) return next_own(out);
  EventReader* first = this;
  for (EventReader& section : sections_) {
    if (section.ahead_.at < first->ahead_.at) first = &section;
  }
  if (first->ahead_.at == kForever) return false;
  out = first->ahead_;
  first->look_ahead();
  return true;
}

bool EventReader::next_own(StampedEvent& out) {
  while (rest_.empty() || rest_.front() == 0) {
    if (next_block_ > 0) check_end_of_block();
    if (next_block_ > log_->mapped_from && next_block_ <= log_->mapped_until) {
      release_pages(log_->blocks[next_block_ - 1]);
    }
    if (next_block_ == log_->blocks.size()) {
      return false;
    }
    rest_ = log_->blocks[next_block_++];
  }
  const std::size_t kind = take_byte() - 1U;
  std::uint64_t changed = take_varint();
  if (kind >= LogContext::kKindCount || changed >> LogContext::kFieldCount != 0) {
    fail("an unknown kind or field");
  }
  const std::uint64_t time = static_cast<std::uint64_t>(context_.time.count()) + unzigzag(take_varint());
  if (time >= static_cast<std::uint64_t>(kLatestTime.count())) {
    fail("a time out of range");
  }
  context_.time = TrueTime{time};
  LogContext::Fields& fields = context_.last_of_kind[kind];
  for (; changed != 0; changed &= changed - 1) {
    const int field = std::countr_zero(changed);
    fields[field] = is_identifier(field) ? take_identifier() : fields[field] + unzigzag(take_varint());
  }
  out = {.at = context_.time + log_->shift, .event = to_event(static_cast<EventKind>(kind), fields)};
  return true;
}

std::uint8_t EventReader::take_byte() {
  if (rest_.empty()) {
    fail("an event cut short");
  }
  const std::uint8_t byte = rest_.front();
  rest_ = rest_.subspan(1);
  return byte;
}

std::uint64_t EventReader::take_varint() {
  std::uint64_t value = 0;
  for (unsigned shift = 0; shift < 64; shift += 7) {
    const std::uint8_t byte = take_byte();
    value |= std::uint64_t{byte & 0x7fU} << shift;
    if (byte < 0x80) {
      return value;
    }
  }
  fail("an overlong number");
}

std::uint64_t EventReader::take_identifier() {
  const unsigned low = take_byte();
  const unsigned tag = low | (unsigned{take_byte()} << 8);
  std::uint64_t& entry = context_.table[tag & ((1U << LogContext::kTableBits) - 1)];
  if ((tag & kValueFollows) != 0) {
    entry = 0;
    for (unsigned shift = 0; shift < 64; shift += 8) {
      entry |= std::uint64_t{take_byte()} << shift;
    }
  }
  return entry;
}

void EventReader::fail(const char* what) const {
  throw std::runtime_error(fmt::format("{}: damaged in block {}: {}", log_->name, next_block_ - 1, what));
}

}  // namespace holdfast::inline service
