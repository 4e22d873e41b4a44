// Plays one recording over TLS on loopback, as many students would at 1.5 times the speed.
// Usage: replay_viewers PORT URL COPY_FOLDER SEGMENTS VIEWERS SECONDS
//
// Each begins at a random segment, and keeps only three ahead, where a page keeps ten. All decrypt their
// first segment and compare it with the file, and one in twenty does so with all. The others count the bytes
// in the records of TLS 1.3, so that the load leaves most of the CPU to the server.
#include <netinet/in.h>
#include <openssl/ssl.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <deque>
#include <fstream>
#include <iostream>
#include <queue>
#include <span>
#include <sstream>
#include <utility>

#include "core/base/random.h"
#include "transport/net/clock.h"
#include "transport/net/descriptor.h"
#include "transport/net/file_limit.h"

namespace holdfast {
namespace {

constexpr Duration kSegmentLasts = 2s;
constexpr int kSegmentsAhead = 3;
constexpr Duration kJoinSpacing = 20ms;
constexpr std::size_t kCheckedOneIn = 20;
constexpr std::size_t kRecordHeadBytes = 5;
constexpr std::size_t kRecordTailBytes = 17;

struct Viewer {
  int socket = -1;
  SSL* tls = nullptr;
  std::size_t segment = 0;
  int fetched = 0;
  bool is_waiting = false;
  Instant asked_at;
  Instant needed_at = kNever;  // when the picture stands, unless that segment has come
  std::string plain;
  std::size_t counted = 0;
  std::size_t left_of_record = 0;
  std::string record_head;
};

class Class {
 public:
  Class(std::uint16_t port, std::string url, const std::string& copy, std::size_t segments)
      : port_(port), url_(std::move(url)), answer_bytes_(segments) {
    while (files_.size() < segments) {
      const std::ifstream file(copy + '/' + std::to_string(files_.size()) + ".m4s");
      files_.push_back((std::ostringstream() << file.rdbuf()).str());
    }
    SSL_CTX_set_min_proto_version(context_, TLS1_3_VERSION);
  }

  void run(std::size_t viewers, Duration span) {
    const Instant began = monotonic_now();
    viewers_.resize(viewers);
    for (std::size_t number = 0; number < viewers; ++number)
      due_.emplace(began + number * kJoinSpacing, number);
    const Instant all_in = began + viewers * kJoinSpacing + kSegmentsAhead * kSegmentLasts;
    run_until(all_in);
    std::cout << "joined" << std::endl;  // NOLINT(performance-avoid-endl): its reader waits
    const std::size_t stalls_in_joining = std::exchange(stalls_, 0);
    waits_.clear();
    bytes_ = 0;
    run_until(all_in + span);
    for (const Viewer& viewer : viewers_)
      stalls_ += viewer.fetched == 0 || viewer.needed_at < all_in + span ? 1 : 0;
    std::ranges::sort(waits_);
    std::cout << bytes_ << ' ' << waits_.at(waits_.size() / 2) / 1ms << ' '
              << waits_.at(waits_.size() * 99 / 100) / 1ms << ' ' << stalls_ << ' ' << stalls_in_joining
              << ' ' << errors_ << '\n';
  }

 private:
  void run_until(Instant end) {
    std::array<epoll_event, 256> events{};
    while (monotonic_now() < end) {
      for (; !due_.empty() && due_.top().first <= monotonic_now(); due_.pop()) {
        const std::size_t number = due_.top().second;
        viewers_[number].socket < 0 ? connect(number) : ask(viewers_[number]);
      }
      const int count = epoll_wait(epoll_.get(), events.data(), events.size(), 1);
      for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
        if (serve(event.data.u64)) continue;
        ++errors_;
        watch(event.data.u64, EPOLL_CTL_DEL, 0);
      }
    }
  }

  void connect(std::size_t number) {
    Viewer& viewer = viewers_[number];
    viewer.socket = check_system(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), "socket");
    const sockaddr_in server{AF_INET, htons(port_), {htonl(INADDR_LOOPBACK)}, {}};
    if (::connect(viewer.socket, reinterpret_cast<const sockaddr*>(&server), sizeof server) != 0 &&
        errno != EINPROGRESS)
      check_system(-1, "connect");
    viewer.tls = SSL_new(context_);
    viewer.segment = random_.below(files_.size());
    SSL_set_fd(viewer.tls, viewer.socket);
    watch(number, EPOLL_CTL_ADD, EPOLLOUT);
  }

  void watch(std::size_t number, int change, std::uint32_t events) {
    epoll_event event{events, {.u64 = number}};
    epoll_ctl(epoll_.get(), change, viewers_[number].socket, &event);
  }

  void ask(Viewer& viewer) {
    const std::string request =
        "GET " + url_ + std::to_string(viewer.segment) + ".m4s HTTP/1.1\r\nHost: localhost\r\n\r\n";
    SSL_write(viewer.tls, request.data(), static_cast<int>(request.size()));
    viewer.asked_at = monotonic_now();
    viewer.is_waiting = true;
  }

