#pragma once

#include <atomic>
#include <functional>

#include "transport/http/pacer.h"

namespace holdfast::inline transport {

// What the files of all responses together may take of the link, whichever threads send them.
struct DownloadLimit {
  std::atomic<double> mbps = 1000;
  Pacer::Account account = Pacer::make_account();
};

// One thread's downloads, which take turns within that limit.
class Downloads {
 public:
  Downloads(boost::asio::io_context& io, const DownloadLimit& limit)
      : limit_(limit), pacer_(io, 20ms, limit.account, kStepsAtOnce) {}

  // For a step that goes on to send `bytes` of a file.
  void in_turn(std::size_t bytes, std::function<void()> step) {
    pacer_.in_turn([this, bytes, step = std::move(step)] {
      pacer_.charge(from_seconds(static_cast<double>(bytes) * 8 / (limit_.mbps * 1e6)));
      step();
    });
  }
  // From now on nothing waits.
  void open() { pacer_.open(); }

 private:
  // More than a page has, so that a busy thread finishes pages faster than it takes new visitors.
  static constexpr int kStepsAtOnce = 64;

  const DownloadLimit& limit_;
  Pacer pacer_;
};

}  // namespace holdfast::inline transport
