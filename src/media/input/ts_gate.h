#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <utility>

#include "core/base/bytes.h"
#include "core/base/time.h"

namespace holdfast::inline media {

// Several frames at any usual rate, and too short for a student to mind.
inline constexpr Duration kStillTime = 150ms;

// Passes an input's bytes on unchanged, and stops at two places in MPEG-TS where FFmpeg must be told that the
// input has ended.
class TsGate {
 public:
  enum class Stop : std::uint8_t {
    kNone,
    // FFmpeg keeps a picture until the second after it begins, and the sender has no more for now.
    kStill,
    // FFmpeg would go on with the old programs' streams and codecs.
    kNewTables,
  };

  // `waited` is how long they took to come. There may be none.
  void put(ByteView bytes, Duration waited);
  // Returns how many bytes it gave, which is 0 if it needs more or has stopped.
  std::size_t take(std::span<std::uint8_t> into);

  [[nodiscard]] Stop stop() const { return stop_; }
  void go_on();
  // Goes on from kStill with null packets, for a demuxer that needs more bytes before it will open.
  void pad();
  // The input has proved to be something else, so it need not be looked at.
  void open_wide() { is_wide_open_ = true; }

 private:
  // A PES packet: a picture, or a bunch of sound.
  struct Pes {
    bool is_video = false;
    int bytes_left = 0;  // negative if it states no length, as a picture need not
    bool is_whole = false;
  };

  void scan();
  [[nodiscard]] bool is_still() const;
  // False if the packet brings new tables, and must wait for a new demuxer.
  bool inspect(ByteView packet);
  bool remember_table(int pid, ByteView payload);
  void follow_pes(int pid, bool starts, bool is_stuffed, ByteView payload);

  Bytes bytes_;
  std::size_t scanned_ = 0;
  int packets_in_step_ = 0;
  bool is_ts_ = false;
  bool is_wide_open_ = false;
  Stop stop_ = Stop::kNone;

  std::map<std::pair<int, int>, Bytes> tables_;  // by PID and program
  std::map<int, Pes> open_;                      // by PID
  bool holds_picture_ = false;
  Duration waited_since_video_{};
  int others_since_video_ = 0;
};

}  // namespace holdfast::inline media
