#pragma once

#include <memory>

#include "core/base/address.h"
#include "lab/trial/lone_link.h"

namespace holdfast::inline lab {

// Joins each TCP connection made to `listen` with a new one to `target`, on a thread of its own. The bytes
// come when TCP over `link` would have delivered them.
class TcpForwarder {
 public:
  // Throws std::system_error if it cannot listen.
  TcpForwarder(const Address& listen, const Address& target, LoneLink& link);
  ~TcpForwarder();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace holdfast::inline lab
