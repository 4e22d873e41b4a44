#include "core/encoder/leadership/peer.h"

#include "core/fleet/envelope.h"

namespace holdfast::inline core {

Peer::Peer(Instant now, std::uint64_t life, EncoderConfig& config, ServerPort& port)
    : began_at_(now),
      life_(life),
      config_(config),
      port_(port),
      slot_(config.stream, static_cast<std::uint8_t>(1 - config.index), config.peer.value_or(Address{})) {}

void Peer::on_name_changed(const Address& named) {
  slot_.on_name_changed(named);
  config_.peer = slot_.holder().host;
}

void Peer::hear(Instant now, const Address& from, const wire::SlotNews& news) {
  if (!config_.peer) return;
  if (news.holder.generation > slot_.holder().generation && word(now) != nullptr && newest_.run != Run{} &&
      newest_.generation < news.holder.generation)
    succeeded_at_ = now;
  slot_.hear(now, from, news);
  config_.peer = slot_.holder().host;
}

void Peer::on_hello(Instant now, const wire::PeerHello& hello) {
  if (!config_.peer || hello.life == life_ || hello.generation < slot_.holder().generation ||
      (hello.life == newest_.life && hello.stamp < newest_.stamp))
    return;
  const Instant echoed_at = began_at_ + hello.echo;
  const bool is_fresh = hello.echoed_life == life_ && echoed_at <= now && now - echoed_at < kEncoderSilence;
  // Any hello is returned while the other encoder is silent, since it may be the first of a new life.
  if (!is_fresh && now - heard_at_ <= 2 * kHelloInterval) return;
  newest_ = hello;
  newest_came_at_ = now;
  if (!is_fresh) return;
  heard_at_ = std::max(heard_at_, echoed_at);
  round_trip_.add(now, std::max(now - echoed_at - hello.echo_age, Duration{}));
}

void Peer::say_hello(Instant now, const Run& led, wire::Input input, bool has_picture, CodecId codec) {
  if (!config_.peer) return;
  send_message(port_, *config_.peer, {},
               wire::PeerHello{.life = life_,
                               .stamp = now - began_at_,
                               .echoed_life = newest_.life,
                               .echo = newest_.stamp,
                               .echo_age = std::min<Duration>(now - newest_came_at_, kEncoderSilence),
                               .generation = config_.generation,
                               .run = led,
                               .input = input,
                               .has_only_test_picture = config_.has_only_test_picture,
                               .has_picture = has_picture,
                               .follows_smaller_frames = codec == CodecId::kAv1});
}

void Peer::tell(Instant now, const std::vector<Address>& relays) {
  for (const auto& [to, news] : slot_.take_letters(now)) send_message(port_, to, {}, news);
  for (const Address& relay : relays) send_message(port_, relay, {}, slot_.news(now));
}

}  // namespace holdfast::inline core
