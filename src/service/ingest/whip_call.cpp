#include "service/ingest/whip_call.h"

namespace holdfast::inline service {
namespace {

// A still screen sends reports and checks.
constexpr Duration kCallersAbsence = 5s;
// By then a browser has given up too.
constexpr Duration kLongestOutage = 30s;
constexpr Duration kLongestHandshake = 10s;
constexpr std::size_t kMostAddresses = 16;

// By RFC 7983 and RFC 5761.
bool is_handshake(ByteView datagram) {
  return datagram[0] >= 20 && datagram[0] < 64;
}
bool is_report(ByteView datagram) {
  return datagram[1] >= 192 && datagram[1] < 224;
}

}  // namespace

WhipCall::WhipCall(Instant now, Reception& reception, UdpSocket& socket, CalledName called,
                   const WhipOffer& offer, WhipEndpoint own, ssl_ctx_st* identity)
    : reception_(reception),
      socket_(socket),
      called_(std::move(called)),
      own_(std::move(own)),
      keys_(identity, offer.fingerprint, offer.awaits_handshake),
      remuxer_(now, offer),
      heard_at_(now) {}

bool WhipCall::is_at(const Address& address) const {
  return std::ranges::find(addresses_, address) != addresses_.end();
}

bool WhipCall::answer(Instant now, const Address& from, const IceCheck& check) {
  const std::optional<Bytes> reply =
      check.user() == own_.user ? check.answer(own_.password, from) : std::nullopt;
  if (!reply) return false;
  socket_.send(from, *reply);
  handshake_due_ = std::min(handshake_due_, now + kLongestHandshake);
  if (!feed_) caller_ = from;
  if (from == caller_) heard_at_ = now;
  if (is_at(from)) return true;
  if (addresses_.size() == kMostAddresses) forget(Address(addresses_[addresses_[0] == caller_ ? 1 : 0]));
  addresses_.push_back(from);
  return true;
}

void WhipCall::put(Instant now, const Address& from, ByteView datagram) {
  if (datagram.size() < 2) return;
  if (is_handshake(datagram)) {
    if (!feed_) caller_ = from;
    keys_.put(datagram);
    return send(keys_.take());
  }
  const std::optional<Bytes> packet = keys_.open(datagram, is_report(datagram));
  if (!packet) return;
  caller_ = from;
  heard_at_ = now;
  if (!feed_) {
    has_sent_ = true;
    log_call(called_, "comes from " + format_ip(from) + ", by WHIP");
    feed_ = open_feed(reception_, called_, from);
  }
  is_report(datagram) ? remuxer_.put_report(now, *packet) : remuxer_.put(now, *packet);
  pass_on(now);
}

void WhipCall::pass_on(Instant now) {
  if (feed_->pass_on_packets(remuxer_.take(now))) hang_up();
}

std::unique_ptr<CallFeed> WhipCall::tend(Instant now) {
  if (feed_) {
    pass_on(now);
    if (feed_->take_need_of_key()) remuxer_.want_key();
    for (Bytes& report : remuxer_.take_reports(now)) send(keys_.seal(std::move(report)));
  }
  if (now - heard_at_ > kLongestOutage || (!keys_.has_keys() && now > handshake_due_)) {
    if (!has_sent_) {
      log_call(called_,
               "was offered by WHIP, but no stream came by UDP to " + format_host_port(own_.places.at(0)));
    }
    hang_up();
  }
  if (caller_) send(keys_.take());
  if (!feed_ || (!is_over() && now - heard_at_ <= kCallersAbsence)) return nullptr;
  remuxer_.want_key();
  return std::move(feed_);
}

void WhipCall::send(ByteView datagram) {
  if (caller_ && !datagram.empty()) socket_.send(*caller_, datagram);
}

}  // namespace holdfast::inline service
