#pragma once

#include <functional>
#include <map>
#include <set>

#include "core/base/age_mark.h"
#include "core/encoder/encoder.h"
#include "core/relay/relay.h"
#include "core/viewer/viewer.h"
#include "media/synthetic/synthetic_source.h"

namespace holdfast {

enum class Hop : std::uint8_t { kToEncoder, kServerToRelay, kViewerToRelay, kToViewer };

struct Packet {
  Hop hop{};
  std::size_t from = 0;  // servers are numbered from the encoder, which is 0
  std::size_t to = 0;
  std::size_t viewer = 0;
  ConnectionId connection{};  // as the viewer names it
  Bytes bytes;
};

// The real cores, joined by lossless links of 10 ms each way. It aborts on a wrong picture, an over-long
// message, or a poll() that asks to be called again at once.
class MiniFleet final : private Recorder {
 public:
  static constexpr Duration kOneWay = 10ms;
  static constexpr std::size_t kSecondEncoder = 1000;  // its number among the servers
  struct Stamped {
    Instant at;
    Event event;
  };

  struct Dial {
    Instant at;
    std::size_t viewer = 0;
    ConnectionId connection{};
    std::size_t relay = 0;
    Carrier carrier{};
    bool is_closed = false;  // by the viewer
  };

  // Between two encoders, relays 1 and 2 are the voters.
  explicit MiniFleet(const ScreenModel& screen, std::uint32_t encoders = 1);
  // One encoder for each list of voters.
  MiniFleet(const ScreenModel& screen, const std::vector<std::vector<RelayId>>& voters);
  ~MiniFleet() override;

  // Each returns the newcomer's number. A relay of parent 0 is told of so many `slots`, if they have
  // encoders.
  std::size_t add_relay(std::size_t parent = 0, const RelayConfig& limits = {.max_viewers = 100},
                        std::size_t slots = 2);
  std::size_t add_viewer(std::size_t relay, bool is_home_busy = false);

  // Starts an encoder once more, at the next index and the next multiple of kSecondEncoder.
  void add_encoder_on_new_host(const ScreenModel& screen, const EncoderConfig& config = {.seed = 2});
  void restart_encoder(const ScreenModel& screen, std::size_t index, EncoderConfig config);
  void restart_relay(std::size_t number);
  static Address address_of(std::size_t server);

  // A new core with the same seat pass takes its place.
  void reload_viewer(std::size_t number, std::size_t relay);

  void set_decode_time(std::size_t viewer, Duration each);

  void run(Duration span);
  // Every node stands still.
  void sleep(Duration span) { now_ += span; }
  // These three bypass `tamper`.
  void send(Packet packet, Duration delay = kOneWay);
  void open(std::size_t viewer, ConnectionId connection, std::size_t relay, Carrier carrier);
  void close(std::size_t viewer, ConnectionId connection);
  // The next captures have another size, which takes a shared key.
  void resize_screen();
  // They fail the source's check of their pixels.
  void spoil_next_frames(int count);
  // Each frame takes that much longer to encode.
  void slow_encoder(std::size_t index, Duration each);
  void slow_join_keys(Duration each, std::size_t index = 0);
  void show_still_image(std::size_t index, bool is_still);
  // Other lectures leave it no cores.
  void fill_host(std::size_t index, bool is_full);
  [[nodiscard]] bool rests(std::size_t index) const;
  // Its source makes no more captures.
  void end_source(std::size_t index = 0, bool has_ended = true);
  // Its source begins now, in a call that is a minute old. A real one is live a moment before it captures.
  void join_call(std::size_t index, bool is_captured = true);
  // Both encoders mark what they capture as made when this says.
  void date_sources(const std::function<Made(Instant captured)>& made);
  // Its captures bear the stamps of a sender whose pictures reach it so late.
  void delay_sender(std::size_t index, Duration lag);
  void pause_encoder(Duration span, std::size_t index = 0);
  // Its clock stands still too, as when a laptop's lid is closed.
  void suspend_encoder(Duration span, std::size_t index = 0);

  [[nodiscard]] Instant now() const { return now_; }
  Encoder& encoder(std::size_t index = 0);
  Relay& relay(std::size_t number);
  Viewer& viewer(std::size_t number);
  [[nodiscard]] std::uint64_t bytes_sent_to(std::size_t viewer) const;
  [[nodiscard]] std::vector<Stamped> events(EventKind kind, Instant since = kLongAgo) const;

  // The relays' time of day, which otherwise stands still.
  Duration wall_clock_ahead{};
  // What relays are told of their driver, though nothing waits, and how long they have asked it to hurry.
  Duration declared_round{};
  Instant hurried_until = kLongAgo;
  // Every dial so far. One for which `answers` is false is never answered, unless it is asked again.
  std::vector<Dial> dials;
  bool resends_syn = false;  // as TCP does, after 1 s, 2 s more and so on
  std::function<std::string(std::size_t relay)> contact_of = [](std::size_t relay) {
    return std::to_string(relay);
  };
  std::function<bool(const Dial&)> answers = [](const Dial& /*dial*/) { return true; };
  // Sees each packet as it leaves, and may change it. False loses it.
  std::function<bool(Packet&)> tamper = [](Packet& /*packet*/) { return true; };

 private:
  struct EncoderNode;
  struct RelayNode;
  struct ViewerNode;

  void record(const Event& event) override;
  void post(Packet packet, ByteView head, ByteView body);
  void deliver(const Packet& packet);
  Instant poll_due();

  Instant now_{1000s};
  std::multimap<Instant, std::function<void()>> agenda_;
  std::map<ConnectionId, std::size_t> routes_;  // to a relay, by the name that it knows
  std::vector<Stamped> events_;
  std::set<std::pair<FrameId, std::uint64_t>> pictures_;  // with their checksums
  std::vector<std::unique_ptr<EncoderNode>> encoders_;
  std::vector<std::unique_ptr<RelayNode>> relays_;
  std::vector<std::unique_ptr<ViewerNode>> viewers_;
};

// A screen on which each capture changes `change_bytes`, and whose shared key is ten times that.
ScreenModel steady_screen(std::uint32_t change_bytes);

}  // namespace holdfast