  // False if the connection has failed, or an answer is wrong.
  bool serve(std::size_t number) {
    Viewer& viewer = viewers_[number];
    if (SSL_is_init_finished(viewer.tls) == 0) {
      watch(number, EPOLL_CTL_MOD, EPOLLIN);
      const int result = SSL_connect(viewer.tls);
      if (result == 1) ask(viewer);
      return result == 1 || SSL_get_error(viewer.tls, result) == SSL_ERROR_WANT_READ;
    }
    if (!viewer.is_waiting) return false;
    std::size_t& whole = answer_bytes_[viewer.segment];
    if (viewer.fetched == 0 || number % kCheckedOneIn == 0) {
      if (!decrypt(viewer)) return false;
      const std::string& file = files_[viewer.segment];
      const std::size_t head = viewer.plain.find("\r\n\r\n");
      if (head == std::string::npos) return true;
      if (!viewer.plain.starts_with("HTTP/1.1 200")) return false;
      whole = head + 4 + file.size();
      if (viewer.plain.size() < whole) return true;
      if (viewer.plain.size() > whole || !std::exchange(viewer.plain, {}).ends_with(file)) return false;
    } else {
      if (!count(viewer) || viewer.counted > whole) return false;
      if (viewer.counted < whole || viewer.left_of_record > 0) return true;
      viewer.counted = 0;
    }
    go_on(number);
    return true;
  }

  bool decrypt(Viewer& viewer) {
    int got = 0;
    while ((got = SSL_read(viewer.tls, buffer_.data(), static_cast<int>(buffer_.size()))) > 0)
      viewer.plain.append(buffer_.data(), got);
    return SSL_get_error(viewer.tls, got) == SSL_ERROR_WANT_READ;
  }

  bool count(Viewer& viewer) {
    const auto got = recv(viewer.socket, buffer_.data(), buffer_.size(), 0);
    for (std::string_view rest(buffer_.data(), std::max<ssize_t>(got, 0)); !rest.empty();) {
      const std::size_t skipped = std::min(viewer.left_of_record, rest.size());
      viewer.left_of_record -= skipped;
      const std::string_view head = rest.substr(skipped, kRecordHeadBytes - viewer.record_head.size());
      rest.remove_prefix(skipped + head.size());
      if (viewer.record_head.append(head).size() < kRecordHeadBytes) continue;
      viewer.left_of_record = (static_cast<std::uint8_t>(viewer.record_head[3]) << 8) +
                              static_cast<std::uint8_t>(viewer.record_head[4]);
      viewer.counted += viewer.left_of_record - kRecordTailBytes;
      viewer.record_head.clear();
    }
    return got > 0 || (got < 0 && errno == EAGAIN);
  }

  void go_on(std::size_t number) {
    Viewer& viewer = viewers_[number];
    const Instant now = monotonic_now();
    waits_.push_back(now - viewer.asked_at);
    bytes_ += files_[viewer.segment].size();
    if (now > viewer.needed_at) ++stalls_;
    viewer.needed_at = (viewer.fetched++ == 0 ? now : std::max(viewer.needed_at, now)) + kSegmentLasts;
    viewer.is_waiting = false;
    // Only a segment that somebody has decrypted has a known size.
    do viewer.segment = (viewer.segment + 1) % files_.size();
    while (answer_bytes_[viewer.segment] == 0);
    due_.emplace(viewer.needed_at - kSegmentsAhead * kSegmentLasts, number);
  }

  using Due = std::pair<Instant, std::size_t>;

  std::uint16_t port_;
  std::string url_;
  std::vector<std::string> files_;
  std::vector<std::size_t> answer_bytes_;
  SSL_CTX* context_ = SSL_CTX_new(TLS_client_method());
  Descriptor epoll_{epoll_create1(0)};
  Random random_{static_cast<std::uint64_t>(getpid())};
  std::vector<Viewer> viewers_;
  std::priority_queue<Due, std::vector<Due>, std::greater<>> due_;
  std::vector<char> buffer_ = std::vector<char>(256 << 10);
  std::vector<Duration> waits_;
  std::uint64_t bytes_ = 0;
  std::size_t stalls_ = 0;
  std::size_t errors_ = 0;
};

}  // namespace
}  // namespace holdfast

int main(int count, char** words) try {
  const std::vector<std::string> given(words, words + count);
  holdfast::raise_file_limit();
  std::signal(SIGPIPE, SIG_IGN);  // NOLINT(cert-err33-c)
  holdfast::Class(std::stoi(given.at(1)), given.at(2), given.at(3), std::stoul(given.at(4)))
      .run(std::stoul(given.at(5)), std::chrono::seconds(std::stoi(given.at(6))));
  return 0;
} catch (const std::exception& error) {
  std::cerr << "replay_viewers: " << error.what() << '\n';
  return 1;
}
