#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <utility>

#include "core/base/bytes.h"
#include "core/base/time.h"
#include "media/input/trial_picture.h"
#include "transport/ts/ts_packet.h"

namespace holdfast::inline media {

// Several frames at any usual rate, and too short for a student to mind.
inline constexpr Duration kStillTime = 150ms;

// Passes an input's bytes on unchanged, and stops at the places in MPEG-TS where FFmpeg must be told that the
// input has ended.
class TsGate {
 public:
  enum class Stop : std::uint8_t {
    kNone,
    // FFmpeg keeps a picture until the second after it begins, and the sender has no more for now.
    kStill,
    // FFmpeg would go on with the old programs' streams and codecs.
    kNewTables,
    // What FFmpeg still holds is from a sender who has gone.
    kNewSender,
  };

  // A UDP port `takes_any_sender`, with no word of one's leaving or the next one's coming.
  explicit TsGate(bool takes_any_sender = false) : takes_any_sender_(takes_any_sender) {}

  // `waited` is how long they took to come. There may be none.
  void put(ByteView bytes, Duration waited);
  // Returns how many bytes it gave, which is 0 if it needs more or has stopped.
  std::size_t take(std::span<std::uint8_t> into);

  [[nodiscard]] Stop stop() const { return stop_; }
  // Whether a PID's count has skipped since the last call.
  bool take_loss() { return std::exchange(has_lost_, false); }
  // If its sender marks keys.
  [[nodiscard]] bool has_key_since_loss() const { return has_key_since_loss_; }
  // Whether the last picture, or the last bunch of sound, lacks its end.
  bool is_within_a_frame();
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
    TrialPicture picture;
  };

  void scan();
  bool is_still();
  // Whether to stop before this packet.
  Stop inspect(const TsPacket& packet);
  [[nodiscard]] bool is_out_of_turn(const TsPacket& packet) const;
  // False if the table is new, and must wait for a new demuxer.
  bool remember_table(int pid, const TsTable& table);
  void follow_pes(const TsPacket& packet);

  bool takes_any_sender_;
  Bytes bytes_;
  std::size_t scanned_ = 0;
  int packets_in_step_ = 0;
  bool is_ts_ = false;
  bool is_wide_open_ = false;
  Stop stop_ = Stop::kNone;

  std::map<std::pair<int, int>, Bytes> tables_;  // by PID and program
  // These three are by PID.
  std::map<int, Pes> open_;
  std::map<int, int> stream_types_;
  std::map<int, int> counters_;
  bool has_lost_ = false;
  bool has_key_since_loss_ = false;
  Duration silence_{};
  bool has_paused_ = false;  // since the last picture
  bool holds_picture_ = false;
  Duration waited_since_video_{};
  int others_since_video_ = 0;
};

}  // namespace holdfast::inline media
