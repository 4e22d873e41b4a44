#include "lab/check/server_tally.h"

namespace holdfast::inline lab::check {

void ServerTally::add_stream(const Stream& stream, TimeSpan run) {
  for (const Frame& frame : stream.frames) {
    if (frame.made > run.until || is_key(frame.kind)) continue;
    made_bytes_ += frame.bytes;
    if (frame.kind == FrameKind::kAnchor) anchor_bytes_.add(frame.bytes);
  }
  if (!stream.frames.empty()) chain_bytes_ += stream.chain_bytes({stream.frames[0].made, run.until});
  for (const Key& key : stream.keys) {
    if (key.made > run.until) continue;
    key_frames_at_s_.insert(to_seconds(key.made - run.from));
    join_keys_ += key.is_join_key ? 1 : 0;
  }
  for (std::size_t index = 1; index < stream.declarations.size(); ++index) {
    common_age_.add(stream.declarations[index].at -
                    stream.frames[stream.declarations[index - 1].frame].captured);
  }
}

void ServerTally::add(const Evidence& evidence) {
  const World& world = evidence.world;
  add_stream(evidence.stream, world.run);
  const TimeSpan on =
      world.lecture == nullptr ? world.run : clip({world.lecture->from, world.lecture->until}, world.run);
  const std::vector<TrueTime>& heard = evidence.stream.reports_heard;
  const auto first = std::ranges::lower_bound(heard, on.from);
  const auto last = std::max(first, std::ranges::upper_bound(heard, on.until));
  reports_per_s_ = std::max(
      reports_per_s_, static_cast<double>(last - first) / to_seconds(std::max<Duration>(length(on), 1ms)));
  for (auto from = first, until = first; until != last; ++until) {
    from = std::upper_bound(from, until, *until - 1s);
    reports_peak_ = std::max<std::uint64_t>(reports_peak_, until - from + 1);
  }
  for (const auto& [id, relay] : evidence.fleet.relays()) {
    relays_.insert(id);
    for (const ScannedLog* log : relay.logs) {
      key_bytes_to_members_ += log->key_bytes_to_members;
      for (const auto& [second, count] : log->confirmations_by_second) confirmations_[second] += count;
    }
  }
}

void ServerTally::write_to(const World& world, Report& report) const {
  report.anchor_bytes = anchor_bytes_.spread(1);
  report.anchors = report.anchor_bytes.samples;
  if (chain_bytes_ != 0)
    report.made_bytes_ratio = static_cast<double>(made_bytes_) / static_cast<double>(chain_bytes_);
  report.key_frames_at_s.assign(key_frames_at_s_.begin(), key_frames_at_s_.end());
  report.key_frames = key_frames_at_s_.size();
  report.join_keys = join_keys_;
  report.key_bytes_to_members = key_bytes_to_members_;
  report.common_age_ms = common_age_.spread_ms();
  report.encoder_reports_per_s = reports_per_s_;
  report.encoder_reports_peak = reports_peak_;
  for (const auto& [second, count] : confirmations_)
    report.confirmations_peak = std::max(report.confirmations_peak, count);
  report.relays = static_cast<std::uint32_t>(relays_.size());
  report.server_sent_bytes = world.server_sent_bytes;
  report.relay_cpu_s = world.relay_cpu_s;
}

}  // namespace holdfast::inline lab::check
