#include "core/tape/tap.h"

#include <utility>

#include "core/base/age_mark.h"
#include "core/fleet/timing.h"
#include "core/wire/sound.h"

namespace holdfast::inline core {
namespace {

constexpr std::size_t kFeeds = 3;
constexpr std::size_t kCallsAtOnce = 16;
constexpr Duration kCall = 1s;
// A relay has kept anything older for a recorder that was away.
constexpr Duration kOld = FrameCache::kInnerKept;
constexpr std::size_t kMarksKept = 4096;
constexpr std::uint64_t kSpread = 0x9e3779b97f4a7c15;
constexpr Duration kBreak = 500ms;
constexpr Duration kCatchingUp = 2s;
constexpr Duration kBeaconAwaited = 1s;
// Its relays may have joined a moment after the first.
constexpr std::uint32_t kOpeningFrames = 90;
constexpr Duration kSiftingPeriod = 200ms;

std::uint64_t mark_of(const wire::FrameTag& tag) {
  return raw(tag.id) + (((std::uint64_t{tag.epoch} << 8) + raw(tag.kind)) * kSpread);
}

}  // namespace

bool Tap::Seen::add(std::uint64_t mark) {
  if (!marks_.insert(mark).second) return false;
  order_.push_back(mark);
  for (; order_.size() > kMarksKept; order_.pop_front()) marks_.erase(order_.front());
  return true;
}

// A relay whose link is short serves its children in the order of their ids, so a recorder comes last.
Tap::Tap(std::string stream, std::uint32_t recorder, std::uint64_t seed, ServerPort& port, Sink sink)
    : attach_{.nonce = seed,
              .stream = std::move(stream),
              .relay = RelayId{raw(kRoot) - recorder},
              .role = wire::ChildRole::kRecorder},
      port_(port),
      sink_(std::move(sink)),
      captions_(seed, port) {}

void Tap::on_message(Instant now, const Address& from, ByteView datagram) {
  const std::optional<Envelope> envelope = Envelope::open(datagram);
  if (!envelope) return;
  const ByteView message = envelope->message;
  if (envelope->session == SessionId{}) on_captions(now, from, message);
  for (auto& each : feeds_) {
    Feed& feed = each.second;
    if (feed.link.on_answer(now, from, *envelope)) return;
    if (!feed.link.owns(*envelope)) continue;
    wire::dispatch<wire::Beacon>(message, [&](const wire::Beacon& beacon) { on_beacon(now, feed, beacon); });
    wire::dispatch<wire::Piece>(message, [&](const wire::Piece& piece) { on_piece(now, feed, piece); });
    wire::dispatch<wire::Sound>(message, [&](const wire::Sound& sound) { on_sound(now, feed, sound); });
    bool is_over = false;
    wire::dispatch<wire::Dismissal>(message,
                                    [&](wire::Dismissal dismissal) { is_over = !dismissal.handover; });
    if (is_over) feeds_.erase(Address(each.first));
    return give_waiting(now);
  }
}

void Tap::on_beacon(Instant now, Feed& feed, const wire::Beacon& beacon) {
  const wire::StreamStatus& status = beacon.stream_status;
  if (!feed.link.on_beacon(now, beacon) || status.run.epoch == Epoch{}) return;
  if (std::exchange(heard_at_, now) < now - kBreak) heard_since_ = now;
  if (!beacon.place.starved || epoch_ == Epoch{}) epoch_ = status.run.epoch;
  if (status.run.epoch == epoch_ && (run_.epoch != epoch_ || status.run.term > run_.term)) {
    // The former leader's last frames may have reached only one relay, which no other asks for them now.
    if (std::exchange(run_, status.run).epoch == epoch_) call_round(now);
  }
  if (status.run == run_) feed.heard_since = std::min(feed.heard_since, now);
  if (status.source_now != SourceTime{})
    clocks_[wire::epoch_tag(status.run.epoch)].observe(now, status.source_now);
  // It may have been away when the presenter left.
  if (status.live_until != SourceTime{})
    live_until_ = std::max(live_until_, now - (status.source_now - status.live_until));
  if (beacon.place.starved) return;
  const bool is_live = status.source == SourceState::kLive;
  live_since_ = is_live ? std::min(live_since_, now) : kNever;
  if (is_live) live_until_ = now;
}

void Tap::on_piece(Instant now, Feed& feed, const wire::Piece& piece) {
  feed.link.discard(now, piece);
  if (frames_.has(mark_of(piece.frame))) return;
  std::optional<Frame> frame = assembler_.add(piece);
  if (!frame) return;
  frames_.add(mark_of(piece.frame));
  const FrameHeader header = frame->header();
  if (feed.link.beacon() && header.captured < feed.link.beacon()->stream_status.source_now - kOld)
    feed.old_frame_at = now;
  if (header.on_spine() && header.epoch == epoch_ &&
      (newest_.epoch != epoch_ || header.captured > newest_.captured))
    std::tie(newest_, newest_came_at_) = std::tie(header, now);
  sieve_.learn(header);
  waiting_.push_back({now,
                      {.kind = Taken::Kind::kFrame,
                       .take = header.marks.take,
                       .epoch = piece.frame.epoch,
                       .captured = header.captured,
                       .body = Bytes(frame->sealed().begin(), frame->sealed().end())},
                      std::move(frame)});
}

void Tap::on_sound(Instant now, Feed& feed, const wire::Sound& sound) {
  if (std::exchange(feed.sound_epoch, sound.epoch) != sound.epoch) feed.sound = {};
  if (feed.sound.add(now, sound, {}).has_hole) feed.link.request_receipt(now);
  for (const wire::Sound::Packet& packet : sound.packets) {
    const std::uint64_t place = (std::uint64_t{sound.epoch} << 32) + sound_number(packet.captured);
    if (!sounds_.add(sound_checksum(packet.opus) + (place * kSpread))) continue;
    waiting_.push_back({now,
                        {.kind = Taken::Kind::kSound,
                         .take = take_of_sound(packet.opus),
                         .epoch = sound.epoch,
                         .captured = packet.captured,
                         .body = packet.opus}});
  }
}

void Tap::vouch(Vouched vouched) {
  if (std::exchange(vouched_, vouched).from == vouched.from) return;
  for (auto& [epoch, line] : lines_) line.forget_what_was_public();
}

void Tap::give(Instant now, Waiting each) {
  const bool is_unsealed = each.taken.take == Take::kUnsealed;
  bool is_kept = each.taken.take >= Take::kLowest;
  if (is_unsealed) {
    const Age age = each.frame ? age_of_picture(each.frame->payload()) : age_of_sound(each.taken.body);
    is_kept = std::max(each.taken.captured_at - age.most, kLongAgo) >= vouched_.from &&
              each.came_at <= vouched_.until;
  }
  if (each.frame) {
    Continuity& line = lines_[each.frame->header().epoch];
    if (is_unsealed && vouched_.from != kLongAgo) is_kept = line.admits(each.frame->header(), is_kept);
    is_kept ? line.add(now, *each.frame) : line.pass_over(each.frame->header());
    look_for_the_start(now, each, is_kept);
  }
  if (is_kept) sink_(std::move(each.taken));
}

void Tap::look_for_the_start(Instant now, const Waiting& each, bool is_kept) {
  const FrameHeader& header = each.frame.value().header();
  if (!header.on_spine() || is_copy(header.kind) || now >= start_seen_at_) return;
  if (header.serial < kOpeningFrames) {
    start_seen_at_ = kLongAgo;
  } else if (each.taken.captured_at < oldest_captured_at_) {
    oldest_captured_at_ = each.taken.captured_at;
    start_seen_at_ = is_kept ? kNever : now + kCatchingUp;  // older ones may yet come
  }
}

void Tap::give_waiting(Instant now) {
  for (Waiting& each : std::exchange(waiting_, {})) {
    Taken& taken = each.taken;
    const auto clock = clocks_.find(taken.epoch);
    if (clock == clocks_.end() && now < each.came_at + kBeaconAwaited) {
      waiting_.push_back(std::move(each));
      continue;
    }
    taken.captured_at = each.came_at;
    if (clock != clocks_.end())
      taken.captured_at = std::min(each.came_at, now - (clock->second.at(now) - taken.captured));
    if (taken.captured_at < now - kOld) old_entry_at_ = now;
    taken.take == Take::kUnsealed ? unsealed_.push_back(std::move(each)) : give(now, std::move(each));
  }
  for (; !unsealed_.empty() && unsealed_.front().came_at <= std::max(vouched_.until, now - kSealAwaited);
       unsealed_.pop_front())
    give(now, std::move(unsealed_.front()));
}

void Tap::on_captions(Instant now, const Address& from, ByteView message) {
  wire::dispatch<wire::FleetCaptions>(message, [&](const wire::FleetCaptions& captions) {
    if (const auto request = captions_.follow(now, captions)) send_message(port_, from, {}, *request);
  });
  wire::dispatch<wire::TranscriptSummary, wire::TranscriptPage>(message, [&](const auto& part) {
    if (const auto request = captions_.transcript().on_message(now, part))
      send_message(port_, from, {}, *request);
  });
}

void Tap::give_captions(Instant now) {
  const auto source = source_now(now);
  if (!source || now < next_sifting_at_) return;
  next_sifting_at_ = now + kSiftingPeriod;
  const auto [epoch, time] = *source;
  for (const auto& [line, take, posted] : sieve_.sift(now, captions_.transcript(), epoch, time, vouched_)) {
    sink_({.kind = Taken::Kind::kCaption,
           .take = take,
           .epoch = epoch,
           .captured = std::max(posted, 0us),
           .captured_at = now - std::max(time - posted, 0us),
           .body = Bytes(line.text.begin(), line.text.end()),
           .caption_id = line.id});
  }
}

Tap::Feed& Tap::dial(Instant now, const Address& relay) {
  ++attach_.nonce;
  Feed& feed = feeds_.try_emplace(relay, now, relay, attach_, port_).first->second;
  feed.epoch = epoch_;
  if (!is_catching_up(now)) feed.settled = lines_[epoch_].settled();
  if (now < round_.until)
    feed.settled = round_.epoch == epoch_ ? std::min(feed.settled, round_.settled) : FrameId{};
  return feed;
}

void Tap::keep_feeds(Instant now) {
  if (feeds_.size() - calls() >= std::min(kFeeds, relays_.size())) return;
  std::erase_if(failed_at_, [&](const auto& each) { return std::ranges::count(relays_, each.first) == 0; });
  std::vector<Address> relays = relays_;
  std::ranges::stable_sort(relays, {}, [&](const Address& relay) {
    return failed_at_.contains(relay) ? failed_at_.at(relay) : kLongAgo;
  });
  for (const Address& relay : relays) {
    if (feeds_.size() - calls() == kFeeds) return;
    (feeds_.contains(relay) ? feeds_.at(relay) : dial(now, relay)).is_call = false;
  }
}

void Tap::call_round(Instant now) {
  if (now >= round_.until) round_ = {.epoch = epoch_, .settled = lines_[epoch_].settled()};
  round_.until = now + FrameCache::kInnerKept;
  round_.called.clear();
  for (auto& [relay, feed] : feeds_) feed.heard_since = kNever;
}

void Tap::keep_calls(Instant now) {
  for (auto each = feeds_.begin(); each != feeds_.end();) {
    Feed& feed = each->second;
    if (feed.is_call && std::max(feed.heard_since, feed.old_frame_at) < now - kCall) {
      feed.link.close(now);
      round_.called.insert(each->first);
      each = feeds_.erase(each);
    } else {
      ++each;
    }
  }
  if (now >= round_.until) return;
  for (const Address& relay : relays_) {
    if (!feeds_.contains(relay) && !round_.called.contains(relay) && calls() < kCallsAtOnce)
      dial(now, relay).is_call = true;
  }
}

std::size_t Tap::calls() const {
  return static_cast<std::size_t>(
      std::ranges::count_if(feeds_, [](const auto& each) { return each.second.is_call; }));
}

void Tap::send_receipt(Instant now, Feed& feed) {
  const wire::StreamStatus status =
      feed.link.beacon() ? feed.link.beacon()->stream_status : wire::StreamStatus{.run = {feed.epoch}};
  const Continuity& line = lines_[status.run.epoch];
  wire::Progress progress{
      .run = {status.run.epoch},
      .newest_key = term_of(line.newest_key()) <= status.run.term ? line.newest_key() : FrameId{},
      .newest_spine = status.run.epoch == feed.epoch ? feed.settled : FrameId{},
      .underfed = is_unwritten_};
  if (status.source_now != SourceTime{}) {
    // Whatever the relay still has, and not only what could be played.
    const SourceTime from =
        std::max(status.source_now - (wire::SoundHeld::kSpan - 1) * kAudioPacketTime, 1us);
    progress.sound = {from, feed.sound.describe(from).bits};
  }
  feed.link.poll(now, {.checkpoint = !is_held_back(now) && line.wants_checkpoint(now)}, progress);
}

Instant Tap::poll(Instant now) {
  std::erase_if(feeds_, [&](const auto& each) {
    if (now < each.second.link.lease_end()) return false;
    failed_at_[each.first] = now;
    return true;
  });
  keep_feeds(now);
  keep_calls(now);
  give_waiting(now);
  give_captions(now);
  Instant due = kNever;
  for (auto& [relay, feed] : feeds_) {
    if (now >= feed.link.deadline()) send_receipt(now, feed);
    due = std::min({due, feed.link.deadline(), feed.link.lease_end()});
  }
  return due;
}

void Tap::mend() {
  for (auto& [epoch, line] : lines_) line.doubt();
}

bool Tap::has_caught_up(Instant now) const {
  return heard_at_ >= now - kBreak && heard_since_ <= now - kCatchingUp;
}

bool Tap::is_catching_up(Instant now) const {
  return old_entry_at_ > now - kCall;
}

bool Tap::is_held_back(Instant now) const {
  return (newest_.marks.take == Take::kOffTheRecord && newest_came_at_ > now - kCatchingUp) ||
         lacks_seals(now);
}

bool Tap::lacks_seals(Instant now, Duration for_longer_than) const {
  return newest_.marks.take == Take::kUnsealed && newest_came_at_ > now - kCatchingUp && !unsealed_.empty() &&
         unsealed_.front().came_at < now - for_longer_than;
}

std::optional<std::pair<std::uint32_t, SourceTime>> Tap::source_now(Instant now) const {
  const auto clock = clocks_.find(wire::epoch_tag(epoch_));
  if (clock == clocks_.end()) return std::nullopt;
  return std::pair(clock->first, clock->second.at(now));
}

std::size_t Tap::feeders() const {
  return static_cast<std::size_t>(
      std::ranges::count_if(feeds_, [](const auto& each) { return each.second.link.is_granted(); }));
}

}  // namespace holdfast::inline core
