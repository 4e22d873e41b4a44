#pragma once

#include <atomic>
#include <functional>

#include "transport/http/pacer.h"
#include "transport/http/tls_socket.h"
#include "transport/net/clock.h"
#include "transport/net/host_limits.h"

namespace holdfast::inline transport {

// What the files of all responses together may take of the link, whichever threads send them.
struct DownloadLimit {
  std::atomic<double> mbps = 1000;
  bool is_main_work = false;
  Pacer::Account account = Pacer::make_account();
};

// One thread's downloads, which take turns within that limit.
class Downloads {
 public:
  Downloads(boost::asio::io_context& io, const DownloadLimit& limit)
      : limit_(limit), pacer_(io, 20ms, limit.account, kStepsAtOnce) {}

  [[nodiscard]] std::size_t step_bytes() const {
    return limit_.is_main_work ? 4 * TlsSocket::kLargestRecordBytes : 2 * TlsSocket::kRecordBytes;
  }
  // For a step that goes on to send `bytes` of a file.
  void in_turn(std::size_t bytes, std::function<void()> step) {
    pacer_.in_turn([this, bytes, step = std::move(step), came_at = monotonic_now()] {
      if (limit_.is_main_work && monotonic_now() > came_at + kLongestTurn)
        note_reached(HostLimit::kDownloads);
      pacer_.charge(from_seconds(static_cast<double>(bytes) * 8 / (limit_.mbps * 1e6)));
      step();
    });
  }
  // From now on nothing waits.
  void open() { pacer_.open(); }

 private:
  // More than a page has, so that a busy thread finishes pages faster than it takes new visitors.
  static constexpr int kStepsAtOnce = 64;
  // A download then gets under 2 Mbit/s, for want of link or of CPU, and never through its client's fault.
  static constexpr Duration kLongestTurn = 250ms;

  const DownloadLimit& limit_;
  Pacer pacer_;
};

}  // namespace holdfast::inline transport
