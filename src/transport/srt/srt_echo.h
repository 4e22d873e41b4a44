#pragma once

#include <atomic>
#include <memory>

#include "core/base/bytes.h"
#include "core/base/time.h"

namespace holdfast::inline transport {

// Tells when a caller last showed that it hears this end, by answering an ACK. One that has given up on a
// link says the same shutdown as one that hangs up, but has heard nothing for 5 s.
class SrtEcho {
 public:
  using HeardAt = std::shared_ptr<const std::atomic<Instant>>;

  // For a new call. An earlier one's stands still from now on.
  HeardAt watch();
  // Each gives what to pass on in its place. libsrt sends no ACK while no data comes, so its keep-alives
  // become repeats of the last, and their answers become keep-alives.
  ByteView from_libsrt(ByteView packet);
  ByteView from_caller(Instant now, ByteView packet);

 private:
  std::shared_ptr<std::atomic<Instant>> heard_at_ = std::make_shared<std::atomic<Instant>>(kLongAgo);
  Bytes ack_;
  Bytes answer_;
};

}  // namespace holdfast::inline transport
