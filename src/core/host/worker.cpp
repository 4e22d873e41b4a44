#include "core/host/worker.h"

#include <utility>

#include "core/relay/sections/remote_section.h"

namespace holdfast::inline core {

class Worker::Lecture final : public RelayHost {
 public:
  // Of a connection that waits for the section to open. Viewers repeat themselves, so one message will do.
  struct Early {
    Carrier carrier{};
    Bytes hello;
  };

  Lecture(LectureId own_id, Worker& worker) : id(own_id), worker_(worker) {}

  RemoteSection& wake() {
    due = kLongAgo;
    return *section;
  }

  const LectureId id;
  std::map<ConnectionId, Early> early;
  std::shared_ptr<Recorder> recorder;
  std::unique_ptr<RemoteSection> section;
  bool is_open = false;  // its section has the stream
  Instant due = kNever;

 private:
  void send_to_server(const Address& /*to*/, ByteView /*head*/, ByteView /*body*/) override {}
  void send_to_viewer(ConnectionId connection, ByteView head, ByteView body) override {
    worker_.sent_bytes_ += head.size() + body.size();
    worker_.driver_.send_to_viewer(connection, head, body);
  }
  [[nodiscard]] Duration round_length() const override { return worker_.driver_.round_length(); }
  void hurry(Duration span) override { worker_.driver_.hurry(span); }
  void close_viewer(ConnectionId connection) override {
    worker_.connections_.erase(connection);
    worker_.driver_.close_viewer(connection);
  }
  void set_berth_given_up(ConnectionId connection, bool is_given_up) override {
    worker_.connections_.at(connection).berth->is_given_up = is_given_up;
  }
  void visit_ended(const Visit& visit) override { worker_.driver_.visit_ended(visit); }

  Worker& worker_;
};

Worker::Worker(WorkerIndex index, WorkerDriver& driver) : index_(index), driver_(driver), usher_(driver) {}

Worker::~Worker() = default;

void Worker::on_host_message(Instant now, ToWorker message) {
  const auto found = lectures_.find(message.lecture);
  if (found == lectures_.end()) return;
  Lecture& lecture = *found->second;
  if (const auto* closing = std::get_if<Closing>(&message.content))
    return close(now, lecture, closing->refusal);
  if (const auto* opening = std::get_if<std::unique_ptr<Opening>>(&message.content))
    return open(lecture, std::move((*opening)->config));
  RemoteSection& section = lecture.wake();
  section.on_trunk_message(now, std::get<ToSection>(std::move(message.content)));
  // The first brought the stream.
  if (std::exchange(lecture.is_open, true)) return;
  for (const auto& [connection, early] : std::exchange(lecture.early, {})) {
    section.on_viewer_opened(now, connection, early.carrier);
    if (!early.hello.empty()) section.on_viewer_message(now, connection, early.hello);
  }
}

void Worker::open(Lecture& lecture, RelayConfig config) {
  lecture.recorder = driver_.open_recorder(lecture.id);
  lecture.section = std::make_unique<RemoteSection>(
      index_, std::move(config), lecture, *lecture.recorder,
      [this, id = lecture.id](ToTrunk message) { driver_.send_to_host({id, std::move(message)}); });
  lecture.section->set_deepest_level(deepest_level_);
}

void Worker::close(Instant now, Lecture& lecture, const wire::Refusal& refusal) {
  const LectureId id = lecture.id;
  if (lecture.section) lecture.section->end_visits(now);
  std::vector<ConnectionId> left;
  for (const auto& [connection, known] : connections_) {
    if (known.lecture == &lecture) left.push_back(connection);
  }
  std::ranges::sort(left);
  for (const ConnectionId connection : left) {
    connections_.erase(connection);
    usher_.take(now, connection, id);
    usher_.tell(connection, refusal);
  }
  refusals_[id] = refusal;
  lectures_.erase(id);
}

void Worker::on_viewer_opened(Instant now, LectureId id, ConnectionId connection, Carrier carrier,
                              SharedBerth berth) {
  std::unique_ptr<Lecture>& lecture = lectures_[id];
  if (!lecture) {
    lecture = std::make_unique<Lecture>(id, *this);
    driver_.send_to_host({id, SectionWanted{}});
  }
  connections_[connection] = {lecture.get(), std::move(berth)};
  if (lecture->is_open) return lecture->wake().on_viewer_opened(now, connection, carrier);
  lecture->early[connection] = {carrier};
}

void Worker::on_viewer_message(Instant now, ConnectionId connection, ByteView message) {
  const auto found = connections_.find(connection);
  if (found == connections_.end()) {
    if (const auto id = usher_.hear(now, connection)) usher_.tell(connection, refusals_.at(*id));
  } else if (Lecture& lecture = *found->second.lecture; lecture.is_open) {
    lecture.wake().on_viewer_message(now, connection, message);
  } else if (wire::is_one_of<wire::Hello>(message)) {
    lecture.early.at(connection).hello.assign(message.begin(), message.end());
  }
}

void Worker::on_viewer_closed(Instant now, ConnectionId connection) {
  usher_.on_closed(connection);
  const auto found = connections_.find(connection);
  if (found == connections_.end()) return;
  Lecture& lecture = *found->second.lecture;
  connections_.erase(found);
  if (lecture.is_open) return lecture.wake().on_viewer_closed(now, connection);
  lecture.early.erase(connection);
}

Instant Worker::poll(Instant now) {
  Instant due = kNever;
  for (const auto& [id, lecture] : lectures_) {
    if (!lecture->is_open) continue;
    if (now >= lecture->due) lecture->due = lecture->section->poll(now);
    due = std::min(due, lecture->due);
  }
  usher_.poll(now);
  if (usher_.deadline() == kNever) refusals_.clear();
  return std::min(due, usher_.deadline());
}

void Worker::set_cpu_budget(CpuBudget budget) {
  deepest_level_ = budget.deepest_level;
  for (const auto& [id, lecture] : lectures_) {
    if (lecture->section) lecture->section->set_deepest_level(deepest_level_);
  }
  driver_.send_to_host({.content = budget});
}

ThreadLoad Worker::load() const {
  ThreadLoad load{.sent_bytes = sent_bytes_};
  for (const auto& [id, lecture] : lectures_) {
    if (lecture->is_open) load.add(lecture->section->thread_load());
  }
  return load;
}

std::vector<Visit> Worker::open_visits(Instant now) const {
  std::vector<Visit> visits;
  for (const auto& [id, lecture] : lectures_) {
    if (!lecture->section) continue;
    for (const Seat* seat : lecture->section->seats()) visits.push_back(seat->visit(now, VisitEnd::kStopped));
  }
  return visits;
}

}  // namespace holdfast::inline core
