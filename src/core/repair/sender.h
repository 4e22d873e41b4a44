#pragma once

#include <array>
#include <cmath>
#include <optional>
#include <utility>
#include <vector>

#include "core/base/token_bucket.h"
#include "core/repair/allowance.h"
#include "core/repair/clearance.h"
#include "core/repair/full_queue.h"
#include "core/repair/late_packets.h"
#include "core/repair/rate_controller.h"
#include "core/repair/room.h"
#include "core/repair/transfer.h"

namespace holdfast::inline core {

// Where a Sender's pieces go.
class PieceSink {
 public:
  virtual ~PieceSink() = default;
  // Comes before the pieces that it counts.
  virtual void on_burst(const CutFrame& frame, std::size_t bytes, bool is_repair) = 0;
  virtual void send(ByteView head, ByteView body) = 0;
};

struct LinkProfile {
  RateLimits rate;
  Duration round_trip;              // a guess
  Duration feedback_delay;          // the longest that the receiver sits on news
  bool answers_leaves = true;       // or else it tells of them with the next frame
  bool reliable = false;            // the carrier resends by itself
  std::uint64_t sequence_base = 0;  // added to each sequence number as it is sent, and not to the arrivals
  double first_rate = rate.usual;   // less if the link is known to be slow just now
  std::size_t first_window = SIZE_MAX;  // the bytes that may go out before the first answer
  // For a receiver whose word is not trusted: the bytes a second that it may draw beyond what new frames
  // earn.
  std::optional<double> extra_rate;
  bool floor_may_fill_link = false;  // so that no cut of the rate would drain its queue
  // The pieces that the receiver takes at once. With zero it takes none that is padded, and gets no batches.
  std::size_t longest_batch = 0;
};

// The sending end of a link: paces the pieces of the frames it is given, and makes up for those lost.
class Sender {
 public:
  struct Outcomes {
    std::size_t arrived_bytes = 0;
    std::size_t lost_bytes = 0;
  };

  explicit Sender(const LinkProfile& profile);
  // For the same receiver on another link.
  Sender(const LinkProfile& profile, const Sender& former) : Sender(profile) {
    allowance_ = former.allowance_;
  }

  // With `earlier`, it leaves out the pieces that that transfer of the frame had delivered.
  void start(const Clearance& clearance, const Transfer* earlier = nullptr);
  [[nodiscard]] const Transfer* find(const wire::FrameTag& tag) const;

  template <typename Predicate>
  void cancel_if(Predicate is_unwanted) {
    std::erase_if(transfers_, is_unwanted);
  }

  // A join key goes no faster than this, whatever the link could carry.
  void limit_key_rate(Instant now, double bytes_per_second);
  // Probes take no more than this. Many thin streams may share a link, and all be unanswered at once.
  void set_stream_rate(double bytes_per_second) { stream_rate_ = bytes_per_second; }
  void set_need(Instant now, double bytes_per_second);
  // As RateController::hold().
  void hold_rate(Instant now, double bytes_per_second);
  // How long its last burst waited for the server's own link, which the receiver cannot tell.
  void set_own_queue(Duration queue) { own_queue_ = queue; }
  // Another sender may be using the same link for the same frames.
  void share_link(Instant now, bool is_shared);
  // The receiver has seconds in hand, so the spine, on which all else waits, goes before older inner frames.
  void set_shifted(bool is_shifted) { is_shifted_ = is_shifted; }
  // Many others may share the link, so it spends little on one that does not answer.
  void set_in_crowd(bool is_in_crowd) { is_in_crowd_ = is_in_crowd; }
  [[nodiscard]] bool owes_only_key() const;
  // The part of its join key that is not known to have arrived, or else all.
  [[nodiscard]] double key_left() const;
  // What has been learnt since the last call.
  Outcomes take_outcomes() { return std::exchange(outcomes_, {}); }

  // Starts to load what an answer or a burst will need.
  void prefetch() const;
  // The same for its path, and for whether and when it sends.
  void prefetch_link() const;
  void on_arrivals(Instant now, SourceTime fleet_time, const wire::Arrivals& arrivals);
  // Numbers a message that is not a piece, so that it too shows whether the link works.
  std::uint64_t number_message(Instant now);
  // Sends one burst, if one is due.
  void send(Instant now, PieceSink& sink);
  [[nodiscard]] Instant deadline() const;
  // A burst may be long and hold several frames, so whatever can wait for the next one should.
  [[nodiscard]] bool sends_batches() const { return profile_.longest_batch > 0 && room_.is_shown(); }
  // Mostly it keeps its pace however a server's rounds fall, by sending more in a late one.
  [[nodiscard]] bool is_slowed_by(Duration round) const;

