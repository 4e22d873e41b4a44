#include "transport/net/event_loop.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <mutex>
#include <span>
#include <thread>
#include <utility>
#include <vector>

#include "transport/net/clock.h"
#include "transport/net/descriptor.h"

namespace holdfast::inline transport {
namespace {

using Callback = std::function<void()>;

constexpr std::size_t kMaxPosted = 65536;
constexpr std::size_t kEventsPerRound = 256;
constexpr Duration kLongestWait = 1h;
constexpr Duration kHurriedSpacing = 1ms;
constexpr int kCrowded = 2;

timespec to_timespec(Duration span) {
  return {.tv_sec = span / 1s, .tv_nsec = std::chrono::nanoseconds(span % 1s).count()};
}

}  // namespace

class EventLoop::State {
 public:
  State() {
    watch(bell_.get(), [this] { run_posted(); });
  }

  void watch(int descriptor, Callback on_readable) {
    epoll_event event{.events = EPOLLIN, .data = {.fd = descriptor}};
    check_system(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
    if (std::cmp_greater_equal(descriptor, watchers_.size())) watchers_.resize(descriptor + 1);
    watchers_[descriptor] = std::make_unique<Callback>(std::move(on_readable));
  }

  void unwatch(int descriptor) {
    if (epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr) == 0) {
      retired_.push_back(std::move(watchers_[descriptor]));
    }
  }

  void run(const Turn& turn) {
    while (!stopped_.exchange(false)) {
      const Instant due = turn(monotonic_now());
      for (const epoll_event& event : wait(due)) {
        if (const Callback* watcher = watchers_[event.data.fd].get()) (*watcher)();
      }
      retired_.clear();
    }
  }

  bool post(Callback work) {
    std::unique_lock lock(mutex_);
    if (posted_.size() >= kMaxPosted) return false;
    const bool first = posted_.empty();
    posted_.push_back(std::move(work));
    lock.unlock();
    if (first) wake();
    return true;
  }

  void set_round_spacing(Duration spacing) { spacing_ = spacing; }
  void stretch_rounds(Duration spacing) { stretched_ = spacing; }
  void keep_pace(Duration span) { paced_until_ = std::max(paced_until_, round_start_ + span); }
  void hurry(Duration span) { hurried_until_ = std::max(hurried_until_, round_start_ + span); }

  void wake() const { eventfd_write(bell_.get(), 1); }

  void stop() {
    stopped_ = true;
    wake();
  }

  [[nodiscard]] Duration idle_time() const { return idle_time_; }

 private:
  // A sleep in which nothing came would be one more wake-up, so a quiet loop waits for its input at once.
  std::span<const epoll_event> wait(Instant due) {
    const Instant start = monotonic_now();
    const Duration usual = round_start_ <= paced_until_ ? spacing_ : std::max(spacing_, stretched_);
    const bool is_hurried = round_start_ <= hurried_until_;
    const Duration least = is_hurried ? std::min(usual, kHurriedSpacing) : usual;
    due = std::clamp(due, round_start_ + least, start + kLongestWait);
    const Instant earliest = std::min(due, round_start_ + std::max(least, usual / 4));
    const Instant deaf_until = std::max(start, crowding_ >= kCrowded ? earliest : kLongAgo);
    if (deaf_until > start) std::this_thread::sleep_for(deaf_until - start);
    const timespec timeout = to_timespec(std::max(due, deaf_until) - deaf_until);
    const int count = epoll_pwait2(epoll_.get(), events_.data(), kEventsPerRound, &timeout, nullptr);
    if (count < 0 && errno == EINTR) return {};
    if (count < 0) check_system(count, "epoll_pwait2");
    round_start_ = monotonic_now();
    idle_time_ += round_start_ - start;
    if (round_start_ > std::max(start, earliest) + usual / 2) {
      crowding_ = std::max(crowding_ - 1, 0);
    } else if (count > 0) {
      crowding_ = std::min(crowding_ + 1, 2 * kCrowded);
    }
    return std::span(events_).first(count);
  }

  void run_posted() {
    eventfd_t rings = 0;
    eventfd_read(bell_.get(), &rings);
    std::vector<Callback> batch;
    {
      const std::scoped_lock lock(mutex_);
      batch.swap(posted_);
    }
    for (const Callback& work : batch) work();
  }

  Descriptor epoll_{check_system(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  Descriptor bell_{check_system(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")};
  std::vector<std::unique_ptr<Callback>> watchers_;  // by descriptor
  std::vector<std::unique_ptr<Callback>> retired_;   // kept to the end of the round, as one may be running
  std::array<epoll_event, kEventsPerRound> events_{};
  Duration spacing_{};
  Duration stretched_{};
  Instant paced_until_ = kLongAgo;
  Instant hurried_until_ = kLongAgo;
  int crowding_ = 0;  // how often input has lately come before its round, less how often it has not
  Instant round_start_ = kLongAgo;
  Duration idle_time_{};
  std::atomic<bool> stopped_ = false;
  std::mutex mutex_;
  std::vector<Callback> posted_;
};

EventLoop::EventLoop() : state_(std::make_unique<State>()) {}
EventLoop::~EventLoop() = default;

void EventLoop::watch(int descriptor, std::function<void()> on_readable) {
  state_->watch(descriptor, std::move(on_readable));
}

void EventLoop::unwatch(int descriptor) {
  state_->unwatch(descriptor);
}

void EventLoop::run(const Turn& turn) {
  state_->run(turn);
}

bool EventLoop::post(std::function<void()> work) {
  return state_->post(std::move(work));
}

void EventLoop::set_round_spacing(Duration spacing) {
  state_->set_round_spacing(spacing);
}

void EventLoop::stretch_rounds(Duration spacing) {
  state_->stretch_rounds(spacing);
}

void EventLoop::keep_pace(Duration span) {
  state_->keep_pace(span);
}

void EventLoop::hurry(Duration span) {
  state_->hurry(span);
}

void EventLoop::wake() {
  state_->wake();
}

void EventLoop::stop() {
  state_->stop();
}

Duration EventLoop::idle_time() const {
  return state_->idle_time();
}

}  // namespace holdfast::inline transport
