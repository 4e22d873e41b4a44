#pragma once

#include <optional>

#include "core/wire/message.h"

// What the presenter's page, an ingest host and an encoder tell each other. See core/wire/README.md.
namespace holdfast::inline transport {

// A packet of Opus, or a part of an AV1 picture.
struct PagePiece {
  static constexpr std::uint8_t kType = 'P';
  static constexpr std::size_t kMostOfAPicture = 4096;

  bool is_sound = false;
  bool is_key = false;
  bool is_paused = false;    // every packet of sound says whether the lecture is
  std::uint32_t number = 0;  // of its picture or its packet, from 1
  std::uint16_t index = 0;
  std::uint16_t count = 0;
  std::uint32_t stamp_ms = 0;
  ByteView bytes;

  static void fields(auto& io, auto& self) {
    io.flags(self.is_sound, self.is_key, self.is_paused);
    io.fixed(self.number);
    io.fixed(self.index);
    io.fixed(self.count);
    io.fixed(self.stamp_ms);
    io.rest(self.bytes);
  }

  static std::optional<PagePiece> read(ByteView message) {
    std::optional<PagePiece> found;
    wire::dispatch<PagePiece>(message, [&](const PagePiece& piece) {
      if (piece.index < piece.count && piece.count <= (piece.is_sound ? 1 : kMostOfAPicture) &&
          !piece.bytes.empty())
        found = piece;
    });
    return found;
  }
};

// From an encoder, by way of each host.
struct PageReceipt {
  static constexpr std::uint8_t kType = 'E';
  std::uint32_t encoder = 0;  // drawn for each call
  std::uint32_t picture = 0;  // the newest that it can decode, or 0

  static void fields(auto& io, auto& self) {
    io.fixed(self.encoder);
    io.fixed(self.picture);
  }
};

// From a host.
struct PageAck {
  static constexpr std::uint8_t kType = 'A';
  std::uint32_t pieces = 0;  // that this connection has brought

  static void fields(auto& io, auto& self) { io.fixed(self.pieces); }
};

// From a host, which then hangs up.
struct PageRefusal {
  static constexpr std::uint8_t kType = 'R';
  std::uint8_t cause = 0;

  static void fields(auto& io, auto& self) { io.fixed(self.cause); }
};

}  // namespace holdfast::inline transport