  [[nodiscard]] Duration outward_queue() const { return rate_.queue(); }
  // Both ways together.
  [[nodiscard]] Duration queue() const { return rate_.queue() + rate_.backward_queue(); }
  [[nodiscard]] const FullQueue& full_queue() const { return full_queue_; }
  // From an earlier sender to the same receiver.
  void inherit(const FullQueue& full_queue) { full_queue_ = full_queue; }
  [[nodiscard]] const Path& path() const { return path_; }
  [[nodiscard]] double bytes_per_second() const { return rate_.bytes_per_second(); }
  // How long the pieces still owed will take to leave, join keys aside.
  [[nodiscard]] Duration backlog() const;
  [[nodiscard]] wire::Echo echo() const { return echo_; }
  [[nodiscard]] Instant last_sent_at() const { return last_sent_at_; }
  // A viewer is sent something by then: what has waited for a batch, or else a notice.
  [[nodiscard]] Instant pause_ends_at() const;
  // When the newest packet known to have arrived was sent. An answer that waited in a queue does not renew
  // it.
  [[nodiscard]] Instant reached_at() const { return reached_at_; }
  // Its carrier is a young TCP connection, whose window a key would fill, with the frames behind it.
  [[nodiscard]] bool is_starting_slowly(Instant now) const;
  // No piece goes out while this holds.
  [[nodiscard]] bool is_unanswered(Instant at) const;

 private:
  enum class Fate : std::uint8_t { kInFlight, kArrived, kLost };
  struct Sent {
    Instant at;
    std::uint32_t transfer;  // zero if it is not a piece
    PiecePlace place;
    std::uint16_t bytes : 14;
    Fate fate : 2;
  };
  struct Burst {
    struct Part {
      std::size_t transfer = 0;  // its place in transfers_
      std::size_t pieces = 0;
    };
    std::array<Part, 4> parts{};
    std::size_t count = 0;
    std::size_t bytes = 0;
  };

  std::uint64_t log(Instant now, std::uint32_t transfer, std::size_t bytes, PiecePlace place);
  void forget(std::size_t oldest);
  void repace(Instant now);
  void settle(Sent& sent, Fate fate);
  void mark_arrived(const wire::Arrivals& arrivals);
  void learn(Instant now, SourceTime fleet_time, const wire::Arrivals& arrivals);
  void send_burst(Instant now, PieceSink& sink);
  void emit(Instant now, Transfer& transfer, std::size_t pieces, std::size_t padding, PieceSink& sink);
  [[nodiscard]] Path path_for_parity() const;
  [[nodiscard]] double pace() const;
  [[nodiscard]] std::size_t longest_burst() const {
    return std::clamp(profile_.longest_batch, kShortBurst, kLongBurst);
  }
  [[nodiscard]] double missed_bytes(Instant now) const;
  [[nodiscard]] Burst next_burst(double missed_bytes = 0) const;
  [[nodiscard]] bool awaits_answer(const Transfer& transfer) const;
  [[nodiscard]] Instant burst_due() const;
  [[nodiscard]] Instant probe_due() const;
  [[nodiscard]] Duration probe_spacing() const;
  [[nodiscard]] Transfer* choose_probe();
  [[nodiscard]] bool is_in_outage() const;
  [[nodiscard]] std::uint64_t next_sequence() const { return first_logged_ + log_.size(); }

  LinkProfile profile_;
  Path path_;
  Room room_;
  Instant reached_at_ = kLongAgo;
  Instant last_sent_at_ = kLongAgo;
  RateController rate_;
  FullQueue full_queue_;
  LatePackets late_;
  Duration own_queue_{};
  TokenBucket pacer_;
  double stream_rate_ = HUGE_VAL;
  double key_rate_;
  TokenBucket key_pacer_;
  Instant late_from_ = kNever;  // when the pacers are full again, if the last burst left pieces owed
  bool is_link_shared_ = false;
  bool is_shifted_ = false;
  bool is_in_crowd_ = false;
  Allowance allowance_;
  std::vector<Transfer> transfers_;  // the most urgent first
  std::uint32_t transfers_started_ = 0;
  std::vector<Sent> log_;  // most answers empty it, so it stays in a few lines of the cache
  std::uint64_t first_logged_ = 1;
  std::uint64_t newest_arrived_ = 0;
  std::size_t bytes_in_flight_ = 0;
  Instant burst_sent_at_ = kLongAgo;
  std::size_t burst_packets_ = 0;
  std::size_t burst_arrived_bytes_ = 0;
  Outcomes outcomes_;
  wire::Echo echo_{};
  Instant first_sent_at_ = kNever;
  Instant last_piece_at_ = kLongAgo;
  Instant last_progress_at_ = kLongAgo;
  Instant unanswered_since_ = kNever;  // when the oldest piece that may still matter left
};

}  // namespace holdfast::inline core
