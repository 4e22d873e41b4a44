#include <gmock/gmock.h>

#include "core/host/host.h"
#include "core/host/worker.h"
#include "core/relay/admission/passes.h"
#include "core/wire/lecture_id.h"

namespace holdfast {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// A host of two workers, whose encoder never answers. Mail moves only in settle().
class TwoWorkers : public testing::Test {
 protected:
  template <typename Base>
  struct Driver : Base {
    explicit Driver(TwoWorkers& own_test) : test(own_test) {}

    void send_to_viewer(ConnectionId /*connection*/, ByteView head, ByteView /*body*/) override {
      wire::dispatch<wire::Refusal>(head,
                                    [&](const auto& refusal) { test.refusals.push_back(refusal.reason); });
    }
    void close_viewer(ConnectionId connection) override { test.closed.push_back(raw(connection)); }
    void visit_ended(const Visit& /*visit*/) override {}

    TwoWorkers& test;
  };

  struct First final : Driver<HostDriver> {
    using Driver::Driver;
    void send_to_server(const Address& /*to*/, ByteView /*head*/, ByteView /*body*/) override {}
    Recorder& recorder_for(LectureId /*lecture*/) override { return recorder; }
    void send_to_worker(WorkerIndex /*worker*/, ToWorker&& message) override {
      mail.push_back(std::move(message));
    }

    NullRecorder recorder;
    std::vector<ToWorker> mail;
  };

  struct Second final : Driver<WorkerDriver> {
    using Driver::Driver;
    std::shared_ptr<Recorder> open_recorder(LectureId /*lecture*/) override {
      return std::make_shared<NullRecorder>();
    }
    void send_to_host(ToHost message) override { mail.push_back(std::move(message)); }

    std::vector<ToHost> mail;
  };

  TwoWorkers() {
    host.follow(now,
                {.id = lecture, .stream = config.stream, .encoders = {{Address{.ip = {0xfd}, .port = 1}}}});
    host.set_cpu_budget({.seats = 10});
    settle();
  }

  void settle() {
    for (int round = 0; round < 4; ++round) {
      for (ToHost& each : std::exchange(second.mail, {})) host.on_worker_message(now, 1, std::move(each));
      host.poll(now);
      for (ToWorker& each : std::exchange(first.mail, {})) worker.on_host_message(now, std::move(each));
      worker.poll(now);
    }
  }

  // With a pass, since a relay that has never heard the fleet seats no newcomer.
  SharedBerth ask(auto& thread, std::uint64_t viewer, std::uint64_t holder) {
    const auto berth = std::make_shared<Berth>();
    thread.on_viewer_opened(now, lecture, ConnectionId{viewer}, Carrier::kWebTransport, berth);
    const wire::Hello hello{
        .stream = config.stream, .viewer = ViewerId{viewer}, .pass = Passes(config).issue(ViewerId{holder})};
    thread.on_viewer_message(now, ConnectionId{viewer}, wire::write(hello).view());
    return berth;
  }

  [[nodiscard]] std::uint32_t free_seats() const { return host.status(now).own.free_seats; }

