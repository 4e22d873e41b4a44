#include "lab/scenario/sections.h"

namespace holdfast::inline lab {
namespace {

constexpr Field::Bounds kSpellMilliseconds{0.01, kMilliseconds.high};
constexpr std::size_t kMaxBreaks = 16;

LossSpec read_loss(const Field& field) {
  LossSpec loss;
  loss.model = static_cast<LossSpec::Model>(field["model"].choice({"bernoulli", "gilbert_elliott"}));
  if (loss.model == LossSpec::Model::kBernoulli) {
    field.allow({"model", "pct"});
    loss.pct = field["pct"].range(kPercent);
    return loss;
  }
  field.allow({"model", "good_pct", "bad_pct", "good_mean_ms", "bad_mean_ms", "bad_max_ms", "mean_pct"});
  loss.good_pct = field["good_pct"].range(kPercent);
  loss.bad_pct = field["bad_pct"].range(kPercent);
  loss.good_mean_ms = field["good_mean_ms"].range(kSpellMilliseconds);
  loss.bad_mean_ms = field["bad_mean_ms"].range(kSpellMilliseconds);
  const auto longest = field.find("bad_max_ms");
  loss.bad_max_ms = longest ? longest->range(kSpellMilliseconds) : kSpellMilliseconds.high;
  if (const auto stated = field.find("mean_pct")) loss.pct = stated->range(kPercent);
  return loss;
}

DirectionSpec read_direction(const Field& field) {
  field.allow({"mbps", "queue_ms", "loss"});
  return {field["mbps"].range(kMbps), field["queue_ms"].range(kMilliseconds), read_loss(field["loss"])};
}

JitterSpec read_jitter(const Field& field) {
  field.allow({"median", "p99", "max"});
  const JitterSpec jitter{field["median"].range(kMilliseconds), field["p99"].range(kMilliseconds),
                          field["max"].range(kMilliseconds)};
  if (jitter.p99_ms.high < jitter.median_ms.low) field["p99"].refuse("is below the median");
  return jitter;
}

BreakSpec read_break(const Field& field) {
  field.allow({"every_s", "ms", "effect", "sync"});
  const auto sync = field.find("sync");
  return {field["every_s"].range({0.1, kSeconds.high}), field["ms"].range(kMilliseconds),
          read_effect(field["effect"]), sync && sync->flag()};
}

}  // namespace

Effect read_effect(const Field& field) {
  return static_cast<Effect>(field.choice({"drop", "hold"}));
}

EncoderLinkSpec read_encoder_link(const Field& field) {
  field.allow({"rtt_ms", "mbps", "loss"});
  return {field["rtt_ms"].range(kMilliseconds), field["mbps"].range(kMbps), read_loss(field["loss"])};
}

HostsSpec read_hosts(const Field& field) {
  field.allow({"queue_ms", "stalls", "squeezes"});
  HostsSpec hosts{.queue_ms = field["queue_ms"].number(kMilliseconds)};
  if (const auto stalls = field.find("stalls")) {
    stalls->allow({"every_s", "ms"});
    hosts.stall_every_s = (*stalls)["every_s"].number(kPeriodSeconds);
    hosts.stall_ms = (*stalls)["ms"].range(kMilliseconds);
  }
  for (const Field& entry : field.optional_items("squeezes", kMaxListEntries)) {
    entry.allow({"from_s", "to_s", "relay_mbps", "encoder_mbps"});
    HostsSpec::Squeeze& squeeze = hosts.squeezes.emplace_back();
    squeeze.from_s = entry["from_s"].number(kSeconds);
    squeeze.to_s = entry["to_s"].number({squeeze.from_s, kSeconds.high});
    if (const auto mbps = entry.find("relay_mbps")) squeeze.relay_mbps = mbps->number(kMbps);
    if (const auto mbps = entry.find("encoder_mbps")) squeeze.encoder_mbps = mbps->number(kMbps);
  }
  return hosts;
}

LinkSpec read_link(const Field& field, std::string name) {
  field.allow({"covered", "rtt_ms", "jitter_ms", "down", "up", "reorder", "duplicate_pct", "mtu_bytes",
               "udp_blocked", "udp_mbps", "udp_queue_ms", "breaks"});
  LinkSpec link;
  link.name = std::move(name);
  link.covered = field["covered"].flag();
  link.rtt_ms = field["rtt_ms"].range(kMilliseconds);
  link.jitter = read_jitter(field["jitter_ms"]);
  link.down = read_direction(field["down"]);
  link.up = read_direction(field["up"]);
  if (const auto reorder = field.find("reorder")) {
    reorder->allow({"pct", "ms"});
    link.reorder_pct = (*reorder)["pct"].range(kPercent);
    link.reorder_ms = (*reorder)["ms"].range(kMilliseconds);
  }
  if (const auto share = field.find("duplicate_pct")) link.duplicate_pct = share->range(kPercent);
  if (const auto mtu = field.find("mtu_bytes")) link.mtu_bytes = mtu->range({68, 65'536});
  if (const auto blocked = field.find("udp_blocked")) link.udp_blocked = blocked->flag();
  if (const auto policed = field.find("udp_mbps")) link.udp_mbps = policed->number(kMbps);
  if (const auto queue = field.find("udp_queue_ms")) link.udp_queue_ms = queue->number(kMilliseconds);
  for (const Field& entry : field.optional_items("breaks", kMaxBreaks))
    link.breaks.push_back(read_break(entry));
  return link;
}

}  // namespace holdfast::inline lab
