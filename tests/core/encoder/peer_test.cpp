#include "core/encoder/leadership/peer.h"

#include <gtest/gtest.h>

namespace holdfast {
namespace {

class NoPort final : public ServerPort {
 public:
  void send_to_server(const Address& /*to*/, ByteView /*head*/, ByteView /*body*/) override {}
};

TEST(Peer, ThatHasNotSaidThatItFollowsSmallerFramesIsSentNoneEvenWhileItIsSilent) {
  NoPort port;
  EncoderConfig config{.peer = Address{}};
  const Instant now{100s};
  Peer peer(now, 1, config, port);
  EXPECT_TRUE(peer.follows_smaller_frames()) << "none has been heard";
  peer.on_hello(now, {.life = 2});
  EXPECT_FALSE(peer.follows_smaller_frames());
  peer.on_hello(now + 10s, {.life = 3, .follows_smaller_frames = true});
  EXPECT_TRUE(peer.follows_smaller_frames());
}

}  // namespace
}  // namespace holdfast
