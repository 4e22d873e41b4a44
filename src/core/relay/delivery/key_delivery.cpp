#include "core/relay/delivery/key_delivery.h"

#include <cmath>
#include <utility>

namespace holdfast::inline core {
namespace {

// However often a viewer says that it has lost its picture.
constexpr Duration kKeySpacing = 2s;
constexpr Duration kPictureKeyTime = 1500ms;
constexpr double kUnlimitedKeyRate = 1e9;

// As far as another relay got with it.
std::optional<Transfer> begun_elsewhere(const SharedFrame& key, const wire::ViewerReport& report,
                                        const Path& path) {
  if (report.begun_key != key->header().id || report.confirmed.epoch != key->header().epoch ||
      report.key_blocks >= key->layout().blocks())
    return std::nullopt;
  Transfer transfer(0, key, path);
  for (std::uint32_t block = 0; block < report.key_blocks; ++block) {
    for (std::size_t index = 0; index < key->layout().data_pieces(block); ++index)
      transfer.on_arrived({static_cast<std::uint8_t>(block), static_cast<std::uint8_t>(index)}, false);
  }
  return transfer;
}

}  // namespace

void KeyDelivery::start(Instant now, const SharedFrame& key, Purpose purpose, const Attendee& attendee,
                        Sender& sender) {
  const Gate& gate = attendee.gate();
  sender.cancel_if(
      [&](const Transfer& each) { return &each.frame() == key.get() || is_sending(each.frame()); });
  if (!put_off_ || key != key_) put_off_ = begun_elsewhere(key, gate.report(), sender.path());
  if (const std::optional<Clearance> clearance = gate.clear(key))
    sender.start(*clearance, put_off_ ? &*put_off_ : nullptr);
  put_off_.reset();
  // It is what the viewer needs to be live, as a spine frame is, and so comes before others' inner frames.
  if (purpose == Purpose::kPicture) sender.set_need(now, key->bytes() / to_seconds(kPictureKeyTime));
  key_ = key;
  purpose_ = purpose;
  started_at_ = now;
  sender.limit_key_rate(now, purpose == Purpose::kMembership ? kMembershipRate : kUnlimitedKeyRate);
}

void KeyDelivery::review(Instant now, Epoch epoch, const Attendee& attendee, Sender& sender) {
  if (!key_) return;
  const Transfer* transfer = sender.find(key_->tag());
  const bool is_current = key_->header().epoch == epoch;
  const bool is_delivered = transfer != nullptr && transfer->is_delivered();
  const bool is_passed = attendee.gate().position(epoch) >= key_->header().id;
  const bool is_needless = purpose_ == Purpose::kPicture
                               ? is_passed && !attendee.needs_key()
                               : !attendee.needs_key() || attendee.gate().position(epoch) == FrameId{};
  if (is_delivered || !is_current || is_needless) {
    give_up();
  } else if (transfer == nullptr) {
    // The viewer has changed its connection, and may hold most of this key.
    start(now, key_, purpose_, attendee, sender);
  }
}

void KeyDelivery::put_off(const Sender& sender) {
  if (const Transfer* transfer = key_ ? sender.find(key_->tag()) : nullptr) put_off_ = *transfer;
}

void KeyDelivery::give_up() {
  key_ = nullptr;
  put_off_.reset();
}

void KeyDelivery::abandon() {
  if (key_) started_at_ = kLongAgo;
  give_up();
}

double KeyDelivery::need(Instant now) const {
  const Duration late = std::clamp<Duration>(now - started_at_ - kPictureKeyTime, {}, kPictureKeyTime);
  return key_->bytes() / to_seconds(kPictureKeyTime) * std::exp2(to_seconds(late));
}

bool KeyDelivery::may_start(Instant now, Purpose purpose) const {
  if (purpose == Purpose::kPicture && purpose_ == Purpose::kMembership) return true;
  return !key_ && now - started_at_ >= kKeySpacing;
}

}  // namespace holdfast::inline core
