#pragma once

#include <deque>
#include <memory>
#include <optional>

#include "core/base/bytes.h"

namespace holdfast::inline transport {

class SrtSocket;

// The copies of one page's call, each through another host. They are read as one.
class SrtPaths {
 public:
  SrtPaths();
  ~SrtPaths();
  SrtPaths(const SrtPaths&) = delete;
  SrtPaths& operator=(const SrtPaths&) = delete;

  void add(std::shared_ptr<SrtSocket> socket);
  // As SrtCall::read(). The call is over once every path is.
  std::optional<std::size_t> read(std::span<std::uint8_t> into);
  void send(ByteView message);

 private:
  int poll_;
  std::deque<std::shared_ptr<SrtSocket>> sockets_;  // the one that has been silent for longest comes first
};

}  // namespace holdfast::inline transport