  Instant now{1000s};
  LectureId lecture = first_lecture_of("algebra");
  RelayConfig config{.seed = 1, .stream = "algebra", .lecture = lecture, .max_viewers = 3};
  std::vector<RefusalReason> refusals;
  std::vector<std::uint64_t> closed;
  First first{*this};
  Second second{*this};
  std::shared_ptr<Dispatcher> dispatcher = std::make_shared<Dispatcher>(2);
  Host host{{.relay = config, .dispatcher = dispatcher}, first};
  Worker worker{1, second};
};

TEST_F(TwoWorkers, NeverGiveOneSeatTwice) {
  for (const int viewer : {1, 2, 3}) ask(worker, viewer, viewer);
  for (const int viewer : {4, 5}) ask(host, viewer, viewer);
  settle();
  EXPECT_EQ(host.load().seated, 2U);
  EXPECT_EQ(worker.load().seated, 1U);
  EXPECT_THAT(refusals, ElementsAre(RefusalReason::kSeats, RefusalReason::kSeats));
}

TEST_F(TwoWorkers, TakeBackTheSeatOfOneWhoLeftWhileItWasBeingGranted) {
  ask(worker, 1, 1);
  settle();
  ask(worker, 2, 2);
  worker.on_viewer_closed(now, ConnectionId{2});
  settle();
  EXPECT_EQ(worker.load().seated, 1U);
  EXPECT_EQ(free_seats(), 2U);
}

TEST_F(TwoWorkers, HonourAPassOnlyOnce) {
  ask(host, 1, 1);
  ask(worker, 2, 1);
  settle();
  EXPECT_EQ(worker.load().seated, 0U);
  EXPECT_THAT(refusals, ElementsAre(RefusalReason::kUnavailable));
}

TEST_F(TwoWorkers, HaveAViewerOfAFullThreadDialAgain) {
  worker.set_cpu_budget({.seats = 1});
  ask(worker, 1, 1);
  ask(worker, 2, 2);  // one who was watching may overfill it a little
  const SharedBerth third = ask(worker, 3, 3);
  settle();
  EXPECT_TRUE(third->is_given_up);
  EXPECT_THAT(closed, ElementsAre(3));
  EXPECT_THAT(refusals, IsEmpty());
  EXPECT_EQ(free_seats(), 1U);
}

TEST_F(TwoWorkers, NeverHaveConnectionsOfOneTabAtOnce) {
  SharedBerth open = dispatcher->place(lecture, TabKey{1}, 0);
  dispatcher->count_seats(0, 10);
  open->is_given_up = true;
  EXPECT_EQ(dispatcher->place(lecture, TabKey{1}, 0)->worker, 0U);
  open = nullptr;
  EXPECT_EQ(dispatcher->place(lecture, TabKey{1}, 0)->worker, 1U);
}

TEST_F(TwoWorkers, KeepATabTogetherThatCameBeforeItsLecture) {
  const LectureId botany = first_lecture_of("botany");
  const SharedBerth early = dispatcher->place(botany, TabKey{1}, 0);
  host.follow(now, {.id = botany, .stream = "botany", .encoders = {{Address{.ip = {0xfd}, .port = 1}}}});
  dispatcher->count_seats(0, 10);
  EXPECT_EQ(dispatcher->place(botany, TabKey{2}, 0)->worker, 1U);
  EXPECT_EQ(dispatcher->place(botany, TabKey{1}, 0)->worker, 0U);
}

TEST_F(TwoWorkers, KeepATabTogetherWhileItsLectureGoesAndComesBack) {
  const SharedBerth on_its_way = dispatcher->place(lecture, TabKey{1}, 0);
  dispatcher->set_carried(lecture, false);
  dispatcher->set_carried(lecture, true);
  dispatcher->count_seats(0, 10);
  EXPECT_EQ(dispatcher->place(lecture, TabKey{1}, 0)->worker, 0U);
}

TEST_F(TwoWorkers, SeatAViewerOnceThoughItReachesBoth) {
  ask(host, 1, 1);
  ask(worker, 1, 2);
  settle();
  EXPECT_EQ(worker.load().seated, 0U);
  EXPECT_THAT(refusals, ElementsAre(RefusalReason::kUnavailable));
}

TEST_F(TwoWorkers, BothTellOfTheEnd) {
  ask(host, 1, 1);
  ask(worker, 2, 2);
  settle();
  host.end(now, lecture);
  now += Host::kLastFrames;
  settle();
  ask(worker, 3, 3);
  settle();
  EXPECT_EQ(refusals, std::vector(3, RefusalReason::kEnded));
  EXPECT_EQ(dispatcher->place(lecture, TabKey{1}, 1)->worker, 0U);
}

TEST_F(TwoWorkers, FillOneBeforeTheNextWakesAndKeepEachTabWhereItIs) {
  const auto worker_of = [&](std::uint64_t tab) {
    return dispatcher->place(lecture, TabKey{tab}, 0)->worker;
  };
  for (std::uint64_t tab = 1; tab <= 10; ++tab) EXPECT_EQ(worker_of(tab), 0U);
  EXPECT_EQ(worker_of(11), 1U);
  dispatcher->sweep(now);
  EXPECT_EQ(worker_of(11), 1U);
  EXPECT_EQ(dispatcher->awake(), 2U);
  dispatcher->sweep(now + 1s);
  dispatcher->sweep(now + 1min);
  EXPECT_EQ(dispatcher->awake(), 1U);
  EXPECT_EQ(worker_of(11), 0U);
}

}  // namespace
}  // namespace holdfast
