#pragma once

#include <deque>
#include <functional>
#include <set>

#include "core/captions/caption_exchange.h"
#include "core/fleet/parent_link.h"
#include "media/archive/entry.h"
#include "service/recorder/continuity.h"
#include "service/recorder/timekeeper.h"

namespace holdfast::inline service {

// Takes one lecture's frames, sound and captions from several of its relays at once, and gives each once. It
// takes every leader's, since students on both sides of a split saw theirs. Like the cores it does no I/O.
class Tap {
 public:
  using Sink = std::function<void(ArchiveEntry entry)>;

  // `seed` must differ at each start.
  Tap(std::string stream, std::uint32_t recorder, std::uint64_t seed, ServerPort& port, Sink sink);

  // The fleet ports of those that may carry the lecture, the likeliest first.
  void set_relays(std::vector<Address> relays) { relays_ = std::move(relays); }
  // It dates each entry by its capture on that clock, and gives none that may have been made in a pause.
  void set_times(const Timekeeper& times);
  // Tells it what the source's clock says, if that is known.
  void inform(Instant now, Timekeeper& times) const;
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
  // It is being sent what it has missed.
  [[nodiscard]] bool is_catching_up(Instant now) const;
  // Recording is off, and a late input may yet bring something from before then.
  [[nodiscard]] bool awaits_late_input() const;
  // Of the source: since when it has been live, or else never, and the date at which it last was.
  [[nodiscard]] Instant live_since() const { return live_since_; }
  [[nodiscard]] ArchiveWallTime live_until() const { return live_until_; }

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

  // A frame or a packet of sound, which waits for a beacon to tell its epoch's time.
  struct Undated {
    Instant came_at;
    ArchiveEntry entry;
    std::optional<Frame> frame;
  };

  // A frame that is on the record, and waits to see whether its reference is.
  struct Doubted {
    Undated frame;
    DateSpan made;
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
  // The end of the last pause that had ended by that date.
  [[nodiscard]] ArchiveWallTime resumption(ArchiveWallTime date) const;
  void give_dated(Instant now);
  void give_doubted(Instant now);
  bool admits(const FrameHeader& header, const DateSpan& made);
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
  Seen private_pictures_;
  Seen public_pictures_;
  std::map<Epoch, Continuity> lines_;
  Epoch epoch_{};                                // that was live last
  std::map<std::uint32_t, SourceClock> clocks_;  // of each epoch
  Timekeeper times_;
  Instant heard_at_ = kLongAgo;
  Instant heard_since_ = kLongAgo;
  Instant live_since_ = kNever;
  ArchiveWallTime live_until_;
  // Of the frame that was captured last.
  ArchiveWallTime newest_date_;
  std::optional<DateSpan> newest_made_;
  std::vector<Undated> undated_;
  std::vector<Doubted> doubted_;
  // By epoch and a pause's end, the first capture that it has seen from after that.
  std::map<std::pair<Epoch, ArchiveWallTime>, std::uint32_t> resumed_at_;
  CaptionExchange captions_;
  std::uint32_t captions_given_ = 0;
  std::vector<std::uint32_t> undated_captions_;  // by their numbers in the transcript
};

}  // namespace holdfast::inline service
