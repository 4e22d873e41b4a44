#include "media/input/byte_feed.h"

#include <fcntl.h>
#include <poll.h>
#include <unistd.h>

#include <algorithm>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "media/input/input_place.h"
#include "transport/net/clock.h"
#include "transport/net/descriptor.h"

namespace holdfast::inline media {
namespace {

class PipeFeed final : public ByteFeed {
 public:
  explicit PipeFeed(int descriptor) : pipe_(descriptor) {}

  int read(std::span<std::uint8_t> into) override {
    pollfd readable{.fd = pipe_.get(), .events = POLLIN};
    if (poll(&readable, 1, kFeedWaitMs) <= 0) return 0;
    const ssize_t bytes = ::read(pipe_.get(), into.data(), into.size());
    if (bytes < 0) return errno == EAGAIN || errno == EINTR ? 0 : AVERROR(errno);
    return bytes == 0 ? AVERROR_EOF : static_cast<int>(bytes);
  }

 private:
  Descriptor pipe_;
};

class SrtFeed final : public ByteFeed {
 public:
  explicit SrtFeed(std::unique_ptr<SrtCall> call) : call_(std::move(call)) {}

  int read(std::span<std::uint8_t> into) override {
    const std::optional<std::size_t> bytes = call_->read(into);
    return bytes ? static_cast<int>(*bytes) : AVERROR_EOF;
  }

  [[nodiscard]] std::optional<Instant> heard_until() const override { return call_->heard_until(); }
  [[nodiscard]] std::optional<Instant> called_at() const override { return call_->called_at(); }
  [[nodiscard]] Duration latency() const override { return call_->latency(); }
  [[nodiscard]] bool has_had_goodbye() const override {
    return !is_from_page() && call_->has_hung_up().value_or(false);
  }
  [[nodiscard]] bool is_copy() const override { return call_->is_copy(); }
  [[nodiscard]] Instant backlog_since() const override { return call_->backlog_since(); }
  [[nodiscard]] bool is_from_room() const override { return call_->kind().is_room; }
  [[nodiscard]] bool is_from_page() const override { return call_->kind().is_page(); }
  void reply(ByteView message) override { call_->reply(message); }

 private:
  std::unique_ptr<SrtCall> call_;
};

class FfmpegFeed final : public ByteFeed {
 public:
  FfmpegFeed(AVIOContext* io, std::atomic<Instant>* interrupts_at) : io_(io), interrupts_at_(interrupts_at) {}
  ~FfmpegFeed() override { avio_closep(&io_); }

  int read(std::span<std::uint8_t> into) override {
    if (interrupts_at_ != nullptr) *interrupts_at_ = monotonic_now() + std::chrono::milliseconds(kFeedWaitMs);
    const int result = avio_read_partial(io_, into.data(), static_cast<int>(into.size()));
    if (interrupts_at_ != nullptr) *interrupts_at_ = kNever;
    if (result != AVERROR_EXIT) return result;
    io_->error = 0;
    io_->eof_reached = 0;
    return 0;
  }

 private:
  AVIOContext* io_;
  std::atomic<Instant>* interrupts_at_;
};

thread_local const std::stop_token* feed_thread_stop = nullptr;

class ThreadFeed final : public ByteFeed {
 public:
  explicit ThreadFeed(AVIOContext* io) : feed_(io, nullptr) {}

  int read(std::span<std::uint8_t> into) override {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, std::chrono::milliseconds(kFeedWaitMs),
                      [this] { return !ready_.empty() || error_ < 0; });
    changed_.notify_all();
    return ready_.empty() ? error_ : move_bytes(ready_, into);
  }

 private:
  void run(const std::stop_token& stop) {
    feed_thread_stop = &stop;
    Bytes fresh(kMaxDatagramRead);
    while (true) {
      const int bytes = feed_.read(fresh);
      std::unique_lock lock(mutex_);
      error_ = std::min(bytes, 0);
      ready_.assign(fresh.begin(), fresh.begin() + std::max(bytes, 0));
      changed_.notify_all();
      changed_.wait(lock, stop, [this] { return ready_.empty(); });
      if (error_ < 0 || stop.stop_requested()) return;
    }
  }

  FfmpegFeed feed_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  Bytes ready_;
  int error_ = 0;
  std::jthread thread_{[this](const std::stop_token& stop) { run(stop); }};
};

}  // namespace

tl::expected<std::unique_ptr<ByteFeed>, int> open_pipe_feed(const std::string& path) {
  // Standard input may be a socket, which cannot be opened by name.
  const int descriptor = path == kStandardInput ? fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                                                : ::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC);
  if (descriptor < 0) return tl::unexpected(AVERROR(errno));
  return std::make_unique<PipeFeed>(descriptor);
}

std::unique_ptr<ByteFeed> adopt_feed(AVIOContext* io, std::atomic<Instant>* interrupts_at) {
  return std::make_unique<FfmpegFeed>(io, interrupts_at);
}

std::unique_ptr<ByteFeed> adopt_feed_on_thread(AVIOContext* io) {
  return std::make_unique<ThreadFeed>(io);
}

std::optional<bool> must_feed_thread_stop() {
  return feed_thread_stop == nullptr ? std::nullopt : std::optional(feed_thread_stop->stop_requested());
}

std::unique_ptr<ByteFeed> adopt_feed(std::unique_ptr<SrtCall> call) {
  return call ? std::make_unique<SrtFeed>(std::move(call)) : nullptr;
}

int move_bytes(Bytes& from, std::span<std::uint8_t> into) {
  const auto count = static_cast<int>(std::min(from.size(), into.size()));
  std::copy_n(from.begin(), count, into.begin());
  from.erase(from.begin(), from.begin() + count);
  return count;
}

}  // namespace holdfast::inline media
