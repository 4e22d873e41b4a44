#include "service/control_link/bulletin_courier.h"

#include <utility>

#include "core/wire/server_messages.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kCourierPeriod = 1s;
// With nobody to ask, its disk is all that there is to go by.
constexpr Duration kLongestSilence = 2s;
// For any longer between two turns it has stood still, and could hear nobody.
constexpr Duration kLongestTurn = 500ms;
constexpr std::size_t kPieceBytes = 1100;

}  // namespace

struct BulletinCourier::Question {
  static constexpr std::uint8_t kType = 56;
  std::uint64_t after = 0;  // a revision
  std::uint32_t offset = 0;

  static void fields(auto& io, auto& self) {
    io.number(self.after);
    io.number(self.offset);
  }
};

// With no bytes if it has none that is newer.
struct BulletinCourier::Piece {
  static constexpr std::uint8_t kType = 57;
  std::uint64_t revision = 0;
  std::uint32_t size = 0;
  std::uint32_t offset = 0;
  std::string bytes;

  static void fields(auto& io, auto& self) {
    io.number(self.revision);
    io.number(self.size, std::uint32_t{2 * kMaxBulletinBytes});
    io.number(self.offset);
    io.text(self.bytes, kPieceBytes);
  }
};

bool BulletinCourier::is_first_question(ByteView message) {
  bool is_first = false;
  wire::dispatch<Question>(message, [&](const Question& question) { is_first = question.offset == 0; });
  return is_first;
}

void BulletinCourier::ask(const Address& relay) {
  const Question question{control_.bulletin().revision, static_cast<std::uint32_t>(text_.size())};
  fleet_.send_to_server(relay, wire::write(question).view(), {});
}

void BulletinCourier::keep_house(Instant now) {
  has_heard_control_ = has_heard_control_ || control_.is_current();
  silence_ += std::clamp<Duration>(now - std::exchange(turn_at_, now), {}, kLongestTurn);
  is_behind_ = is_behind_ && !has_heard_control_ && silence_ < kLongestSilence;
  if (progress_at_ < now - kLongestSilence) text_ = std::string();
  if (has_heard_control_) return;
  if (!text_.empty()) return ask(source_);
  if (now < ask_at_ && !is_behind_) return;
  ask_at_ = now + kCourierPeriod;
  const std::vector<Address> relays = relays_beside(id_, control_.bulletin());
  if (!relays.empty()) ask(relays[(id_.number + asked_++) % relays.size()]);
}

void BulletinCourier::answer(const Address& asker, const Question& question) {
  const auto [revision, text] = control_.signed_bulletin();
  Piece piece{.revision = revision, .offset = question.offset};
  if (revision > question.after && question.offset < text->size()) {
    piece.size = static_cast<std::uint32_t>(text->size());
    piece.bytes = text->substr(question.offset, kPieceBytes);
  }
  if (!piece.bytes.empty() || !is_behind_) fleet_.send_to_server(asker, wire::write(piece).view(), {});
}

void BulletinCourier::take(Instant now, const Address& from, const Piece& piece) {
  if (piece.bytes.empty() && text_.empty()) is_behind_ = false;
  if (has_heard_control_ || piece.bytes.empty() || piece.offset != text_.size()) return;
  if (text_.empty()) std::tie(source_, revision_) = std::pair(from, piece.revision);
  if (from != source_ || piece.revision != revision_) return;
  text_ += piece.bytes;
  progress_at_ = now;
  silence_ = {};
  if (text_.size() < piece.size) return ask(from);
  control_.take_from_peer(std::exchange(text_, {}));
  is_behind_ = false;
}

void BulletinCourier::on_message(Instant now, const Address& from, ByteView message) {
  wire::dispatch<Question>(message, [&](const Question& question) { answer(from, question); });
  wire::dispatch<Piece>(message, [&](const Piece& piece) { take(now, from, piece); });
}

}  // namespace holdfast::inline service
