#pragma once

#include <map>
#include <vector>

#include "core/base/event.h"
#include "core/base/token_bucket.h"
#include "core/fleet/envelope.h"

namespace holdfast::inline core {

// Tells destinations apart in the records.
std::uint32_t peer_label(const Address& address);

// Everything that a server sends to a parent or an encoder passes here, but for frames that an encoder asked
// for. No second has more than the promised 60 messages to any one server, or 130 in all: one that would not
// fit is dropped, as the network might drop it.
//
// That is a last resort. Most messages wait for a pace, which leaves room for those that have their own.
class Upward {
 public:
  static constexpr std::size_t kMaxBytes = 256;  // of a message, with its ids

  Upward(ServerPort& port, Recorder& recorder) : port_(port), recorder_(recorder) {}

  // An urgent message may run the pace into debt, which the others then pay off.
  static constexpr double kUsual = 1;
  static constexpr double kUrgent = -1;

  [[nodiscard]] Instant ready_at(const Address& to, double balance = kUsual) const;

  template <typename Message>
  void send(Instant now, const Address& to, SessionId session, const Message& message) {
    send_written(now, to, session, wire::write(message).view());
  }
  void send_written(Instant now, const Address& to, SessionId session, ByteView message);
  void send_at_own_pace(Instant now, const Address& to, SessionId session, ByteView message);
  // A report may take the last of the room. If it fits, the caller records and sends it.
  [[nodiscard]] bool admit_report(Instant now, const Address& to);

 private:
  // When the last messages were sent, as many as a second may have.
  class Window {
   public:
    explicit Window(std::size_t limit) : limit_(limit) {}

    // From then on one more fits, and leaves room for `spare` others.
    [[nodiscard]] Instant open_at(std::size_t spare) const;
    [[nodiscard]] bool is_empty(Instant now) const { return now >= open_at(limit_ - 1); }
    void add(Instant now);

   private:
    std::size_t limit_;
    std::vector<Instant> sent_;  // the newest is first
  };

  struct Budget {
    TokenBucket pace{33, 3};
    Window window{60};
  };

  bool admit(Instant now, const Address& to, std::size_t spare);

  ServerPort& port_;
  Recorder& recorder_;
  std::map<Address, Budget> each_;
  Budget all_{{90, 6}, Window{130}};
};

}  // namespace holdfast::inline core
