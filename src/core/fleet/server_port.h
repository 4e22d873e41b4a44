#pragma once

#include "core/base/address.h"
#include "core/base/bytes.h"

namespace holdfast::inline core {

// Datagrams to other servers. They may be lost, late, reordered or repeated.
class ServerPort {
 public:
  virtual ~ServerPort() = default;
  // Sends `head` followed by `body`, at most kMaxFleetDatagramBytes in all. Must not call the core.
  virtual void send_to_server(const Address& to, ByteView head, ByteView body) = 0;
};

}  // namespace holdfast::inline core
