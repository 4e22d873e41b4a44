#pragma once

#include "core/wire/captions.h"

// Servers and viewers use the same three messages to complete their transcripts.
namespace holdfast::inline core::wire {

// The sender's transcript, whose lines are numbered from 0 in the order in which it got them.
struct TranscriptSummary {
  static constexpr std::uint8_t kType = 70;
  std::uint64_t log = 0;  // drawn at each start
  std::uint32_t count = 0;
  std::uint64_t digest = 0;  // the sum of the lines' ids

  static void fields(auto& io, auto& self) {
    io.fixed(self.log);
    io.number(self.count);
    io.fixed(self.digest);
  }
};

struct TranscriptRequest {
  static constexpr std::uint8_t kType = 71;
  std::uint64_t log = 0;
  std::uint32_t next = 0;
  std::uint64_t reader = 0;  // the asker's own log

  static void fields(auto& io, auto& self) {
    io.fixed(self.log);
    io.number(self.next);
    io.fixed(self.reader);
  }
};

struct TranscriptPage {
  static constexpr std::uint8_t kType = 72;
  std::uint64_t link = 0;  // the request's `log` XOR its `reader`, so that no recording of one is believed
  std::uint32_t first = 0;
  bool is_last = false;            // of this answer
  std::vector<CaptionLine> lines;  // with no `epoch` or `posted`

  static void line_fields(auto& io, auto& line) {
    io.fixed(line.id);
    io.fixed(line.after);
    io.duration(line.age);
    io.text(line.text, kMaxCaptionBytes);
  }

  static void fields(auto& io, auto& self) {
    io.fixed(self.link);
    io.number(self.first);
    io.flags(self.is_last);
    io.list(self.lines, Captions::kMaxLines, [&](auto& line) { line_fields(io, line); });
  }
};

// Those lines have been cut from the recording. A recorder tells the relays, and each tells the encoders.
struct CaptionStrike {
  static constexpr std::uint8_t kType = 111;
  static constexpr std::size_t kMaxLines = 128;
  std::vector<std::uint64_t> lines;

  static void fields(auto& io, auto& self) {
    io.list(self.lines, kMaxLines, [&](auto& id) { io.fixed(id); });
  }
};

}  // namespace holdfast::inline core::wire
