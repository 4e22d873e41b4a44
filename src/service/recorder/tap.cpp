#include "service/recorder/tap.h"

#include <utility>

#include "core/fleet/timing.h"

namespace holdfast::inline service {
namespace {

constexpr std::size_t kFeeds = 3;
constexpr std::size_t kCallsAtOnce = 16;
constexpr Duration kCall = 1s;
// A relay has kept anything older for a recorder that was away.
constexpr Duration kOld = FrameCache::kInnerKept;
constexpr std::size_t kMarksKept = 4096;
constexpr Duration kBreak = 500ms;
constexpr Duration kCatchingUp = 2s;
constexpr Duration kBeaconAwaited = 1s;
// A relay sends its cache before its backlog.
constexpr Duration kReferenceAwaited = 30s;

std::uint64_t mark_of(const wire::FrameTag& tag) {
  constexpr std::uint64_t kSpread = 0x9e3779b97f4a7c15;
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
    return give_dated(now);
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
  inform(now, times_);
  // It may have been away when the presenter left.
  if (status.live_until != SourceTime{})
    live_until_ = std::max(live_until_, times_.clock().at(now - (status.source_now - status.live_until)));
  if (beacon.place.starved) return;
  const bool is_live = status.source == SourceState::kLive;
  live_since_ = is_live ? std::min(live_since_, now) : kNever;
  if (is_live) live_until_ = times_.clock().at(now);
}

void Tap::on_piece(Instant now, Feed& feed, const wire::Piece& piece) {
  feed.link.discard(now, piece);
  if (frames_.has(mark_of(piece.frame))) return;
  std::optional<Frame> frame = assembler_.add(piece);
  if (!frame) return;
  frames_.add(mark_of(piece.frame));
  if (feed.link.beacon() && frame->header().captured < feed.link.beacon()->stream_status.source_now - kOld)
    feed.old_frame_at = now;
  undated_.push_back({now,
                      {.kind = EntryKind::kFrame,
                       .epoch = piece.frame.epoch,
                       .captured = frame->header().captured,
                       .body = Bytes(frame->sealed().begin(), frame->sealed().end())},
                      std::move(frame)});
}

void Tap::set_times(const Timekeeper& times) {
  // What it gave before it heard of a pause is blanked.
  if (times.pauses() != times_.pauses()) mend();
  times_ = times;
}

void Tap::inform(Instant now, Timekeeper& times) const {
  const std::uint32_t epoch = wire::epoch_tag(epoch_);
  if (clocks_.contains(epoch)) times.follow_source(now, epoch, clocks_.at(epoch).at(now));
}

ArchiveWallTime Tap::resumption(ArchiveWallTime date) const {
  ArchiveWallTime resumed;
  for (const auto& [revision, pause] : times_.pauses()) {
    if (pause.until <= date) resumed = std::max(resumed, pause.until);
  }
  return resumed;
}

void Tap::give_dated(Instant now) {
  for (Undated& each : std::exchange(undated_, {})) {
    ArchiveEntry& entry = each.entry;
    const auto clock = clocks_.find(entry.epoch);
    Instant captured_at = each.came_at;
    if (clock != clocks_.end()) {
      captured_at = std::min(captured_at, now - (clock->second.at(now) - entry.captured));
    } else if (now < each.came_at + kBeaconAwaited) {
      undated_.push_back(std::move(each));
      continue;
    } else if (!times_.pauses().empty()) {
      continue;
    }
    if (captured_at < now - kOld) old_entry_at_ = now;
    entry.received = times_.clock().at(captured_at);
    const DateSpan made = entry.made();
    if (each.frame && entry.received >= newest_date_)
      std::tie(newest_date_, newest_made_) = std::tie(entry.received, made);
    if (!each.frame) {
      if (times_.is_on_the_record(made)) sink_(std::move(entry));
    } else if (const FrameHeader& header = each.frame->header(); admits(header, made)) {
      lines_[header.epoch].add(now, *each.frame);
      sink_(std::move(entry));
    } else {
      lines_[header.epoch].pass_over(header);
      if (times_.is_on_the_record(made)) doubted_.push_back({std::move(each), made});
    }
  }
}

void Tap::give_doubted(Instant now) {
  for (auto& [each, made] : std::exchange(doubted_, {})) {
    const FrameHeader& header = each.frame.value().header();
    if (admits(header, made)) {
      lines_[header.epoch].add(now, *each.frame);
      sink_(std::move(each.entry));
    } else if (now < each.came_at + kReferenceAwaited) {
      doubted_.push_back({std::move(each), made});
    }
  }
}

// A frame that is coded as a change of a picture from a pause would give that picture away.
bool Tap::admits(const FrameHeader& header, const DateSpan& made) {
  const auto picture = [&](FrameId id) {
    return mark_of({.epoch = wire::epoch_tag(header.epoch), .id = id});
  };
  if (!times_.is_on_the_record(made)) {
    private_pictures_.add(picture(header.id));
    return false;
  }
  public_pictures_.add(picture(header.id));
  if (!is_key(header.kind) && private_pictures_.has(picture(header.reference))) return false;
  const ArchiveWallTime resumed = resumption(made.from);
  if (resumed == ArchiveWallTime{}) return true;
  std::uint32_t& first = resumed_at_.try_emplace({header.epoch, resumed}, UINT32_MAX).first->second;
  first = std::min(first, capture_of(header.id));
  // A reference that has yet to come is judged by its place.
  return is_key(header.kind) || public_pictures_.has(picture(header.reference)) ||
         capture_of(header.reference) >= first;
}

void Tap::on_sound(Instant now, Feed& feed, const wire::Sound& sound) {
  if (std::exchange(feed.sound_epoch, sound.epoch) != sound.epoch) feed.sound = {};
  if (feed.sound.add(now, sound, {}).has_hole) feed.link.request_receipt(now);
  for (const wire::Sound::Packet& packet : sound.packets) {
    ArchiveEntry entry{
        .kind = EntryKind::kSound, .epoch = sound.epoch, .captured = packet.captured, .body = packet.opus};
    if (sounds_.add(entry.identity())) undated_.push_back({now, std::move(entry)});
  }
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
  const std::uint32_t epoch = wire::epoch_tag(epoch_);
  if (!clocks_.contains(epoch)) return;
  std::vector<std::uint32_t> numbers;
  if (times_.bearings().lead) numbers.swap(undated_captions_);
  while (captions_given_ < captions_.transcript().size()) numbers.push_back(captions_given_++);
  for (const std::uint32_t number : numbers) {
    const wire::CaptionLine line = captions_.transcript().line(now, number);
    const SourceTime source_now = clocks_.at(epoch).at(now);
    // A line that has waited in a socket is older than it says.
    const Duration age = std::max(line.age, line.epoch == epoch ? source_now - line.posted : 0us);
    const std::optional<ArchiveWallTime> date = times_.date_of_caption(now - age);
    if (!date) undated_captions_.push_back(number);
    if (!date || !times_.is_on_the_record(*date)) continue;
    sink_({.kind = EntryKind::kCaption,
           .epoch = epoch,
           .captured = line.epoch == epoch ? line.posted : std::max(source_now - age, 0us),
           .received = *date,
           .body = caption_body(line.id, line.text)});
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
  const bool is_paused = newest_made_ && !times_.is_on_the_record(*newest_made_);
  feed.link.poll(now, {.checkpoint = !is_paused && line.wants_checkpoint(now)}, progress);
}

Instant Tap::poll(Instant now) {
  std::erase_if(feeds_, [&](const auto& each) {
    if (now < each.second.link.lease_end()) return false;
    failed_at_[each.first] = now;
    return true;
  });
  keep_feeds(now);
  keep_calls(now);
  give_dated(now);
  give_doubted(now);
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

bool Tap::awaits_late_input() const {
  return newest_made_ && std::ranges::any_of(times_.pauses(), [&](const auto& each) {
           return each.second.until == Pause::kOpen && newest_made_->from < each.second.from;
         });
}

std::size_t Tap::feeders() const {
  return static_cast<std::size_t>(
      std::ranges::count_if(feeds_, [](const auto& each) { return each.second.link.is_granted(); }));
}

}  // namespace holdfast::inline service
