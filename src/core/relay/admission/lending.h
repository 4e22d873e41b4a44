#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "core/wire/frame.h"

namespace holdfast::inline core {

// A host's link on paper. It carries each dense lecture's frames to all the seats that the lecture holds, at
// the guaranteed rate or, while other dense lectures have nothing to send, at their rates too. An encoder
// that hears that a frame is carried has its room back. Seats that a newcomer could take count as busy, so no
// join slows anybody down. Only the host's first thread uses it.
class Lending {
 public:
  // What one lecture holds of the link, in bytes a second.
  struct Stake {
    std::int64_t held = 0;
    std::int64_t lendable = 0;  // what of that is idle while it has no frame to send
  };

  // A lecture's part in it.
  class Line {
   public:
    explicit Line(Lending& link) : link_(link) {}
    Line(const Line&) = delete;
    Line& operator=(const Line&) = delete;
    ~Line();

    void post(Instant now, Stake stake);
    // It takes that long at the guaranteed rate.
    void on_frame(Instant now, const FrameHeader& header, Duration takes);
    // The newest frame that is sure to be carried within `ahead`, with all before it.
    FrameId carried(Instant now, Duration ahead = {});

   private:
    friend class Lending;

    struct Waiting {
      FrameId id{};
      double done = 0;
    };

    void leave_busy();

    Lending& link_;
    Stake stake_;
    std::optional<std::multimap<double, Line*>::iterator> busy_;
    std::map<std::uint64_t, Waiting> waiting_;  // by serial
    std::uint64_t next_serial_ = 0;
    Epoch epoch_{};
    Term term_{};
    FrameId carried_{};
  };

  [[nodiscard]] bool has_dense_lecture() const { return total_.lendable > 0; }
  // What the whole host can carry.
  void set_room(std::int64_t bytes_per_second) { room_ = bytes_per_second; }
  // Keys come before loans.
  void hold_back_until(Instant until) { held_back_until_ = std::max(held_back_until_, until); }

 private:
  void advance(Instant now);
  [[nodiscard]] double speed() const;

  // What a busy lecture would have been served by now, in seconds of its guaranteed rate. A frame is `done`
  // when this reaches its figure.
  double served_ = 0;
  Instant at_ = kLongAgo;
  Instant held_back_until_ = kLongAgo;
  std::int64_t room_ = 0;
  Stake total_;
  std::int64_t busy_lendable_ = 0;
  std::multimap<double, Line*> busy_;  // by when their last frame is done
};

}  // namespace holdfast::inline core
