#pragma once

#include <deque>
#include <functional>
#include <set>

#include "core/captions/caption_exchange.h"
#include "core/fleet/parent_link.h"
#include "core/tape/caption_sieve.h"
#include "core/tape/continuity.h"

namespace holdfast::inline core {

// A frame, a packet of sound or a caption that is on the record.
struct Taken {
  enum class Kind : std::uint8_t { kFrame, kSound, kCaption };

  Kind kind{};
  Take take{};
  std::uint32_t epoch = 0;  // the low half
  SourceTime captured{};
  Instant captured_at;  // as well as it is known. Nothing is decided by it.
  Bytes body;           // a sealed frame, a packet of Opus, or a caption's text
  std::uint64_t caption_id = 0;
};

// Takes one lecture's frames, sound and captions from several of its relays at once, and gives each once that
// its leader has put on the record. It takes every leader's, since students on both sides of a split saw
// theirs. It does no I/O.
class Tap {
 public:
  using Sink = std::function<void(Taken taken)>;
  // Control restarts in this time.
  static constexpr Duration kSealAwaited = 1min;

  // `seed` must differ at each start.
  Tap(std::string stream, std::uint32_t recorder, std::uint64_t seed, ServerPort& port, Sink sink);

  // The fleet ports of those that may carry the lecture, the likeliest first.
  void set_relays(std::vector<Address> relays) { relays_ = std::move(relays); }
  void vouch(Vouched vouched);
  void on_message(Instant now, const Address& from, ByteView datagram);
  // Returns when to call it again if no message comes first.
  Instant poll(Instant now);
  // While what it gives waits in memory, it has its relays keep that too.
  void set_unwritten(bool is_unwritten) { is_unwritten_ = is_unwritten; }
  // Some of what it gave was lost, so it gets a new picture to go on from.
  void mend();
  // For some seconds it also calls at each other relay, which may have what its own lack.
  void call_round(Instant now);

  // The relays that feed it.
  [[nodiscard]] std::size_t feeders() const;
  // Relays have fed it with no break for long enough to give it all that they have.
  [[nodiscard]] bool has_caught_up(Instant now) const;
  // What it was sent reaches back to the stream's beginning, or to something that is off the record.
  [[nodiscard]] bool has_seen_the_start(Instant now) const { return now >= start_seen_at_; }
  // It is being sent what it has missed.
  [[nodiscard]] bool is_catching_up(Instant now) const;
  // Recording is off, and a late sender may yet bring something from before then.
  [[nodiscard]] bool is_draining() const { return newest_.marks.span.is_draining; }
  // Frames come, and none that it may keep.
  [[nodiscard]] bool is_held_back(Instant now) const;
  // What has no seal has been waiting so long for someone to vouch for it.
  [[nodiscard]] bool lacks_seals(Instant now, Duration for_longer_than = 3s) const;
  // Of the source: since when it has been live, or else never, and when it last was.
  [[nodiscard]] Instant live_since() const { return live_since_; }
  [[nodiscard]] Instant live_until() const { return live_until_; }
  // The epoch that was live last, and what its clock shows, if that is known.
  [[nodiscard]] std::optional<std::pair<std::uint32_t, SourceTime>> source_now(Instant now) const;

 private:
  struct Feed {
    Feed(Instant now, const Address& relay, const wire::Attach& attach, ServerPort& port)
        : upward(port, unrecorded), link(now, {relay}, attach, upward) {}

    NullRecorder unrecorded;
    Upward upward;
    ParentLink link;
    // What was settled when it was dialed. Any later frame is wanted, however late it comes.
    Epoch epoch{};
    FrameId settled{};
    std::uint32_t sound_epoch = 0;
    SoundTrack sound;
    bool is_call = false;          // of a round
    Instant heard_since = kNever;  // in the newest run
    Instant old_frame_at = kLongAgo;
  };

  struct Round {
    Instant until = kLongAgo;
    Epoch epoch{};
    FrameId settled{};
    std::set<Address> called;
  };

  // A frame or a packet of sound, which waits for a beacon to tell its epoch's time, or for want of a seal.
  struct Waiting {
    Instant came_at;
    Taken taken;
    std::optional<Frame> frame;
  };

  // The last few thousand.
  class Seen {
   public:
    [[nodiscard]] bool has(std::uint64_t mark) const { return marks_.contains(mark); }
    bool add(std::uint64_t mark);

   private:
    std::set<std::uint64_t> marks_;
    std::deque<std::uint64_t> order_;
  };

  Feed& dial(Instant now, const Address& relay);
  void keep_feeds(Instant now);
  void keep_calls(Instant now);
  [[nodiscard]] std::size_t calls() const;
  void on_beacon(Instant now, Feed& feed, const wire::Beacon& beacon);
  void on_piece(Instant now, Feed& feed, const wire::Piece& piece);
  void on_sound(Instant now, Feed& feed, const wire::Sound& sound);
  void on_captions(Instant now, const Address& from, ByteView message);
  void give(Instant now, Waiting each);
  void look_for_the_start(Instant now, const Waiting& each, bool is_kept);
  void give_waiting(Instant now);
  void give_captions(Instant now);
  void send_receipt(Instant now, Feed& feed);

  wire::Attach attach_;
  ServerPort& port_;
  Sink sink_;
  std::vector<Address> relays_;
  std::map<Address, Instant> failed_at_;
  std::map<Address, Feed> feeds_;
  Round round_;
  bool is_unwritten_ = false;
  Run run_;  // the newest that it has heard of
  Instant old_entry_at_ = kLongAgo;
  Assembler assembler_;
  Seen frames_;
  Seen sounds_;
  std::map<Epoch, Continuity> lines_;
  Epoch epoch_{};                                // that was live last
  std::map<std::uint32_t, SourceClock> clocks_;  // of each epoch
  Vouched vouched_;
  Instant heard_at_ = kLongAgo;
  Instant heard_since_ = kLongAgo;
  Instant live_since_ = kNever;
  Instant live_until_ = kLongAgo;
  Instant oldest_captured_at_ = kNever;  // of a frame on the spine
  Instant start_seen_at_ = kNever;
  FrameHeader newest_;  // on the spine of the epoch that was live last
  Instant newest_came_at_ = kLongAgo;
  std::vector<Waiting> waiting_;
  std::deque<Waiting> unsealed_;
  CaptionExchange captions_;
  CaptionSieve sieve_;
  Instant next_sifting_at_ = kLongAgo;
};

}  // namespace holdfast::inline core
