#pragma once

#include <optional>

#include "core/fleet/server_port.h"
#include "core/wire/server_messages.h"

namespace holdfast::inline core {

// A datagram between servers: the session that it belongs to, then a message.
struct Envelope {
  SessionId session{};
  ByteView message;

  static std::optional<Envelope> open(ByteView datagram) {
    Envelope envelope;
    wire::Reader reader(datagram);
    reader.fixed(envelope.session);
    reader.rest(envelope.message);
    return reader.ok() ? std::optional(envelope) : std::nullopt;
  }
};

inline void send_in_session(ServerPort& port, const Address& to, SessionId session, ByteView head,
                            ByteView body = {}) {
  wire::Writer writer;
  writer.fixed(session);
  writer.rest(head);
  port.send_to_server(to, writer.view(), body);
}

void send_message(ServerPort& port, const Address& to, SessionId session, const auto& message) {
  send_in_session(port, to, session, wire::write(message).view());
}

}  // namespace holdfast::inline core
