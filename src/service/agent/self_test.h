#pragma once

#include "service/agent/post.h"

namespace holdfast::inline service {

// Starts an encoder of no lecture, which tells a host on which none can run from a lecture whose input is
// bad. It does so at first, whenever an encoder has failed to start, and then for as long as it fails itself.
class SelfTest {
 public:
  SelfTest(Post::Host& host, const Address& address);

  // Call it each round.
  void keep(Instant now);
  void stop();

  // Why no encoder can start. Empty if one can.
  [[nodiscard]] const std::string& fault() const { return fault_; }

 private:
  void start(Instant now);
  void conclude(std::string fault);

  Post::Host& host_;
  Duty duty_;
  std::unique_ptr<EncoderProcess> process_;
  bool is_concluded_ = false;
  Instant started_at_ = kLongAgo;
  std::string fault_;
};

}  // namespace holdfast::inline service
