#include "service/ingest/srt_entrance.h"

#include <gtest/gtest.h>

#include "core/wire/lecture_id.h"
#include "service/ingest/rtmp_entrance.h"
#include "service/server/snapshot.h"
#include "transport/net/clock.h"
#include "transport/rtmp/rtmp_session.h"
#include "transport/srt/copy_name.h"
#include "transport/srt/srt_listener.h"
#include "transport/srt/srt_socket.h"
#include "transport/srt/srt_splitter.h"

namespace holdfast {
namespace {

constexpr sys_seconds kNine{500'000h};

Address free_address() {
  return UdpSocket(loopback_address(0)).local_address();
}

Address free_tcp_address() {
  const Descriptor probe(socket(AF_INET, SOCK_STREAM, 0));
  SocketAddress name = to_socket_address(loopback_address(0), AF_INET);
  socklen_t size = sizeof name.v4;
  EXPECT_EQ(bind(probe.get(), &name.any, size) + getsockname(probe.get(), &name.any, &size), 0);
  return loopback_address(ntohs(name.v4.sin_port));
}

bool eventually(const std::function<bool()>& holds) {
  for (const Instant end = monotonic_now() + 60s; !holds(); std::this_thread::sleep_for(5ms)) {
    if (monotonic_now() > end) return false;
  }
  return true;
}

// Sends its mark and a count, a hundred times a second.
class Presenter {
 public:
  Presenter(const Address& port, const std::string& stream_id, const std::string& key,
            std::uint32_t mark = 0) {
    socket.set(SRTO_STREAMID, stream_id);
    socket.set(SRTO_PASSPHRASE, key);
    if (!socket.connect(port, {})) return;
    sender = std::jthread([this, mark](const std::stop_token& stop) {
      for (std::array<std::uint32_t, 2> message{mark, 0}; !stop.stop_requested(); ++message[1]) {
        if (!is_silent) srt_send(socket.id(), reinterpret_cast<const char*>(message.data()), sizeof message);
        std::this_thread::sleep_for(10ms);
      }
    });
  }

  SrtSocket socket{SRT_EPOLL_OUT};
  std::atomic<bool> is_silent = false;
  std::jthread sender;
};

// Carries one presenter's packets to a port, and back.
class Link {
 public:
  explicit Link(const Address& port, const Address& own = loopback_address(0)) : port_(port), socket_(own) {}
  [[nodiscard]] Address address() const { return socket_.local_address(); }

  std::atomic<bool> is_cut_toward_presenter = false;

 private:
  void carry(const std::stop_token& stop) {
    for (Address presenter; !stop.stop_requested(); std::this_thread::sleep_for(1ms)) {
      socket_.receive([&](const Address& from, ByteView packet) {
        if (from != port_) presenter = from;
        if (from != port_ || !is_cut_toward_presenter)
          socket_.send(from == port_ ? presenter : port_, packet);
      });
      socket_.flush();
    }
  }

  const Address port_;
  UdpSocket socket_;
  std::jthread thread_{[this](const std::stop_token& stop) { carry(stop); }};
};

// An encoder's port for its source.
class Inlet {
 public:
  struct Heard {
    int calls = 0;
    int messages = 0;
    std::set<std::uint32_t> marks;
    std::uint32_t last_mark = 0;
    std::uint8_t first_count = 0;
    std::optional<bool> has_hung_up;
  };

  explicit Inlet(const std::string& key)
      : listener_(SrtListener::open({.place = {"127.0.0.1", address.port}, .options = {{"passphrase", key}}},
                                    [](const std::string& /*line*/) {})
                      .value()) {}
  explicit Inlet(std::unique_ptr<SrtListener> listener) : listener_(std::move(listener)) {}

  std::unique_ptr<SrtListener> open_for_backup() {
    return listener_->open_for_backup([](const std::string& /*line*/) {});
  }
  [[nodiscard]] EncoderSlot slot() const { return {loopback_address(address.port - 1)}; }
  [[nodiscard]] Heard heard() const { return heard_.get(); }
  [[nodiscard]] bool hears_more() const {
    return eventually([this, before = heard().messages] { return heard().messages > before + 30; });
  }

  [[nodiscard]] bool comes_to_hear(std::uint32_t mark) const {
    return eventually([&] { return heard().last_mark == mark; });
  }

  const Address address = free_address();

 private:
  void listen(const std::stop_token& stop) {
    Heard heard;
    while (const std::unique_ptr<SrtCall> call = listener_->answer(stop)) {
      ++heard.calls;
      std::array<std::uint8_t, SRT_LIVE_MAX_PLSIZE> message{};
      for (std::optional<std::size_t> bytes = 0; bytes && !stop.stop_requested();
           bytes = call->read(message)) {
        if (*bytes == 0) continue;
        if (heard.messages++ == 0) heard.first_count = message[sizeof heard.last_mark];
        heard.marks.insert(heard.last_mark = message[0]);
        heard_.publish(heard);
      }
      heard.has_hung_up = call->has_hung_up();
      heard_.publish(heard);
    }
  }

  std::unique_ptr<SrtListener> listener_;
  Snapshot<Heard> heard_;
  std::jthread thread_{[this](const std::stop_token& stop) { listen(stop); }};
};

class Entrance : public testing::Test {
 protected:
  Entrance() { publish(); }

  void publish() { reception.follow(std::make_shared<Bulletin>(bulletin)); }
  void plan(LectureId lecture, const std::vector<EncoderSlot>& slots) {
    bulletin.lectures[lecture].plan.encoders = slots;
    publish();
  }
  Presenter call(LectureId lecture, std::uint32_t mark = 0) {
    return {port, format_lecture_id(lecture), reception.key_of(lecture), mark};
  }

  const LectureId physics = lecture_id_at("hall", kNine);
  const LectureId maths = lecture_id_at("hall", kNine + 1h);
  Bulletin bulletin{.revision = 1, .made_at = kNine};
  Reception reception{"ingest-1", "a fleet's secret"};
  const Address port = free_address();
  SrtEntrance entrance{{"127.0.0.1", port.port}, reception, {}};
};

TEST_F(Entrance, TakesACallOnlyWithItsOwnLecturesKey) {
  const std::string id = format_lecture_id(physics);
  EXPECT_FALSE(Presenter(port, id, reception.key_of(maths)).socket.is_connected());
  EXPECT_FALSE(Presenter(port, id, "").socket.is_connected());
  for (const std::string& stream_id : {std::string(), std::string("hall"), id + "0", std::string(512, 'f')}) {
    EXPECT_FALSE(Presenter(port, stream_id, reception.key_of(physics)).socket.is_connected());
    EXPECT_FALSE(Presenter(port, stream_id, "").socket.is_connected());
  }
  EXPECT_TRUE(call(physics).socket.is_connected());
}

TEST_F(Entrance, RefusesALectureThatHasAnInputOfItsOwn) {
  bulletin.lectures[physics].booking.input = "demo";
  publish();
  EXPECT_FALSE(call(physics).socket.is_connected());
}

TEST_F(Entrance, KeepsAnEarlyPresenterOutOfTheLectureThatIsOn) {
  const Inlet of_physics(reception.key_of(physics));
  const Inlet of_maths(reception.key_of(maths));
  plan(physics, {of_physics.slot(), {}});
  const Presenter early = call(maths, 2);
  const Presenter lecturer = call(physics, 1);
  ASSERT_TRUE(of_physics.hears_more());

  bulletin.lectures.clear();
  bulletin.ended[physics] = kNine + 2h;
  plan(maths, {of_maths.slot(), {}});
  EXPECT_TRUE(of_maths.hears_more());
  EXPECT_TRUE(eventually([&] { return !lecturer.socket.is_connected(); }));
  EXPECT_FALSE(call(physics).socket.is_connected());
  EXPECT_EQ(of_physics.heard().marks, std::set{1U});
  EXPECT_EQ(of_maths.heard().marks, std::set{2U});
}

TEST_F(Entrance, FeedsAReplacedEncoderBesideItsSuccessor) {
  const std::string key = reception.key_of(physics);
  const std::array inlets{Inlet(key), Inlet(key), Inlet(key)};
  plan(physics, {inlets[0].slot(), inlets[1].slot()});
  const Presenter lecturer = call(physics);
  ASSERT_TRUE(inlets[0].hears_more());
  plan(physics, {inlets[2].slot(), inlets[1].slot()});
  ASSERT_TRUE(inlets[2].hears_more());
  for (const Inlet& inlet : inlets) {
    EXPECT_TRUE(inlet.hears_more());
    EXPECT_EQ(inlet.heard().calls, 1);
  }
}

TEST_F(Entrance, LetsOneLecturesKeyHoldOnlyAFewCalls) {
  const std::array calls{call(maths), call(maths), call(maths), call(maths)};
  EXPECT_TRUE(eventually([&] { return reception.screen(maths) == Reception::Refusal::kTooManyCalls; }));
  EXPECT_FALSE(call(maths).socket.is_connected());
  EXPECT_TRUE(call(physics).socket.is_connected());
  for (const Presenter& each : calls) EXPECT_TRUE(each.socket.is_connected());
}

TEST_F(Entrance, HangsUpOnASilentCallOnceItsLectureIsFull) {
  Presenter frozen = call(maths);
  frozen.is_silent = true;
  const std::array calls{call(maths), call(maths), call(maths)};
  EXPECT_TRUE(eventually([&] { return !frozen.socket.is_connected() && !reception.screen(maths); }));
}

TEST_F(Entrance, GivesAllEncodersTheFirstOfThoseWhoWaited) {
  const std::string key = reception.key_of(physics);
  const std::array inlets{Inlet(key), Inlet(key), Inlet(key), Inlet(key)};
  const Presenter first = call(physics, 1);
  ASSERT_TRUE(eventually([&] { return !reception.lectures_with_a_call().empty(); }));
  const std::array later{call(physics, 2), call(physics, 3), call(physics, 4)};
  plan(physics, {inlets[0].slot(), inlets[1].slot(), inlets[2].slot(), inlets[3].slot()});
  for (const Presenter& each : later) ASSERT_TRUE(eventually([&] { return !each.socket.is_connected(); }));
  for (const Inlet& inlet : inlets) ASSERT_TRUE(inlet.comes_to_hear(1) && inlet.hears_more());
  EXPECT_TRUE(first.socket.is_connected());
}

TEST_F(Entrance, TakesOneWhoHasLapsedForANewcomer) {
  const Inlet inlet(reception.key_of(physics));
  Presenter first = call(physics, 1);
  ASSERT_TRUE(eventually([&] { return !reception.lectures_with_a_call().empty(); }));
  first.is_silent = true;
  const Presenter second = call(physics, 2);
  std::this_thread::sleep_for(6s);  // twice the silence after which a call lapses
  first.is_silent = false;
  plan(physics, {inlet.slot()});
  EXPECT_TRUE(eventually([&] { return !first.socket.is_connected(); }));
  EXPECT_TRUE(inlet.comes_to_hear(2));
}

TEST_F(Entrance, ReportsNoCallThatHasLapsed) {
  Presenter presenter = call(physics);
  for (const bool is_silent : {false, true, false}) {
    presenter.is_silent = is_silent;
    EXPECT_TRUE(eventually([&] { return reception.lectures_with_a_call().empty() == is_silent; }));
  }
}

TEST_F(Entrance, KeepsThePlaceOfAnRtmpCallThatEndsWithNoGoodbye) {
  using enum RtmpMessage::Type;
  const Inlet inlet(reception.key_of(physics));
  plan(physics, {inlet.slot()});
  for (const bool says_goodbye : {true, false}) {
    const Address place = free_tcp_address();
    std::optional<RtmpEntrance> rtmp(std::in_place, place, nullptr, reception);
    const Descriptor call(socket(AF_INET, SOCK_STREAM, 0));
    const SocketAddress name = to_socket_address(place, AF_INET);
    ASSERT_EQ(connect(call.get(), &name.any, sizeof name.v4), 0);
    const auto say = [&](const RtmpMessage& message, Bytes bytes = {}) {
      append_rtmp_message(bytes, message);
      send(call.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    };
    const std::string path = format_lecture_id(physics) + "?key=" + reception.key_of(physics);
    say({kCommand, write_amf({"publish", 2.0, {}, path})}, Bytes(3073, 3));
    ASSERT_TRUE(eventually([&, before = inlet.heard().calls] {
      say({kSound, {0x2f, 0}});
      return inlet.heard().calls > before && inlet.heard().messages > 0;
    }));
    if (says_goodbye) say({kCommand, write_amf({"deleteStream", 3.0, {}, 1.0})});
    shutdown(call.get(), SHUT_WR);
    ASSERT_TRUE(eventually([&] { return reception.lectures_with_a_call().empty(); }));
    rtmp.reset();
    EXPECT_EQ(reception.places().write(wall_us_now()).empty(), says_goodbye);
  }
}

TEST(APresentersPlace, OutlastsARestartOfTheirHostForOneCall) {
  constexpr std::uint64_t kSecond = 1'000'000;
  CallPlaces places;
  places.note(100 * kSecond, {"first", 7}, /*may_be_broken=*/false);
  EXPECT_EQ(places.claim(100 * kSecond, "first").started, 0U);
  CallPlaces next;
  next.read(places.write(100 * kSecond));
  EXPECT_EQ(next.claim(101 * kSecond, "second").started, 0U);
  EXPECT_EQ(next.claim(114 * kSecond, "first").started, 8U);
  EXPECT_EQ(next.claim(114 * kSecond, "first").started, 0U);
  next.read(places.write(100 * kSecond));
  EXPECT_EQ(next.claim(117 * kSecond, "first").started, 0U);
}

TEST(APresentersPlace, MakesACallThatARestartBrokeAsOldAsItWas) {
  CallPlaces places;
  places.read(fmt::format("127.0.0.1 {} {}", wall_us_now() - (1h / 1us), wall_us_now()));
  EXPECT_GT(CallCopies({.presenter = loopback_address(1), .places = &places}).start().age_of_call, 59min);
}

// Whether a presenter's next call has the place of one that ends after `fate`.
bool keeps_place(const std::function<void(CallCopies&)>& fate, const CallKind& kind = {}) {
  CallPlaces places;
  const CopiedCall call{.presenter = loopback_address(1), .kind = kind, .places = &places};
  std::optional<CallCopies> first(std::in_place, call);
  const std::uint64_t started = first->start().wall_us;
  first->aim_at({});
  first->put(Bytes{1});
  fate(*first);
  first.reset();
  std::this_thread::sleep_for(1ms);  // or a newcomer could start in just that microsecond
  return CallCopies(call).start().wall_us == started + 1;
}

TEST(APresentersPlace, OutlastsABreakButNotAGoodbye) {
  auto after_a_cut = std::async(
      std::launch::async, keeps_place,
      [](CallCopies& call) {
        for (; !call.has_lapsed(); std::this_thread::sleep_for(10ms)) call.aim_at({});
        call.aim_at({});
      },
      CallKind{});
  EXPECT_TRUE(keeps_place([](CallCopies& call) {
    std::this_thread::sleep_for(CallCopies::kLongSilence);
    call.aim_at({});
    call.put(Bytes{2});
  })) << "after its host's stall";
  EXPECT_TRUE(after_a_cut.get());
  EXPECT_TRUE(keeps_place([](CallCopies& call) { call.note_end(false); })) << "with its last bytes held back";
  EXPECT_FALSE(keeps_place([](CallCopies& /*call*/) {}));
  EXPECT_TRUE(keeps_place([](CallCopies& /*call*/) {}, {.page_run = 1}));
}

std::unique_ptr<SrtSplitter> start_relay(const Address& port, const Inlet& inlet, const std::string& kept) {
  const auto url = [](const Address& at) { return "srt://" + format_address(at) + "?mode=listener"; };
  auto relay =
      SrtSplitter::open(
          url(port), {{"127.0.0.1", url(inlet.address)}}, [](const std::string& /*line*/) {}, "", {}, kept)
          .value();
  relay->set_hosts({inlet.address});
  return relay;
}

TEST(ACopy, EndsWithAGoodbyeIfItsPresenterLeavesButNotIfItsCopierDoes) {
  for (const bool presenter_leaves : {false, true}) {
    const Inlet inlet("");
    const Address port = free_address();
    auto relay = start_relay(port, inlet, "");
    std::optional<Presenter> presenter(std::in_place, port, "", "", 1);
    ASSERT_TRUE(inlet.comes_to_hear(1));
    presenter_leaves ? presenter.reset() : relay.reset();
    ASSERT_TRUE(eventually([&] { return inlet.heard().has_hung_up.has_value(); }));
    EXPECT_EQ(inlet.heard().has_hung_up, presenter_leaves);
    EXPECT_EQ(inlet.heard().marks, std::set{1U});
  }
}

struct Spell {
  bool is_silent = false;
  bool is_cut = false;
  bool stalls = false;
};

// Whether a call with a latency of 3 s counts as hung up, if it is closed after some seconds of that.
bool is_goodbye_after(Spell spell) {
  const Address port = free_address();
  const auto listener =
      SrtListener::open({.place = {"127.0.0.1", port.port}, .options = {{"latency", "3000000"}}},
                        [](const std::string& /*line*/) {})
          .value();
  Link link(port);
  std::optional<Presenter> presenter(std::in_place, link.address(), "", "");
  const std::unique_ptr<SrtCall> call = listener->answer({});
  std::array<std::uint8_t, SRT_LIVE_MAX_PLSIZE> message{};
  while (call->heard_until() == kLongAgo && call->read(message)) {
  }
  presenter->is_silent = spell.is_silent;
  link.is_cut_toward_presenter = spell.is_cut;
  const Instant end = monotonic_now() + (spell.is_cut ? 4500ms : 3s);
  if (spell.stalls) std::this_thread::sleep_for(2800ms);
  while (monotonic_now() < end) call->read(message);
  presenter.reset();
  while (!call->has_hung_up().has_value()) call->read(message);
  return call->has_hung_up() == true;
}

TEST(AnSrtCall, HasNoGoodbyeAfterAnOutageOrAStallWhateverItsLatency) {
  std::vector<std::future<bool>> verdicts;
  for (const Spell spell : {Spell{.is_silent = true, .is_cut = true}, {.is_cut = true}, {.stalls = true}})
    verdicts.push_back(std::async(std::launch::async, is_goodbye_after, spell));
  for (std::size_t at = 0; at < verdicts.size(); ++at) EXPECT_FALSE(verdicts[at].get()) << at;
}

// A stall of the test's own would rightly hide one.
TEST(AnSrtCall, HasAGoodbyeOnAStillScreen) {
  EXPECT_TRUE(eventually([] { return is_goodbye_after({.is_silent = true}); }));
}

TEST(APresentersPlace, OutlastsARestartOfAHallsRelayAndOfItsEncoder) {
  std::string kept;
  for (const bool has_restarted : {false, true}) {
    const Inlet inlet("");
    std::optional<Presenter> rival;
    if (has_restarted) {
      const CallStart just_now{.wall_us = wall_us_now(), .age_of_call = 1min};
      rival.emplace(inlet.address, with_start(draw_copy_name({}), just_now), "", 2);
      ASSERT_TRUE(inlet.comes_to_hear(2));
    }
    const Address port = free_address();
    const auto relay = start_relay(port, inlet, kept);
    const Presenter first(port, "", "", 1);
    ASSERT_TRUE(inlet.comes_to_hear(1));
    kept = relay->places();
  }
}

// A rival has called while the first presenter's call was broken. Gives who has the class once that is back.
std::uint32_t presenter_after_a_break(const std::function<void(SrtSplitter&)>& meanwhile) {
  const Inlet inlet("");
  const Address port = free_address();
  const auto relay = start_relay(port, inlet, "");
  relay->follow(LectureId{1}, /*has_started=*/true);
  const Address desk = parse_address("127.0.0.2:0").value();
  std::optional<Link> link(std::in_place, port, desk);
  std::optional<Presenter> first(std::in_place, link->address(), "", "", 1);
  EXPECT_TRUE(inlet.comes_to_hear(1));
  link.reset();
  first.reset();
  std::optional<Presenter> rival;
  EXPECT_TRUE(eventually([&] {
    if (!rival || !rival->socket.is_connected()) rival.emplace(port, "", "", 2);
    return inlet.heard().last_mark == 2;
  }));
  meanwhile(*relay);
  first.emplace(link.emplace(port, desk).address(), "", "", 1);
  EXPECT_TRUE(eventually([&] { return !first->socket.is_connected() || inlet.heard().last_mark == 1; }));
  return inlet.heard().last_mark;
}

TEST(APresentersPlace, IsKeptFromARivalThroughABreakInAHall) {
  EXPECT_EQ(presenter_after_a_break([](SrtSplitter& /*relay*/) {}), 1U);
}

TEST(APresentersPlace, OutlastsNoLecturesEndInAHall) {
  for (const bool has_started : {false, true}) {
    EXPECT_EQ(presenter_after_a_break([&](SrtSplitter& relay) { relay.follow(LectureId{2}, has_started); }),
              2U);
  }
}

TEST(APresentersPlace, ThatARelayHasKeptOverItsRestartIsVoidOnceItHearsOfAnEnd) {
  const Inlet inlet("");
  const std::string now = std::to_string(wall_us_now());
  const auto relay = start_relay(free_address(), inlet, "127.0.0.1 " + now + ' ' + now + '\n');
  relay->follow(LectureId{1}, /*has_started=*/true);
  EXPECT_NE(relay->places(), "");
  relay->follow(LectureId{2}, /*has_started=*/true);
  EXPECT_EQ(relay->places(), "");
}

TEST(APresentersPlace, CountsAtAHallsRelayToo) {
  Contender rival(loopback_address(1), "", Instant{10s});
  rival.take_place(10'000'000, 0);
  for (const std::uint64_t kept : {0, 5'000'000}) {
    Contender later(loopback_address(2), "", Instant{11s});
    later.take_place(11'000'000, kept);
    EXPECT_EQ(later.goes_before(rival), kept != 0);
  }
}

TEST(ACopy, BringsNoOldBytesToAnEncoderThatJoinsInMidCall) {
  const Address address = free_address();
  const auto tell = [](const std::string& /*line*/) {};
  CallCopies copies({.presenter = loopback_address(1), .tell = tell});
  copies.aim_at(std::array{EncoderInlet{address}});
  for (Instant last = monotonic_now(), since = last; last < since + 4500ms;
       std::this_thread::sleep_for(1ms)) {
    copies.put(Bytes{1});
    const Instant now = monotonic_now();
    if (now - std::exchange(last, now) > 200ms) since = now;  // a pause would begin a new opening
  }
  copies.put(Bytes{2});
  const Inlet inlet(SrtListener::open({.place = {"127.0.0.1", address.port}}, tell).value());
  ASSERT_TRUE(inlet.comes_to_hear(2));
  EXPECT_EQ(inlet.heard().marks, std::set{2U});
}

TEST(ACopy, KeepsACallsOpeningForAnEncoderThatIsStarting) {
  const Address address = free_address();
  const auto tell = [](const std::string& /*line*/) {};
  CallCopies copies({.presenter = loopback_address(1), .tell = tell});
  copies.aim_at(std::array{EncoderInlet{address}});
  const Instant began = monotonic_now();
  copies.put(Bytes{1});
  for (; monotonic_now() < began + 1s; std::this_thread::sleep_for(10ms)) copies.put(Bytes{2});
  const Inlet inlet(SrtListener::open({.place = {"127.0.0.1", address.port}}, tell).value());
  ASSERT_TRUE(inlet.comes_to_hear(2));
  EXPECT_EQ(inlet.heard().marks, (std::set{1U, 2U}));
}

TEST(AnEncoder, TakesNoNewcomerUntilItsPresenterHasHadTimeToFindIt) {
  const Instant before = monotonic_now();
  const Inlet inlet("");
  const std::string name = with_start(draw_copy_name(loopback_address(1)), {.wall_us = 1});
  const Presenter newcomer(inlet.address, name, "", 1);
  ASSERT_TRUE(inlet.comes_to_hear(1));
  EXPECT_GT(monotonic_now() - before, 1200ms);
  EXPECT_EQ(inlet.heard().first_count, 0) << "its first key is lost";
}

TEST(AnEncoder, TakesAPagesFirstPathAgainAfterItBroke) {
  const Inlet inlet("");
  const auto draw_name = [] { return draw_copy_name(loopback_address(1), "", {.page_run = 1}); };
  const std::string name = draw_name();
  auto first = std::make_unique<Presenter>(inlet.address, name, "", 1);
  ASSERT_TRUE(inlet.comes_to_hear(1));
  const Presenter second(inlet.address, draw_name(), "", 2);
  ASSERT_TRUE(eventually([&] { return inlet.heard().marks.contains(2); }));
  first.reset();
  EXPECT_TRUE(eventually([&] { return Presenter(inlet.address, name, "").socket.is_connected(); }));
}

class Rivals : public testing::Test {
 protected:
  static constexpr Duration kNow = 1000h;

  // It has been sending for `age`, through a copier whose clock may be `behind`.
  Presenter copy(std::uint32_t mark, Duration age, const std::string& from = "@a", Duration behind = {}) {
    return {inlet.address,
            fmt::format("holdfast-copy/{}.{}+{:016x}+{:016x}+0000000000100000+0000000000000000/127.0.0.{}:1",
                        from, ++dials, (kNow - age - behind) / 1us, age / 1ms, mark),
            "", mark};
  }
  Presenter page_that_took_over(std::uint32_t mark, Duration ago) {
    return {inlet.address,
            fmt::format("holdfast-copy/@a.{}+{:016x}+{:016x}+0000000000100000+0000000000000000/"
                        "{:016x}{:016x}/127.0.0.9:1",
                        ++dials, kNow / 1us, 0, mark, ((kNow - ago) / 1ms) + 1),
            "", mark};
  }
  bool is_turned_away(const Presenter& rival) const {
    return eventually([&] { return !rival.socket.is_connected() || inlet.heard().calls > 1; }) &&
           inlet.heard().calls == 1;
  }

  const Inlet inlet{""};
  int dials = 0;
};

TEST_F(Rivals, TheOlderHasTheSeatThoughItReachesARestartedEncoderLater) {
  const Presenter second = copy(2, 1s);
  ASSERT_TRUE(inlet.comes_to_hear(2));
  const Presenter first = copy(1, 1min);
  EXPECT_TRUE(inlet.comes_to_hear(1));
}

TEST_F(Rivals, ANewcomerGainsNothingByAClockThatIsBehind) {
  const Presenter first = copy(1, 1min);
  ASSERT_TRUE(inlet.comes_to_hear(1));
  EXPECT_TRUE(is_turned_away(copy(2, 0s, "@b", 1h)));
}

TEST_F(Rivals, TheFirstKeepsItsPlaceOverARestartOnlyIfItsCopierSaysSo) {
  const Presenter dead = copy(1, 1min, "ingest-1@a");
  ASSERT_TRUE(inlet.comes_to_hear(1));
  const Presenter second = copy(2, 1s, "ingest-1@b");
  ASSERT_TRUE(inlet.comes_to_hear(2));
  const Presenter after_hanging_up = copy(1, 0s, "ingest-1@b");
  ASSERT_TRUE(eventually([&] { return !after_hanging_up.socket.is_connected() || inlet.heard().calls > 2; }));
  EXPECT_EQ(inlet.heard().calls, 2);
  const Presenter again = copy(1, 1min, "ingest-1@b");
  EXPECT_TRUE(inlet.comes_to_hear(1));
}

TEST_F(Rivals, APageTakesOverOnlyFromOneWhoWasOnWhenItsButtonWasPressed) {
  const Presenter hall = copy(1, 10s);
  ASSERT_TRUE(inlet.comes_to_hear(1));
  EXPECT_TRUE(is_turned_away(page_that_took_over(2, 20s)));
  const Presenter page = page_that_took_over(3, 1s);
  EXPECT_TRUE(inlet.comes_to_hear(3));
}

// The first still sends here, so only its name can show that it is dead.
TEST(AnEncoder, LeavesACopyOnlyForOneFromItsCopiersNextLife) {
  const Inlet inlet("");
  const auto copy = [&](const std::string& from, std::uint32_t mark) {
    return Presenter(inlet.address, std::string(kCopyPrefix) + from + "/127.0.0.1:1", "", mark);
  };
  const Presenter first = copy("ingest-1@a.1", 1);
  ASSERT_TRUE(inlet.hears_more());
  for (const char* rival : {"ingest-1@a.2", "ingest-12@b.3", "@b.4"}) {
    const Presenter second = copy(rival, 2);
    EXPECT_TRUE(eventually([&] { return !second.socket.is_connected(); }));
  }
  const Presenter next = copy("ingest-1@b.5", 3);
  EXPECT_TRUE(eventually([&] { return inlet.heard().marks == std::set{1U, 3U}; }));
  EXPECT_FALSE(has_copier_restarted(draw_copy_name({}, "ingest-1"), draw_copy_name({}, "ingest-1")));
  EXPECT_FALSE(has_copier_restarted("holdfast-copy/@a.1/127.0.0.1:1", "holdfast-copy/@b.2/127.0.0.1:1"));
  EXPECT_FALSE(has_copier_restarted("", ""));
}

// Its other path is well.
TEST(AnEncoder, KeepsAPageWhoseFirstHostHasRestartedAndBringsAStranger) {
  const Inlet inlet("");
  const Presenter page(inlet.address, draw_copy_name(loopback_address(1), "ingest-1", {.page_run = 1}), "",
                       1);
  ASSERT_TRUE(inlet.hears_more());
  const Presenter stranger(inlet.address, "holdfast-copy/ingest-1@b.2/127.0.0.1:1", "", 2);
  EXPECT_TRUE(eventually([&] { return !stranger.socket.is_connected() || inlet.heard().calls > 1; }));
  EXPECT_EQ(inlet.heard().marks, std::set{1U});
}

TEST(AnEncoder, RefusesASecondDialOfTheCopyThatItHas) {
  const Inlet inlet("");
  const std::string name = draw_copy_name(loopback_address(1));
  const Presenter first(inlet.address, name, "");
  ASSERT_TRUE(inlet.hears_more());
  EXPECT_FALSE(Presenter(inlet.address, name, "").socket.is_connected());
  EXPECT_TRUE(inlet.hears_more());
}

TEST(AnEncoder, TakesABackupOnlyFromItsPresentersAddress) {
  Inlet inlet("");
  const Inlet backups(inlet.open_for_backup());
  const auto copy = [&](const char* from, const CallKind& kind, std::uint32_t mark) {
    return Presenter(inlet.address, draw_copy_name(parse_address(from).value(), "", kind), "", mark);
  };
  const Presenter first = copy("127.0.0.1:1", {}, 1);
  ASSERT_TRUE(inlet.hears_more());
  const Presenter stranger = copy("127.0.0.2:1", {.is_backup = true}, 2);
  EXPECT_TRUE(eventually([&] { return !stranger.socket.is_connected(); }));
  const Presenter own = copy("127.0.0.1:2", {.is_backup = true}, 3);
  ASSERT_TRUE(backups.hears_more());
  EXPECT_EQ(backups.heard().marks, std::set{3U});
  EXPECT_EQ(inlet.heard().marks, std::set{1U});
}

TEST(AnEncoder, TakesTheBackupOfAHallThatHasTwoAddresses) {
  const CallKind kind = parse_called_name("00000000000000ab-backup-of-127.0.0.1").value().kind;
  EXPECT_EQ(kind_of_call("backup-of-127.0.0.1"), kind);
  EXPECT_TRUE(kind_of_call("backup-of-2001:db8::1").backs);
  EXPECT_FALSE(parse_called_name("00000000000000ab-backup-of-"));
  Inlet inlet("");
  const Inlet backups(inlet.open_for_backup());
  const Presenter first(inlet.address, draw_copy_name(loopback_address(1), "", {}), "", 1);
  ASSERT_TRUE(inlet.hears_more());
  const Presenter second(inlet.address, draw_copy_name(parse_address("127.0.0.2:1").value(), "", kind), "",
                         2);
  ASSERT_TRUE(eventually([&] { return !second.socket.is_connected() || backups.heard().messages > 0; }));
  EXPECT_GT(backups.heard().messages, 0) << "its backup is turned away";
  EXPECT_TRUE(inlet.hears_more());
  EXPECT_EQ(inlet.heard().marks, std::set{1U});
}

}  // namespace
}  // namespace holdfast
