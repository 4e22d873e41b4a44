#include "encoder/encoder.h"

#include <utility>

#include "encoder/key_limiter.h"
#include "encoder/reference_planner.h"
#include "fleet/children.h"
#include "fleet/recent_audience.h"
#include "fleet/timing.h"

namespace holdfast {
namespace {

// Even past the bit rate cap a frame is made this often, since a longer wait would be a freeze.
constexpr Duration kLongestSkip = 400ms;
// Everyone waits for a shared key, so it is begun in time to be ready when it may go out.
constexpr Duration kSharedKeyLead = 400ms;
constexpr Duration kStaleKey = 3s;
// The share of the stream's bytes that requested anchors may add.
constexpr double kAnchorShare = 0.03;

}  // namespace

class Encoder::Core {
 public:
  Core(Instant now, const EncoderConfig& config, Source& source, ServerPort& port, Recorder& recorder)
      : source_(source),
        recorder_(recorder),
        began_at_(now - 1s),  // a source may offer a capture from just before
        max_bytes_per_second_(config.max_mbps * 1e6 / 8),
        cache_(Epoch{Random(config.seed).next() | 1U}),
        directory_(Random(config.seed).fork(1)),
        children_(kRoot, config.stream, Random(config.seed).fork(2), cache_, directory_, port, recorder),
        planner_(tree_shape(source.format().fps, {}, {})),
        limiter_(now),
        byte_budget_(max_bytes_per_second_, max_bytes_per_second_) {}

  void on_server_message(Instant now, const Address& from, ByteView message) {
    const std::optional<Envelope> envelope = Envelope::open(message);
    if (envelope && children_.on_message(now, from, *envelope)) {
      ++counts_.reports;
      holdings_changed_ = true;
    }
  }

  Instant poll(Instant now) {
    limiter_.on_clock_read(now);
    while (now >= holding_until_) {
      const std::optional<Encoded> encoded = source_.take_encoded(now);
      if (!encoded) break;
      publish(now, *encoded);
    }
    while (std::optional<AudioPacket> packet = source_.take_audio()) publish(std::move(*packet));
    if (std::exchange(holdings_changed_, false)) declare_common(now);
    if (!encoding_) take_captures(now);
    if (now >= limiter_.opens_at() && children_.requests(now, {}).key) start_join_key(now);
    if (now >= children_.deadline()) children_.poll(now, bulletin(now));
    if (limiter_.awaits_clock()) return now + 1us;
    return std::min(children_.deadline(), now < holding_until_ ? holding_until_ : source_.deadline());
  }

  [[nodiscard]] EncoderStatus status(Instant now) const {
    EncoderStatus status = counts_;
    status.epoch = cache_.epoch();
    status.source = source_.state();
    status.common_age = cache_.spine_age(newest_common_, source_time(now));
    status.fleet = children_.load(now);
    const Tally tally = children_.tally(now, source_time(now), {}, kRootLagLimit);
    for (const auto& child : children_.list()) {
      if (!child->report()) continue;
      status.children.push_back(
          {.relay = child->attach().relay,
           .site = child->attach().site,
           .contact = child->offer().relay == child->attach().relay ? child->offer().contact : "",
           .load = child->report()->load,
           .counted = std::find(tally.cited.begin(), tally.cited.end(), child.get()) != tally.cited.end(),
           .round_trip = child->path().round_trip(),
           .loss = child->path().loss()});
    }
    return status;
  }

 private:
  [[nodiscard]] SourceTime source_time(Instant at) const { return std::max(at - began_at_, SourceTime{}); }

  [[nodiscard]] wire::Bulletin bulletin(Instant now) {
    const Load fleet = children_.load(now);
    const SourceState state = source_.state();
    const bool has_no_picture = state == SourceState::kLive && cache_.newest() == FrameId{};
    return {.source = has_no_picture ? SourceState::kNotStarted : state,
            .source_now = source_time(now),
            .common = newest_common_,
            .newest_spine = cache_.newest_spine(),
            .spine_period = from_seconds(static_cast<double>(planner_.period()) / source_.format().fps),
            .max_kbps = static_cast<std::uint32_t>(max_bytes_per_second_ * 8 / 1000),
            .fleet = fleet,
            .recent_audience = recent_audience_.update(now, fleet)};
  }

