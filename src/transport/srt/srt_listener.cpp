#include "transport/srt/srt_listener.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <deque>
#include <mutex>
#include <utility>

#include "transport/net/addresses.h"
#include "transport/net/clock.h"
#include "transport/srt/copy_name.h"
#include "transport/srt/srt_paths.h"
#include "transport/srt/srt_socket.h"

namespace holdfast::inline transport {
namespace {

constexpr std::size_t kRememberedCopies = 64;
constexpr int kMostArrivals = 4;
// A copier takes so long to notice an encoder's restart. Until then a newcomer could have the class.
constexpr Duration kTimeToFindAnEncoder = 1500ms;
// A second presenter is hung up on sooner.
constexpr Duration kSettledCall = 4s;

// A stranger in the other seat leaves for one who goes before it.
bool may_sit_beside(const Contender& caller, const std::optional<Contender>& other) {
  return !other || caller.is_of_one_hall_with(*other) || caller.goes_before(*other);
}

}  // namespace

// Between libsrt's thread and the listeners of one port.
struct SrtListener::Shared {
  // A copy that has a seat, or had it lately.
  struct Sitter {
    Contender who;
    SRTSOCKET socket;
    Instant left_at = kNever;
  };
  struct Seat {
    void note_sitter(const Caller& caller) {
      if (caller.copy_name.empty()) return;
      if (sitters.size() == kRememberedCopies) sitters.pop_front();
      sitters.push_back({caller, caller.socket->id()});
    }

    std::deque<Caller> arrivals;
    std::optional<Contender> holder;
    std::deque<Sitter> sitters;
  };

  std::optional<SrtPort::Refusal> screen(std::string_view stream_id) {
    const std::string name = without_start(stream_id);
    const std::scoped_lock lock(mutex);
    if (std::ranges::find(turned_away, name) != turned_away.end()) return SrtPort::Refusal::kTaken;
    for (const Seat& seat : seats) {
      for (const Sitter& sitter : seat.sitters) {
        if (sitter.who.copy_name == name && srt_getsockstate(sitter.socket) == SRTS_CONNECTED)
          return SrtPort::Refusal::kBusy;
      }
    }
    return std::nullopt;
  }

  void admit(const SrtPort::Caller& accepted) {
    const Instant now = monotonic_now();
    Caller caller{
        {accepted.peer, accepted.stream_id, now}, accepted.socket, accepted.peer, accepted.latency_ms};
    const CallStart start = start_of_copy(accepted.stream_id);
    caller.latency_to_copier = start.latency;
    if (places) caller.take_place(wall_us_now(), places->kept_for(wall_us_now(), format_ip(accepted.peer)));
    caller.is_new_copy = start.wall_us != 0 && start.age_of_call < kSettledCall;
    const std::scoped_lock lock(mutex);
    for (const Seat& seat : seats) {
      for (const Sitter& sitter : seat.sitters) {
        if (sitter.left_at > now - kPlaceIsKept) caller.succeed(sitter.who);
      }
    }
    auto& arrivals = seats.at(takes_backups && caller.kind.is_backup ? 1 : 0).arrivals;
    if (std::ranges::count(arrivals, caller.is_new_copy, &Caller::is_new_copy) < kMostArrivals)
      arrivals.push_back(caller);
  }

  std::atomic<Instant> newcomers_wait_until = monotonic_now() + kTimeToFindAnEncoder;
  std::shared_ptr<CallPlaces> places;
  std::mutex mutex;
  std::deque<std::string> turned_away;
  bool takes_backups = false;
  std::array<Seat, 2> seats;
  std::unique_ptr<SrtPort> port;  // last, since libsrt reads the rest until it is closed
};

class SrtListener::Call final : public SrtCall {
 public:
  Call(SrtListener& listener, const Caller& caller)
      : SrtCall(caller.socket, caller.peer, listener.tell_, caller.kind),
        listener_(listener),
        label_(caller.label),
        called_at_(caller.called_at),
        backlog_since_(caller.backlog_since),
        latency_to_copier_(caller.latency_to_copier),
        is_copy_(!caller.copy_name.empty()) {
    if (kind().is_page()) paths_.emplace().add(caller.socket);
  }

  ~Call() override {
    const std::scoped_lock lock(listener_.shared_->mutex);
    seat().holder.reset();
    for (Shared::Sitter& sitter : seat().sitters) sitter.left_at = std::min(sitter.left_at, monotonic_now());
  }

  std::optional<std::size_t> read(std::span<std::uint8_t> into) override {
    if (std::optional<Caller> caller = listener_.next_caller(0ms)) {
      if (paths_ && caller->kind == kind()) {
        add_path(*caller);
      } else {
        listener_.caller_ = std::move(caller);
        received_before_rival_ = received();
      }
    }
    if (must_give_way()) return std::nullopt;
    // What is read may be older than the rival's call by SRT's latency, so it does not show who is there now.
    if (listener_.caller_ && received() > received_before_rival_) listener_.turn_away_caller(label_);
    if (!paths_) return SrtCall::read(into);
    const std::optional<std::size_t> bytes = paths_->read(into);
    if (bytes > 0) {
      ++pieces_;
      hear(monotonic_now());
    }
    return bytes;
  }

  [[nodiscard]] std::optional<Instant> called_at() const override { return called_at_; }
  [[nodiscard]] Duration latency() const override { return SrtCall::latency() + latency_to_copier_; }
  [[nodiscard]] bool is_copy() const override { return is_copy_; }
  [[nodiscard]] Instant backlog_since() const override { return backlog_since_; }

