#include "lab/sim/worker_crew.h"

namespace holdfast::inline lab::sim {
namespace {

// It waits for the reader's next round.
constexpr Duration kLongestMail = 4ms;
constexpr Duration kLongestCalm = 4s;
constexpr Duration kLongestHiccup = 30ms;

}  // namespace

class WorkerCrew::Thread final : private WorkerDriver {
 public:
  using Input = std::function<void(Worker&, Instant)>;

  Thread(Instant now, WorkerIndex index, WorkerCrew& crew, HostDriver& driver)
      : index_(index),
        crew_(crew),
        driver_(driver),
        now_(now),
        hiccup_from_(now),
        hiccup_until_(now),
        worker_(index, *this) {}

  void take(Input input) { inputs_.push_back(std::move(input)); }
  void take(Instant now, ToWorker message) {
    down_.emplace_back(now + draw(kLongestMail), std::move(message));
  }

  void run(Instant now) {
    now_ = now;
    for (; !up_.empty() && up_.front().first <= now; up_.pop_front())
      crew_.host_.on_worker_message(now, index_, std::move(up_.front().second));
    if (now >= hiccup_until_) {
      hiccup_from_ = now + draw(kLongestCalm);
      hiccup_until_ = hiccup_from_ + draw(kLongestHiccup);
    }
    if (awake_from(now) > now || (inputs_.empty() && now < next_work())) return;
    // The worse order: what viewers said is read by the light of old news.
    for (const Input& input : std::exchange(inputs_, {})) input(worker_, now);
    for (; !down_.empty() && down_.front().first <= now; down_.pop_front())
      worker_.on_host_message(now, std::move(down_.front().second));
    due_ = worker_.poll(now);
  }

  [[nodiscard]] Instant deadline() const {
    const Instant own = awake_from(inputs_.empty() ? std::max(next_work(), now_) : now_);
    return up_.empty() ? own : std::min(own, up_.front().first);
  }

  std::vector<WorkerPause> pauses;

 private:
  Duration draw(Duration longest) { return 1us + Duration{crew_.random_.below(longest.count())}; }
  [[nodiscard]] Instant next_work() const {
    return down_.empty() ? due_ : std::min(due_, down_.front().first);
  }
  [[nodiscard]] Instant awake_from(Instant at) const {
    if (at >= hiccup_from_) at = std::max(at, hiccup_until_);
    for (const WorkerPause& pause : pauses) at = at >= pause.from ? std::max(at, pause.until) : at;
    return at;
  }

  void send_to_host(ToHost message) override {
    up_.emplace_back(now_ + draw(kLongestMail), std::move(message));
  }
  std::shared_ptr<Recorder> open_recorder(LectureId lecture) override {
    return {std::shared_ptr<void>(), &driver_.recorder_for(lecture)};
  }
  void send_to_viewer(ConnectionId connection, ByteView head, ByteView body) override {
    driver_.send_to_viewer(connection, head, body);
  }
  void close_viewer(ConnectionId connection) override {
    crew_.owners_.erase(connection);
    driver_.close_viewer(connection);
  }
  void visit_ended(const Visit& visit) override { driver_.visit_ended(visit); }

  WorkerIndex index_;
  WorkerCrew& crew_;
  HostDriver& driver_;
  Instant now_;
  Instant hiccup_from_;
  Instant hiccup_until_;
  Instant due_ = kNever;
  std::vector<Input> inputs_;
  std::deque<std::pair<Instant, ToWorker>> down_;
  std::deque<std::pair<Instant, ToHost>> up_;
  Worker worker_;
};

WorkerCrew::WorkerCrew(Instant now, std::uint64_t seed, const HostConfig& config, Host& host,
                       HostDriver& driver, const std::vector<WorkerPause>& pauses)
    : host_(host), dispatcher_(config.dispatcher), random_(~seed) {
  for (WorkerIndex index = 1; index < dispatcher_->workers(); ++index)
    threads_.push_back(std::make_unique<Thread>(now, index, *this, driver));
  for (const WorkerPause& pause : pauses) threads_.at(pause.worker - 1)->pauses.push_back(pause);
}

WorkerCrew::~WorkerCrew() = default;

SharedBerth WorkerCrew::place(LectureId lecture, TabKey tab) {
  return dispatcher_->place(lecture, tab, static_cast<WorkerIndex>(random_.below(dispatcher_->awake())));
}

void WorkerCrew::on_viewer_opened(Instant now, LectureId lecture, ConnectionId connection, Carrier carrier,
                                  const SharedBerth& berth) {
  if (!berth || berth->worker == 0) return host_.on_viewer_opened(now, lecture, connection, carrier, berth);
  Thread* const thread = owners_[connection] = threads_.at(berth->worker - 1).get();
  thread->take([=](Worker& worker, Instant then) {
    worker.on_viewer_opened(then, lecture, connection, carrier, berth);
  });
}

void WorkerCrew::on_viewer_message(Instant now, ConnectionId connection, ByteView message) {
  const auto owner = owners_.find(connection);
  if (owner == owners_.end()) return host_.on_viewer_message(now, connection, message);
  owner->second->take(
      [connection, copy = Bytes(message.begin(), message.end())](Worker& worker, Instant then) {
        worker.on_viewer_message(then, connection, copy);
      });
}

void WorkerCrew::on_viewer_closed(Instant now, ConnectionId connection) {
  const auto owner = owners_.find(connection);
  if (owner == owners_.end()) return host_.on_viewer_closed(now, connection);
  owner->second->take(
      [connection](Worker& worker, Instant then) { worker.on_viewer_closed(then, connection); });
  owners_.erase(owner);
}

void WorkerCrew::send_to_worker(Instant now, WorkerIndex worker, ToWorker message) {
  threads_.at(worker - 1)->take(now, std::move(message));
}

void WorkerCrew::set_cpu_budget(CpuBudget budget) {
  budget.seats /= dispatcher_->workers();
  budget.seats_for_now /= dispatcher_->workers();
  host_.set_cpu_budget(budget);
  for (const auto& thread : threads_)
    thread->take([budget](Worker& worker, Instant /*then*/) { worker.set_cpu_budget(budget); });
}

Instant WorkerCrew::poll(Instant now) {
  for (const auto& thread : threads_) thread->run(now);
  Instant due = host_.poll(now);
  for (const auto& thread : threads_) due = std::min(due, thread->deadline());
  return due;
}

}  // namespace holdfast::inline lab::sim