  void take_captures(Instant now) {
    std::optional<Capture> newest;
    while (const std::optional<Capture> capture = source_.take_capture(now)) {
      recorder_.record({.kind = EventKind::kCaptured,
                        .epoch = cache_.epoch(),
                        .frame = capture->id,
                        .bytes = capture->chain_bytes,
                        .count = static_cast<std::uint32_t>((now - capture->at).count())});
      planner_.on_capture(*capture);
      needs_shared_key_ = needs_shared_key_ || capture->needs_key;
      if (cache_.newest() != FrameId{}) ++counts_.skipped_captures;
      newest = capture;
    }
    if (!newest) return;
    if (needs_shared_key_) {
      if (now + kSharedKeyLead < limiter_.opens_at()) return;
      holding_until_ = limiter_.opens_at();
      limiter_.on_started();
      needs_shared_key_ = false;
      start_frame(now, *newest, planner_.plan_shared_key(*newest));
    } else if (byte_budget_.tokens(now) > 0 ||
               source_time(newest->at) - cache_.newest_captured() >= kLongestSkip) {
      planner_.set_shape(
          tree_shape(source_.format().fps, children_.longest_round_trip(), children_.load(now)));
      const bool anchor_wanted = anchor_debt_ <= 0 && children_.requests(now, {}).anchor;
      start_frame(now, *newest, planner_.plan(*newest, anchor_wanted));
    }
  }

  void start_frame(Instant now, const Capture& capture, const Plan& plan) {
    const EncodeRequest& request = plan.request;
    if (cache_.newest() != FrameId{}) --counts_.skipped_captures;
    encoding_ = {.epoch = cache_.epoch(),
                 .id = capture.id,
                 .serial = counts_.frames + 1,
                 .captured = source_time(capture.at),
                 .codec = source_.format().codec,
                 .kind = request.kind,
                 .level = plan.level,
                 .reference = request.reference,
                 .read_slot = request.read_slot,
                 .refresh_slot = request.refresh_slot,
                 .reference_checksum = is_key(request.kind) ? 0 : slot_checksums_[request.read_slot]};
    source_.encode(now, request);
  }

  // Not while a spine frame is being made: if that is an anchor, it bypasses the frame to be keyed.
  void start_join_key(Instant now) {
    if (needs_shared_key_ || (encoding_ && encoding_->on_spine()) || source_.state() != SourceState::kLive)
      return;
    const FrameHeader& spine = cache_.spine().back()->header();
    keying_ = {.epoch = spine.epoch,
               .id = spine.id,
               .serial = spine.serial,
               .captured = spine.captured,
               .codec = spine.codec,
               .kind = FrameKind::kJoinKey,
               .reference_checksum = slot_checksums_[is_key(spine.kind) ? 0 : spine.refresh_slot]};
    limiter_.on_started();
    planner_.on_join_key(spine.id);
    source_.encode_join_key(now, spine.id);
  }

  void publish(Instant now, const Encoded& encoded) {
    const std::optional<FrameHeader> header = std::exchange(encoded.is_join_key ? keying_ : encoding_, {});
    invariant(header && header->id == encoded.id, "the source finishes what it was asked for");
    // After a long pause no relay would use it, and it must not hold up the one that they need.
    if (encoded.is_join_key && source_time(now) - header->captured > kStaleKey) {
      limiter_.on_discarded(now);
      return;
    }
    const Frame frame = Frame::seal(*header, encoded.payload);
    invariant(frame.sealed().size() <= kMaxFrameBytes, "a frame is within the wire's limit");
    recorder_.record({.kind = EventKind::kMade,
                      .epoch = header->epoch,
                      .frame = header->id,
                      .frame_kind = header->kind,
                      .reference = header->reference,
                      .read_slot = header->read_slot,
                      .refresh_slot = header->refresh_slot,
                      .checksum = frame.picture_checksum(),
                      .bytes = static_cast<std::uint32_t>(encoded.payload.size()),
                      .count = planner_.references_kept()});
    if (is_key(header->kind)) {
      limiter_.on_published();
      ++counts_.keys;
    }
    if (!encoded.is_join_key) account(now, frame);
    const SharedFrame cut = std::make_shared<CutFrame>(frame);
    cache_.add(cut);
    children_.on_frame(cut);
  }