  void reply(ByteView message) override {
    if (paths_) paths_->send(message);
  }

  [[nodiscard]] bool is_another_waiting() const override {
    return listener_.caller_ && listener_.caller_->socket->is_connected();
  }

 private:
  [[nodiscard]] std::int64_t received() const { return paths_ ? pieces_ : packets_received(); }

  // It needs the lock.
  [[nodiscard]] Shared::Seat& seat() const { return listener_.shared_->seats.at(listener_.seat_); }

  // A page has the place of its oldest path.
  void add_path(const Caller& path) {
    paths_->add(path.socket);
    const std::scoped_lock lock(listener_.shared_->mutex);
    seat().note_sitter(path);
    if (path.goes_before(*seat().holder)) seat().holder = path;
  }

  [[nodiscard]] bool must_give_way() const {
    const std::scoped_lock lock(listener_.shared_->mutex);
    const Contender& own = *seat().holder;
    const std::optional<Caller>& rival = listener_.caller_;
    const std::optional<Contender>& other = listener_.shared_->seats.at(1 - listener_.seat_).holder;
    if (rival && rival->goes_before(own) && may_sit_beside(*rival, other)) return true;
    if (rival && !paths_ && has_copier_restarted(own.copy_name, rival->copy_name)) return true;
    return other && !other->is_of_one_hall_with(own) && other->goes_before(own);
  }

  SrtListener& listener_;
  std::string label_;
  Instant called_at_;
  Instant backlog_since_;
  Duration latency_to_copier_;
  bool is_copy_;
  std::int64_t received_before_rival_ = 0;
  // Only for a page.
  std::optional<SrtPaths> paths_;
  std::int64_t pieces_ = 0;
};

tl::expected<std::unique_ptr<SrtListener>, std::string> SrtListener::open(
    const SrtUrl& url, Tell tell, const ServedCalls& former, std::shared_ptr<CallPlaces> places) {
  const auto shared = std::make_shared<Shared>();
  shared->places = std::move(places);
  auto port = SrtPort::open(
      url,
      [self = shared.get(), passphrase = url.option("passphrase").value_or("")](
          std::string_view stream_id) -> tl::expected<std::string, SrtPort::Refusal> {
        if (const auto refusal = self->screen(stream_id)) return tl::unexpected(*refusal);
        return kind_of_call(stream_id).is_room ? passphrase_of_a_room(passphrase) : passphrase;
      },
      former);
  if (!port) return tl::unexpected(port.error());
  shared->port = *std::move(port);
  return std::unique_ptr<SrtListener>(new SrtListener(std::move(tell), shared, 0));
}

std::unique_ptr<SrtListener> SrtListener::open_for_backup(Tell tell) {
  const std::scoped_lock lock(shared_->mutex);
  shared_->takes_backups = true;
  return std::unique_ptr<SrtListener>(new SrtListener(std::move(tell), shared_, 1));
}

ServedCalls SrtListener::served() {
  return shared_->port->served();
}

std::optional<SrtListener::Caller> SrtListener::next_caller(std::chrono::milliseconds patience) {
  if (const std::optional<SrtPort::Caller> accepted = shared_->port->accept(patience))
    shared_->admit(*accepted);
  std::unique_lock lock(shared_->mutex);
  std::deque<Caller>& arrivals = shared_->seats.at(seat_).arrivals;
  const auto next = monotonic_now() < shared_->newcomers_wait_until.load()
                        ? std::ranges::find(arrivals, false, &Caller::is_new_copy)
                        : arrivals.begin();
  if (next == arrivals.end()) return std::nullopt;
  Caller caller = std::move(*next);
  arrivals.erase(next);
  lock.unlock();
  tell_(caller.kind.is_page()
            ? "is called by a presenter's page, from " + caller.label
            : fmt::format("is called from {}, with a latency of {} ms", caller.label, caller.latency_ms));
  return caller;
}

// A relay cannot tell being hung up on from an encoder's restart, so it dials again, and is then told why.
void SrtListener::turn_away_caller(const std::string& present) {
  const Caller caller = std::exchange(caller_, std::nullopt).value();
  tell_(fmt::format("turned away a second presenter, at {}: the one at {} is still sending", caller.label,
                    present));
  if (caller.copy_name.empty()) return;
  const std::scoped_lock lock(shared_->mutex);
  if (shared_->turned_away.size() == kRememberedCopies) shared_->turned_away.pop_front();
  shared_->turned_away.push_back(caller.copy_name);
}

std::optional<std::string> SrtListener::find_stranger_in_other_seat(const Caller& caller) {
  const std::scoped_lock lock(shared_->mutex);
  const std::optional<Contender>& other = shared_->seats.at(1 - seat_).holder;
  if (!may_sit_beside(caller, other)) return other->label;
  shared_->seats.at(seat_).holder = caller;
  shared_->seats.at(seat_).note_sitter(caller);
  return std::nullopt;
}

std::unique_ptr<SrtCall> SrtListener::answer(const std::stop_token& stop,
                                             const std::function<bool()>& may_await_presenter) {
  while (!stop.stop_requested()) {
    if (!may_await_presenter()) shared_->newcomers_wait_until = kLongAgo;
    if (!caller_) caller_ = next_caller(kSrtWaitMs * 1ms);
    if (!caller_) continue;
    const std::optional<std::string> stranger = find_stranger_in_other_seat(*caller_);
    if (!stranger) return std::make_unique<Call>(*this, *std::exchange(caller_, std::nullopt));
    turn_away_caller(*stranger);
  }
  return nullptr;
}

}  // namespace holdfast::inline transport
