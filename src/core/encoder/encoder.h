#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/base/event.h"
#include "core/base/load.h"
#include "core/base/rate.h"
#include "core/base/take.h"
#include "core/base/terms.h"
#include "core/fleet/server_port.h"
#include "core/source/source.h"
#include "core/wire/votes.h"

namespace holdfast::inline core {

class VoteNote;

struct EncoderConfig {
  std::uint64_t seed = 0;  // must differ at each start: the epoch and the sessions are drawn from it
  std::string stream = "lecture";
  double max_mbps = kDefaultMaxMbps;  // captures are skipped to stay under it
  // Of a dense lecture. It is ignored unless the source can keep to it.
  double guaranteed_mbps = 0;
  std::uint32_t index = 0;       // 0 or 1. Of two that start together, 0 leads.
  std::uint32_t generation = 0;  // of its slot. The fleet refuses a lower one once this has taken the slot.
  std::optional<Address> replaces;  // the host of the generation before, which may still be running
  Address namesake;                 // where its own name led when it started, which is mostly to itself
  std::vector<Address> witnesses;   // a few relays, which it asks whether another host has its slot
  bool is_replaceable = false;  // hosts may be replaced while they are cut off, so only voters allow a key
  std::optional<Address> peer;  // the other encoder
  std::vector<RelayId> voters;  // sorted, and at most wire::kMaxVoters
  Duration playout = kDefaultPlayout;  // the delay from capture to display that the operator asks for
  bool has_only_test_picture = false;  // the operator gave it no input
  bool peer_may_have_lecture = false;  // as the status of its last process said
  VoteNote* vote_note = nullptr;
  // Tells a lecture's inputs apart, so that no place in one is taken for a place in the next. Zero if
  // unknown.
  std::uint32_t input_mark = 0;
};

constexpr bool may_be_one_input(std::uint32_t mark, std::uint32_t other) {
  return mark == other || mark == 0 || other == 0;
}

enum class Withholding : std::uint8_t {
  kNone,
  kFrames,  // and sound. It still leads or stands by as its source deserves.
  kSource,  // which then counts as not started
};

struct ChildStatus {
  RelayId relay{};
  std::string site;
  std::string contact;
  Load load;
  bool counted = false;  // its holdings take part in the intersection
  Duration round_trip{};
  double loss = 0;
};

struct EncoderStatus {
  bool leads = true;
  bool ready = false;         // as a standby, it has the newest picture, and lacks neither of these
  bool lacks_relays = false;  // as a standby, it hears too few to be elected
  bool lacks_voters = false;  // as a standby, it hears too few to make keys without the other encoder
  bool keys_blocked =
      false;  // it leads, and hears neither the other encoder nor most voters, so joiners are refused
  bool voters_differ = false;  // the other encoder names other voters
  bool peer_declared_dead = false;
  bool speaks_for_fleet = false;       // it leads, and the other encoder can be serving nobody from a source
  bool peer_may_have_lecture = false;  // the other encoder had a source when it was last heard
  bool has_begun = false;              // the lecture has had a source and is not over; its server knows that
  std::optional<Address> successor;    // that host has its slot, so it serves nobody
  bool is_twin = false;                // and has the same generation, which is a mistake
  bool awaits_slot = false;            // it is getting ready to replace a host that still runs
  Term term{};
  Epoch epoch{};
  SourceState source{};
  Rate rate;
  Duration common_age{};
  std::uint64_t frames = 0;
  std::uint64_t skipped_captures = 0;
  std::uint64_t anchors = 0;
  std::uint64_t keys = 0;
  RecordingMark recording;           // its server fills in these two
  bool is_source_in_doubt = false;   // it may be of this lecture or of the next, so nobody is shown it
  bool is_call_in_doubt = false;     // the same, between lectures
  bool has_other_recording = false;  // than the leader, so it has no source
  std::uint64_t wrong_pictures = 0;  // that the source's own check kept from being sent
  std::uint64_t hurried_frames = 0;  // that gave up sharpness or size for want of cores
  std::uint64_t frame_bytes = 0;
  std::uint64_t reports = 0;
  Load fleet;
  std::vector<ChildStatus> children;
};

// An encoder, with no I/O. While it leads, it makes the frames and is the root of the fleet.
// Give it any number of inputs, then call poll().
class Encoder {
 public:
  Encoder(Instant now, const EncoderConfig& config, Source& source, ServerPort& port, Recorder& recorder);
  ~Encoder();

  void on_server_message(Instant now, const Address& from, ByteView message);
  // After their names have been resolved again.
  void set_peer(const Address& named);
  void set_replaced(const Address& host);
  void set_namesake(const Address& host);
  void set_witnesses(std::vector<Address> relays);
  // From each plan, in place of the config's.
  void set_voters(const wire::VoterRound& planned);
  // From then on it seals all that it sends. It passes the word on to the other encoder.
  void set_record_switch(Instant now, const RecordSwitch& told);
  // Where the fleet has the other encoder, which after a move need not be what its name means here.
  [[nodiscard]] std::optional<Address> peer() const;
  // On the operator's word, it makes keys with no votes until it hears the other encoder again. False if it
  // has heard that one lately.
  bool declare_peer_dead(Instant now);
  void withhold(Withholding withholding);
  // Forgets all of the lecture but its counts. False while the source is still at work on a frame: then give
  // it nothing else, and call this again.
  bool begin_anew(Instant now, std::uint64_t seed);
  // Does all that is due, and returns when to call it again if no input comes first.
  Instant poll(Instant now);

  [[nodiscard]] EncoderStatus status(Instant now) const;
  // Where the relays are that have a session with it, counted or spare.
  [[nodiscard]] std::vector<Address> children() const;

 private:
  class Core;
  std::unique_ptr<Core> core_;
};

}  // namespace holdfast::inline core
