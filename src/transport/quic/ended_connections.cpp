#include "transport/quic/ended_connections.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "transport/quic/terms.h"

namespace holdfast::inline transport::quic {
namespace {

// Three probe timeouts of a far peer.
constexpr Duration kClosingTime = 3s;
constexpr std::size_t kMinResetBytes = 21;
constexpr std::size_t kMaxResetBytes = 43;

AesKey draw_key() {
  AesKey key{};
  fill_random(key);
  return key;
}

}  // namespace

EndedConnections::EndedConnections(PacketSink& sink) : sink_(sink), token_key_(draw_key()) {}

AesBlock EndedConnections::reset_token(const std::uint8_t* id) {
  AesBlock padded{};
  std::copy_n(id, kServerIdBytes, padded.begin());
  return token_key_.encrypt(padded.data());
}

void EndedConnections::add(Instant now, const std::uint8_t* id, const Address& peer, Bytes closing_packet) {
  forget_old(now);
  closing_[route_key(id)] = {.peer = peer, .packet = std::move(closing_packet)};
  expiries_.emplace_back(now + kClosingTime, route_key(id));
}

void EndedConnections::on_packet(Instant now, const Address& from, ByteView packet) {
  forget_old(now);
  const auto found = closing_.find(route_key(&packet[1]));
  if (found == closing_.end()) return send_reset(from, packet);
  Closing& closing = found->second;
  if (from == closing.peer && !closing.packet.empty() && std::has_single_bit(++closing.packets_heard)) {
    sink_.send_packet(from, closing.packet);
  }
}

void EndedConnections::forget_old(Instant now) {
  for (; !expiries_.empty() && expiries_.front().first <= now; expiries_.pop_front()) {
    closing_.erase(expiries_.front().second);
  }
}

// It is shorter than its cause, so that two servers cannot keep each other busy.
void EndedConnections::send_reset(const Address& to, ByteView cause) {
  if (cause.size() <= kMinResetBytes) return;
  std::array<std::uint8_t, kMaxResetBytes> buffer{};
  const std::span reset = std::span(buffer).first(std::min(cause.size() - 1, kMaxResetBytes));
  fill_random(reset);
  reset[0] = (reset[0] & ~kLongHeaderBit) | kFixedBit;
  std::ranges::copy(reset_token(&cause[1]), reset.last(sizeof(AesBlock)).begin());
  sink_.send_packet(to, reset);
}

}  // namespace holdfast::inline transport::quic
