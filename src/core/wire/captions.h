#pragma once

#include "core/wire/link_messages.h"

// Viewers use two messages for captions. Servers add to both, and send them with session id 0.
namespace holdfast::inline core::wire {

// One line then fits the 256 bytes that a relay may send upward.
inline constexpr std::size_t kMaxCaptionBytes = 180;

struct CaptionLine {
  std::uint64_t id = 0;
  std::uint64_t after = 0;  // the line that it follows, or zero
  std::uint32_t epoch = 0;  // the low half
  SourceTime posted{};      // on that epoch's clock
  Duration age{};           // as the message is sent; it needs no clock, so it outlasts an epoch
  std::string text;

  static void fields(auto& io, auto& self) {
    io.fixed(self.id);
    io.fixed(self.after);
    io.fixed(self.epoch);
    io.duration(self.posted);
    io.duration(self.age);
    io.text(self.text, kMaxCaptionBytes);
  }
};

// A stretch of the sender's log, whose lines are numbered from 0 in the order in which it got them.
struct Captions {
  static constexpr std::uint8_t kType = 9;
  static constexpr std::size_t kMaxLines = 32;
  std::uint64_t log = 0;     // drawn at each start
  std::uint32_t oldest = 0;  // earlier lines have expired
  std::uint32_t first = 0;   // the number of lines[0]
  std::uint32_t end = 0;     // the number that its next line will get
  std::vector<CaptionLine> lines;

  static void fields(auto& io, auto& self) {
    io.fixed(self.log);
    io.number(self.oldest);
    io.number(self.first);
    io.number(self.end);
    io.list(self.lines, kMaxLines, [&](auto& line) { CaptionLine::fields(io, line); });
  }
};

// The receiver has all lines of that log before `next`, and wants the rest.
struct CaptionRequest {
  static constexpr std::uint8_t kType = 10;
  std::uint64_t log = 0;
  std::uint32_t next = 0;

  static void fields(auto& io, auto& self) {
    io.fixed(self.log);
    io.number(self.next);
  }
};

struct FleetCaptions {
  static constexpr std::uint8_t kType = Captions::kType;
  static constexpr std::size_t kAddedBytes = 9;
  Captions captions;
  std::uint64_t proof = 0;  // the receiver's challenge, if the sender knows it
  bool are_posts = false;   // no encoder need have taken them yet

  static void fields(auto& io, auto& self) {
    Captions::fields(io, self.captions);
    io.fixed(self.proof);
    io.flags(self.are_posts);
  }
};

struct FleetCaptionRequest {
  static constexpr std::uint8_t kType = CaptionRequest::kType;
  CaptionRequest request;
  std::uint64_t challenge = 0;  // drawn at each start

  static void fields(auto& io, auto& self) {
    CaptionRequest::fields(io, self.request);
    io.fixed(self.challenge);
  }
};

}  // namespace holdfast::inline core::wire
