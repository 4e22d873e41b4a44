#pragma once

#include <optional>

#include "core/fleet/server_port.h"
#include "core/wire/serial.h"

// Many lectures share a host's socket, so each datagram begins with the id of its lecture. No core sees that
// id, and none is ever given a datagram of another lecture.
namespace holdfast::inline core {

struct LectureDatagram {
  LectureId lecture{};  // none if it is for the host itself, and `rest` is then a message with no session
  ByteView rest;        // as a core sent it

  static std::optional<LectureDatagram> open(ByteView datagram) {
    LectureDatagram opened;
    wire::Reader reader(datagram);
    reader.fixed(opened.lecture);
    reader.rest(opened.rest);
    return reader.ok() ? std::optional(opened) : std::nullopt;
  }
};

class LecturePort final : public ServerPort {
 public:
  LecturePort(ServerPort& port, LectureId lecture) : port_(port), lecture_(lecture) {}

  void send_to_server(const Address& to, ByteView head, ByteView body) override {
    std::array<std::uint8_t, sizeof(LectureId) + sizeof(SessionId) + kMaxMessageBytes>
        both;  // NOLINT(*-init)
    invariant(head.size() <= both.size() - sizeof lecture_, "a message fits a datagram");
    std::memcpy(both.data(), &lecture_, sizeof lecture_);
    std::ranges::copy(head, both.begin() + sizeof lecture_);
    port_.send_to_server(to, ByteView(both).first(sizeof lecture_ + head.size()), body);
  }

 private:
  ServerPort& port_;
  LectureId lecture_;
};

}  // namespace holdfast::inline core
