#include "transport/whip/rtp_pictures.h"

#include "transport/rtmp/big_endian.h"

namespace holdfast::inline transport {
namespace {

enum RtpUnitType : std::uint8_t {
  kAvcIdr = 5,
  kAvcBundle = 24,
  kAvcFragment = 28,
  kFirstHevcKey = 16,
  kLastHevcKey = 21,
  kHevcBundle = 48,
  kHevcFragment = 49,
};
constexpr std::uint32_t kIsFirstFragment = 0x80;
constexpr std::uint32_t kIsLastFragment = 0x40;
// The rest of a larger picture is dropped.
constexpr std::size_t kLargestPicture = 16 << 20;
constexpr std::size_t kMostUnits = 16 << 10;

}  // namespace

std::vector<RtpPictures::Joined> RtpPictures::put(Instant now, const RtpPacket& packet) {
  std::vector<Joined> joined;
  if (packet.follows_loss) {
    fragments_.clear();
    wants_key_ = true;
  }
  if (packet.payload.empty()) return joined;
  if (packet.stamp != stamp_) finish(now, joined);
  stamp_ = packet.stamp;
  bytes_ += packet.payload.size();
  try {
    if (bytes_ <= kLargestPicture && units_.size() < kMostUnits) unpack(packet.payload);
  } catch (const CallError&) {
    wants_key_ = true;
  }
  if (packet.ends_picture) finish(now, joined);
  return joined;
}

void RtpPictures::unpack(ByteView payload) {
  const bool is_h265 = pictures_.is_h265();
  const int type = pictures_.type_of(payload);
  const auto add = [&](ByteView unit) { note_type(units_.emplace_back(unit.begin(), unit.end())); };
  BigEndianReader in(payload);
  const ByteView header = in.bytes(is_h265 ? 2 : 1);
  if (type == (is_h265 ? kHevcFragment : kAvcFragment)) {
    const std::uint32_t flags = in.number(1);
    add_fragment(header, flags, in.rest());
  } else if (type == (is_h265 ? kHevcBundle : kAvcBundle)) {
    while (in.rest().size() > 2) add(in.bytes(in.number(2)));
  } else {
    add(payload);
  }
}

void RtpPictures::add_fragment(ByteView header, std::uint32_t flags, ByteView bytes) {
  if ((flags & kIsFirstFragment) != 0) {
    fragments_.assign(header.begin(), header.end());
    fragments_[0] = pictures_.is_h265() ? (header[0] & 0x81) | ((flags & 0x3f) << 1)
                                        : (header[0] & 0xe0) | (flags & 0x1f);
  }
  if (fragments_.empty()) return;
  append_bytes(fragments_, bytes);
  if ((flags & kIsFirstFragment) != 0) note_type(fragments_);
  if ((flags & kIsLastFragment) != 0) units_.push_back(std::exchange(fragments_, {}));
}

// A key's later slices do not make up for one that was lost.
void RtpPictures::note_type(ByteView unit) {
  const std::size_t header_bytes = pictures_.is_h265() ? 2 : 1;
  if (unit.size() <= header_bytes) return;
  const int type = pictures_.type_of(unit);
  if (pictures_.is_h265() ? type < kFirstHevcKey || type > kLastHevcKey : type != kAvcIdr) return;
  is_key_ = true;
  const bool is_first_slice = unit[header_bytes] >= 0x80;
  if (is_first_slice && (pictures_.has_sets() || !units_.empty())) wants_key_ = false;
}

void RtpPictures::finish(Instant now, std::vector<Joined>& into) {
  const std::vector<ByteView> units(units_.begin(), units_.end());
  if (std::optional<TsFrame> frame = pictures_.pack(now, units, std::exchange(is_key_, false)))
    into.push_back({*std::move(frame), stamp_});
  units_.clear();
  fragments_.clear();
  bytes_ = 0;
}

}  // namespace holdfast::inline transport
