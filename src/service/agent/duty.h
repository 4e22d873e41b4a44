#pragma once

#include "control/bulletin/bulletin.h"
#include "service/settings/server_settings.h"
#include "transport/net/descriptor.h"

// What an agent and one of its encoders say to each other. The encoder's standard input is a Unix socket that
// listens, so the agent's successor can call it too. That may be of the next release.
namespace holdfast::inline service {

using CampusTime = std::chrono::sys_time<Duration>;

// All that the encoder needs. It reads no config file, and has no secret on its command line.
struct Duty {
  ServerSettings server;
  std::string site;
  std::uint32_t threads = 0;
  std::optional<std::uint32_t> playout_ms;
  std::uint32_t slot = 0;
  Bulletin bulletin;  // with only its lecture, and that one's relays
  // The campus's time when this machine's monotonic clock began. An agent of release 0.7.0 does not say.
  std::optional<CampusTime> campus_origin;
  Duration on_the_record_for{};  // at least, if it is
  bool is_time_told = false;     // by control, or else `campus_origin` is a guess

  [[nodiscard]] const OpenLecture& lecture() const { return bulletin.lectures.begin()->second; }
  [[nodiscard]] RecordSwitch record_switch() const {
    return {lecture().plan.revision,
            lecture().booking.record ? lecture().current_take() : Take::kOffTheRecord, on_the_record_for};
  }
};

// The part of `bulletin` that an encoder of `lecture` is told.
Bulletin excerpt_for(const OpenLecture& lecture, const Bulletin& bulletin);

std::string write_duty(const Duty& duty);
// Throws std::invalid_argument with the cause.
Duty read_duty(std::string_view json);

// The encoder's loop sends this several times a second, for as long as it turns.
struct Pulse {
  static constexpr std::uint8_t kType = 'U';
  EncoderReport report;
  std::uint64_t revision = 0;  // of its plan
  bool serves = false;         // it has relays, and has not been replaced
  bool stops_for_new_settings = false;

  static void fields(auto& io, auto& self) {
    auto& report = self.report;
    io.fixed(report.lecture);
    io.number(report.slot, 1U);
    io.number(report.generation);
    io.number(report.port);
    io.number(self.revision);
    io.flags(report.holds_slot, report.is_ready, report.leads, report.has_source, self.serves);
    io.tagged(1, self.stops_for_new_settings);
    io.tagged(130, report.pause_turns);
  }
};

// Why the encoder cannot start, or go on.
struct LastWords {
  static constexpr std::uint8_t kType = 'L';
  static constexpr std::size_t kMaxBytes = 200;
  static constexpr std::string_view kHasNewSettings = "its input or a secret has changed";
  std::string cause;

  static void fields(auto& io, auto& self) { io.text(self.cause, kMaxBytes); }
};

inline ByteView bytes_of(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

// One connection of that socket, which keeps messages whole.
class DutyLine {
 public:
  explicit DutyLine(int descriptor) : socket_(descriptor) {}

  [[nodiscard]] int descriptor() const { return socket_.get(); }
  // It never waits. False if the message was not sent.
  bool send(ByteView message) const;
  // It waits for a message. Empty once the other side has gone.
  [[nodiscard]] std::string receive() const;

 private:
  Descriptor socket_;
};

}  // namespace holdfast::inline service
