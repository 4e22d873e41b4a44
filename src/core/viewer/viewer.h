#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/base/source_clock.h"
#include "core/viewer/viewer_host.h"

namespace holdfast::inline core {

struct ViewerConfig {
  ViewerId id{};
  SeatPass pass;  // of the page before it reloaded, whose relay is then the first contact
  std::uint64_t seed = 0;
  std::string stream = "lecture";
  std::vector<std::string> contacts;  // from the join endpoint: the home relay, then a few others
  Duration decode_time{};             // each decode is ordered up to this long before its picture is due
  bool has_webtransport = true;
  bool has_websocket = true;
  bool takes_long_batches = true;  // of datagrams, as Chromium does
  bool is_home_busy = false;       // the join endpoint says that handshakes wait there
  // The wait after a refusal is drawn from this span. If it is zero, the relay's advice is taken.
  Duration retry_min{};
  Duration retry_max{};
};

enum class ViewerState : std::uint8_t {
  kJoining,
  kNotStarted,
  kLive,
  kReconnecting,  // also any freeze of over a second that has no better name
  kSourceDisconnected,
  kRefused,  // and waiting to ask again
  kTooSlow,
  kEnded,
  kOutdated,  // the relay speaks another protocol version
  kStranded,  // it has long had no live picture, and no other relay has room
};

struct ViewerStatus {
  ViewerState state{};
  RefusalReason refusal{};
  Duration retry_in{};
  bool seated = false;
  bool member = false;
  bool has_spare = false;           // a second relay is ready to send it frames
  bool starved = false;             // its relay says that nothing reaches it from the encoder
  bool paused = false;              // its relay says that the presenter has paused the lecture
  std::optional<bool> is_recorded;  // if its relay says
  RelayId relay{};
  std::string contact;        // of that relay
  ConnectionId connection{};  // to it
  Carrier carrier{};
  Duration round_trip{};
  Duration delay{};
  Duration shift{};  // by which it watches late, on a link that cannot be live
  double loss = 0;
  std::uint64_t frames_verified = 0;
  std::uint64_t frames_displayed = 0;
  std::uint64_t checksum_failures = 0;
  std::uint64_t received_bytes = 0;
  std::uint32_t keys = 0;
  std::uint32_t freezes = 0;  // gaps over 250 ms
  Duration longest_gap{};
};

// A viewer with no I/O, which starts to join at its first poll(). Give it any number of inputs, then poll().
class Viewer {
 public:
  Viewer(Instant now, const ViewerConfig& config, ViewerHost& host, Recorder& recorder);
  ~Viewer();

  void on_opened(Instant now, ConnectionId connection);
  void on_message(Instant now, ConnectionId connection, ByteView message);
  void on_closed(Instant now, ConnectionId connection);
  // The decoder was reclaimed or failed: every picture is gone.
  void on_decoder_lost(Instant now);
  // Does all that is due, and returns when to call it again if no input comes first.
  Instant poll(Instant now);
  // After poll(). Until then it only shows and plays what it has, unless input comes or that fails.
  [[nodiscard]] Instant quiet_until() const;

  // Starts to load its state, for a driver of thousands. Each depth reads what the one before has loaded.
  void prefetch(int depth) const;

  // A hidden viewer goes on confirming and decoding what later frames need, and displays nothing.
  void set_visible(bool visible);
  // It keeps its seat, gives up its picture and is sent no frame. The picture comes back by a key.
  void set_sound_only(bool sound_only);
  // More relays to try, from a fresh call of the join endpoint.
  void add_contacts(const std::vector<std::string>& contacts);
  // A relay has just answered the page, so the viewer's own network works, though no dial may have.
  void on_network_proven();
  // Gives up its seat and closes everything. If it may return, the seat is held for a few seconds.
  void leave(Instant now, bool may_return = false);

  [[nodiscard]] ViewerStatus status(Instant now) const;
  [[nodiscard]] SeatPass pass() const;
  // When the sound of that moment plays. It is `now` if the viewer follows no epoch with that low half.
  [[nodiscard]] Instant heard_at(Instant now, std::uint32_t epoch, SourceTime captured) const;

 private:
  class Core;
  std::unique_ptr<Core> core_;
};

}  // namespace holdfast::inline core