  void account(Instant now, const Frame& frame) {
    const FrameHeader& header = frame.header();
    if (header.kind == FrameKind::kSharedKey) slot_checksums_.fill(frame.picture_checksum());
    if (header.refresh_slot != kNoSlot) slot_checksums_[header.refresh_slot] = frame.picture_checksum();
    if (header.on_spine()) {
      planner_.on_spine_made(frame.payload().size());
      holdings_changed_ = true;
    }

    const auto bytes = static_cast<double>(frame.payload().size());
    ++counts_.frames;
    counts_.frame_bytes += frame.payload().size();
    byte_budget_.spend(now, std::min(bytes, byte_budget_.tokens(now) + max_bytes_per_second_));
    anchor_debt_ = std::max(0.0, anchor_debt_ - kAnchorShare * bytes);
    if (header.kind == FrameKind::kAnchor) {
      ++counts_.anchors;
      anchor_debt_ += std::max(0.0, bytes - cache_.spine().back()->bytes());
    }
  }

  void publish(AudioPacket packet) {
    if (sound_.packets.size() == wire::Sound::kMaxPackets) sound_.packets.erase(sound_.packets.begin());
    sound_.epoch = wire::epoch_tag(cache_.epoch());
    sound_.packets.push_back({source_time(packet.at), std::move(packet.opus)});
    children_.broadcast(wire::write(sound_).view());
  }

  // With nobody to ask, the newest spine frame is common, or the first viewers could never become members.
  void declare_common(Instant now) {
    const Tally tally = children_.tally(now, source_time(now), {}, kRootLagLimit);
    if (tally.holdings.abstains && tally.skipped_some) return;
    const std::vector<FrameId>& held = tally.holdings.frames;
    FrameId common{};
    for (const FrameId id : planner_.candidates()) {
      const bool is_held = tally.holdings.abstains || std::find(held.begin(), held.end(), id) != held.end();
      if (is_held && id <= cache_.newest()) common = id;
    }
    if (common == FrameId{}) return;
    recorder_.record({.kind = EventKind::kCommonDeclared,
                      .epoch = cache_.epoch(),
                      .frame = common,
                      .count = static_cast<std::uint32_t>(tally.cited.size())});
    children_.record_citations(tally);
    planner_.pin(common);
    newest_common_ = common;
  }

  Source& source_;
  Recorder& recorder_;
  Instant began_at_;
  double max_bytes_per_second_;
  FrameCache cache_;
  Directory directory_;
  Children children_;
  RecentAudience recent_audience_;
  ReferencePlanner planner_;
  KeyLimiter limiter_;
  TokenBucket byte_budget_;
  FrameId newest_common_{};  // outlasts the pin, which a shared key clears before relays have that key
  double anchor_debt_ = 0;
  Instant holding_until_ = kLongAgo;  // a shared key that was begun early
  bool needs_shared_key_ = true;
  bool holdings_changed_ = false;
  std::optional<FrameHeader> encoding_;
  std::optional<FrameHeader> keying_;
  std::array<std::uint64_t, kSlotCount> slot_checksums_{};
  wire::Sound sound_;
  EncoderStatus counts_;
};

Encoder::Encoder(Instant now, const EncoderConfig& config, Source& source, ServerPort& port,
                 Recorder& recorder)
    : core_(std::make_unique<Core>(now, config, source, port, recorder)) {}

Encoder::~Encoder() = default;

void Encoder::on_server_message(Instant now, const Address& from, ByteView message) {
  core_->on_server_message(now, from, message);
}

Instant Encoder::poll(Instant now) {
  return core_->poll(now);
}

EncoderStatus Encoder::status(Instant now) const {
  return core_->status(now);
}

}  // namespace holdfast
