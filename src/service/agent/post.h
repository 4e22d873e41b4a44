#pragma once

#include "service/agent/encoder_process.h"
#include "service/server/fleet_socket.h"
#include "service/server/log.h"
#include "service/settings/pool_settings.h"
#include "transport/net/udp_socket.h"

namespace holdfast::inline service {

// One generation of one slot of a lecture on this host, from when it is planned until its encoder has ended.
class Post {
 public:
  static constexpr Duration kRound = 100ms;
  // An input may take some seconds to open.
  static constexpr Duration kHungAfter = 20s;

  // What the posts of an agent share.
  struct Host {
    const AgentSettings& settings;
    EventLoop& loop;
    std::filesystem::path program;
    SocketFolder sockets;
    const ControlLink& control;
    Instant failed_at = kLongAgo;  // when an encoder last failed to start
    // It answers `holdfast doctor` at the first port, while no encoder needs that.
    std::optional<FleetSocket> idle_port;
    // Of every open lecture, since any may come here: its take or its pause, and since when that is known.
    std::map<LectureId, std::pair<Take, Instant>> takes;
  };

  static std::string name_of(const OpenLecture& lecture, std::uint32_t slot);

  Post(Host& host, std::string name) : host_(host), name_(std::move(name)) {}
  ~Post() { close_doorbell(); }
  Post(const Post&) = delete;
  Post& operator=(const Post&) = delete;

  // Takes the encoder over that an earlier agent left running, if it did.
  void adopt();
  // Call one of these two each round, by whether the bulletin has this post.
  void keep(Instant now, CampusTime time, const Bulletin& bulletin, LectureId lecture, std::uint32_t slot);
  // True once nothing is left of it.
  bool wind_up(const Bulletin& bulletin);
  void stop();

  // Nothing if it is not known whose encoder this is.
  [[nodiscard]] std::optional<EncoderReport> report() const;

 private:
  [[nodiscard]] bool is_due(sys_seconds wall, const BookedLecture& booking, const Address& address);
  void start(Instant now);
  void note_failure(Instant now);
  void kill_if_hung();
  void close_doorbell();
  void log(LogLevel level, std::string_view event) const;

  Host& host_;
  std::string name_;
  std::optional<EncoderReport> planned_;
  // It holds the source's port until the encoder does. A presenter's call rings it.
  std::optional<UdpSocket> doorbell_;
  bool is_wanted_ = false;
  bool has_hour_come_ = false;
  std::unique_ptr<EncoderProcess> process_;
  Instant started_at_ = kLongAgo;
  Instant next_start_at_ = kLongAgo;
  std::uint32_t failures_ = 0;  // in a row
  std::string fault_;
  std::uint32_t pause_turns_ = 0;  // of its encoders so far, since control may be down
  Duration needless_for_{};
};

}  // namespace holdfast::inline service
