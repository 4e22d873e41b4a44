#pragma once

#include <memory>

#include "base/address.h"

namespace holdfast {

// Joins each TCP connection made to `listen` with a new one to `target`, on a thread of its own.
class TcpForwarder {
 public:
  // Throws std::system_error if it cannot listen.
  TcpForwarder(const Address& listen, const Address& target);
  ~TcpForwarder();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace holdfast
