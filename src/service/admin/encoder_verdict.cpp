#include "service/admin/encoder_verdict.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "transport/net/addresses.h"

namespace holdfast::inline service {
namespace {

using enum Level;

std::string own_name(const FleetWatch& watch) {
  return watch.peer() ? fmt::format("Encoder {}", watch.own().id) : "This encoder";
}

void recall(const FleetWatch& watch, Finding& finding, const Outage& outage, std::string_view what,
            Level level = kWarning) {
  const Duration ago = watch.now() - outage.ended_at;
  if (ago < kFaultMemory)
    add(finding, level, fmt::format("{} for {}, {} ago.", what, in_words(outage.length), in_words(ago)));
}

void recall(const FleetWatch& watch, Finding& finding, const Streak& streak, std::string_view what,
            Level level = kWarning) {
  if (!streak.is_fault(watch.now())) recall(watch, finding, streak.past(), what, level);
}

Finding describe_source(const FleetWatch& watch, SourceState source) {
  switch (source) {
    case SourceState::kNotStarted:
      if (!watch.troubles().source_lost.holds())
        return {"source", kWarning, "Waiting for the source's first picture."};
      return {
          "source", kBad,
          "Students were watching, and the source has not reached this leader. Check the lecturer's machine, "
          "which may have to call again."};
    case SourceState::kDisconnected:
      return {"source", kBad, "The source is disconnected. Check the lecturer's machine and its link."};
    case SourceState::kEnded:
      return {"source", kWarning, "The source has ended."};
    case SourceState::kLive:
      break;
  }
  return {"source", kGood, "Live."};
}

Finding judge_pictures(const FleetWatch& watch, SourceState source) {
  if (!watch.knows_frame_rate()) return describe_source(watch, source);
  if (watch.troubles().no_frames.holds())
    return {"source", kBad, "The source is connected, but no frame has been made for 3 s."};
  if (watch.troubles().skipping.holds()) {
    const std::uint64_t skipped = watch.recent(&FleetSample::skipped, kLastingSamples);
    return {
        "source", kWarning,
        fmt::format("The encoder skips {}% of captures. It lacks CPU, its link is too thin, or max_mbps is "
                    "too low for this screen.",
                    100 * skipped / (watch.recent(&FleetSample::frames, kLastingSamples) + skipped))};
  }
  double fps = 0;
  for (const FleetSample& sample : watch.history() | std::views::reverse | std::views::take(kLastingSamples))
    fps += sample.fps;
  return {"source", kGood, fmt::format("Live, at {:.0f} frames a second.", fps / kLastingSamples)};
}

bool lacks_sound(SoundState sound) {
  return sound == SoundState::kSilent || sound == SoundState::kAbsent;
}

// Returns whether the standby could take over, or has nothing to take over yet.
bool judge_standby(const FleetWatch& watch, Finding& finding) {
  const bool leads = watch.status().leads;
  const std::uint32_t standby = leads ? watch.peer_id() : watch.own().id;
  const auto fall_short = [&](const Streak& streak, std::string_view how) {
    if (!streak.holds()) return false;
    add(finding, streak.is_fault(watch.now()) ? kWarning : kGood,
        fmt::format("The standby, encoder {}, {}.", standby, how));
    return true;
  };
  const FleetWatch::Troubles& troubles = watch.troubles();
  if (fall_short(troubles.standby_without_source, "has no source, so it cannot take over") ||
      fall_short(troubles.standby_without_relays,
                 "is not ready: it does not hear most relays. Check that their UDP reaches it") ||
      fall_short(troubles.standby_without_voters,
                 "is not ready: it does not hear most voters, so nobody could join after a takeover") ||
      fall_short(troubles.standby_without_link,
                 "is not ready: its own link has not been seen to carry the stream") ||
      fall_short(troubles.standby_unready, "is not ready to take over")) {
    return false;
  }
  add(finding, kGood,
      fmt::format("The standby, encoder {}, {}.", standby,
                  watch.can_take_over() ? "is ready" : "waits for the stream"));
  const SoundState own = watch.own().sound.state;
  const SoundState other = watch.peer()->heartbeat.sound;
  if (lacks_sound(leads ? other : own) && (leads ? own : other) == SoundState::kHeard)
    add(finding, kWarning, "Its source has no sound, though the leader's has.");
  recall(watch, finding, troubles.standby_unready, "It was not ready", kGood);
  return true;
}

// Returns whether there is a leader and a standby that could take over.
bool judge_pair(const FleetWatch& watch, Finding& finding) {
  const Instant now = watch.now();
  const auto& peer = *watch.peer();
  const bool leads = watch.status().leads;
  if (const auto leader = watch.leader_id()) add(finding, kGood, fmt::format("Encoder {} leads.", *leader));
  if (const Instant changed_at = watch.own().takeover_at;
      watch.leader_id() && now - changed_at < kFaultMemory) {
    add(finding, kGood, fmt::format("It took over {} ago.", in_words(now - changed_at)));
  }
  if (watch.own().hears_itself) {
    add(finding, kBad,
        fmt::format(
            "This host is encoder {} in fleet.encoder, but runs as encoder {}. Start it with --id {}.",
            watch.peer_id(), watch.own().id, watch.peer_id()));
    return false;
  }
  if (!peer.is_present()) {
    add(finding, now - watch.own().started_at >= kSettling ? kWarning : kGood,
        peer.heard_at ? fmt::format("Encoder {} has been {}out of reach for {}.", watch.peer_id(),
                                    watch.leader_id() == watch.peer_id() ? "" : "down or ",
                                    in_words(now - *peer.heard_at))
                      : fmt::format("Encoder {} has not been heard. Check that it runs, and on this version.",
                                    watch.peer_id()));
  }
  if (!watch.leader_id()) {
    add(finding, watch.troubles().no_single_leader.is_fault(now) ? kBad : kGood,
        leads ? "Both encoders say that they lead." : "No encoder is known to lead.");
    return false;
  }
  return peer.is_present() && judge_standby(watch, finding);
}

void judge_keys(const FleetWatch& watch, Finding& finding) {
  if (watch.are_keys_blocked()) {
    const std::uint32_t other = watch.status().keys_blocked ? watch.peer_id() : watch.own().id;
    add(finding, kBad,
        fmt::format(
            "No key frame can be made, so nobody can join: encoder {} has the vote of neither encoder {} "
            "nor most voters.",
            3 - other, other));
    // One that hears nobody is more likely to be cut off than to be the last alive.
    const bool hears_peer = watch.peer() && watch.peer()->heard_at > watch.now() - kWatchPeriod;
    const auto is_heard = [](const auto& entry) { return entry.second.is_present(); };
    if (!hears_peer && std::ranges::any_of(watch.relays(), is_heard)) {
      add(finding, kBad,
          fmt::format("If encoder {0} is off for good, run `holdfast declare-dead {0}`.", other));
    }
  }
  recall(watch, finding, watch.troubles().keys_blocked, "No key frame could be made");
  if (watch.status().peer_declared_dead) {
    add(finding, kWarning,
        fmt::format("Encoder {} has been declared dead, so key frames need no votes.", watch.peer_id()));
  }
  if (watch.do_voters_differ()) {
    add(finding, kBad,
        "The two encoders name different voters. Give both the same fleet.voters, and restart the one that "
        "was wrong.");
  }
  if (const std::uint64_t wrong = watch.recent(&FleetSample::wrong_pictures, kFaultMemory / kWatchPeriod);
      wrong > 0) {
    add(finding, kWarning,
        fmt::format(
            "In the last minute the leader's own check found {}, and held back each. That is a fault of "
            "Holdfast or of that host; please report it.",
            count_of(wrong, "wrong picture")));
  }
}

// One that stood still or restarted was also not heard, which then needs no mention.
void recall_peer(const FleetWatch& watch, const WatchedServer<wire::EncoderHeartbeat>& peer,
                 Finding& finding) {
  const std::string name = fmt::format("Encoder {} ", watch.peer_id());
  recall(watch, finding, peer.pause, name + "stood still");
  recall(watch, finding, peer.restart, name + "restarted, and was away");
  const Streak& silent = watch.troubles().peer_silent;
  if (silent.past().ended_at - std::max(peer.pause.ended_at, peer.restart.ended_at) > kLasting)
    recall(watch, finding, silent, name + "was out of reach");
}

void judge_stops(const FleetWatch& watch, Finding& finding) {
  if (watch.is_hung()) {
    add(finding, kBad,
        fmt::format("{} has stood still for {}, and these figures are as old.", own_name(watch),
                    in_words(watch.now() - watch.own().awake_at)));
  } else {
    recall(watch, finding, watch.own().pause, own_name(watch) + " stood still");
  }
  recall(watch, finding, watch.own().restart, "This encoder restarted during the lecture, and was away");
  if (watch.peer()) recall_peer(watch, *watch.peer(), finding);
  recall(watch, finding, watch.troubles().no_single_leader, "No single encoder led");
  recall(watch, finding, watch.own().unheard, "Suspect the leader or its link: most relays were cut off");
  if (watch.troubles().underfeeding.is_fault(watch.now()) && !watch.leaders_jam().goes_on(watch.now())) {
    add(finding, kBad,
        "Next to none of the leader's frames reach any relay in time. Check its link, and its MTU.");
  }
  if (const Jam& jam = watch.leaders_jam(); jam.goes_on(watch.now())) {
    add(finding, jam.episode().length > kSettling ? kBad : kWarning,
        fmt::format(
            "The leader's own link is full: what it sends to most relays waits {} ms. Give it a faster "
            "link, or lower encoder.max_mbps.",
            jam.longest_queue() / 1ms));
  } else {
    recall(watch, finding, jam.episode(), "The leader's own link was full");
  }
}

// What is wrong with all the relays that an encoder feeds is the encoder's fault.
void judge_link(const FleetWatch& watch, std::vector<RelayVerdict>& relays, Finding& finding) {
  // Returns whether any relay was in that state.
  const auto take_blame = [&](std::string_view state) {
    bool has_taken = false;
    for (RelayVerdict& verdict : relays) {
      if (verdict.state != state || verdict.is_over) continue;
      verdict.finding.area = "encoder";
      has_taken = true;
    }
    return has_taken;
  };
  // The replies that would prove the queue are lost too, so the loss may be known first.
  const Jam& jam = watch.leaders_jam();
  if (jam.was_just_seen(watch.now()) || watch.now() - jam.episode().ended_at < Census::kLately) {
    take_blame("lossy");
    take_blame("detached");
    return;
  }
  const auto present =
      std::ranges::count_if(relays, [](const RelayVerdict& each) { return each.relay->is_present(); });
  if (present >= 2 && watch.attached_relays() == 0 && take_blame("detached"))
    add(finding, kBad, "The relays run, but none hears the encoder.");
  // A full link serves some relays first, so the loss does not stay even.
  if (watch.now() - watch.shared_loss_at() < Census::kLately && take_blame("lossy")) {
    add(finding, kBad, "Every relay loses packets from the encoder, so suspect the encoder's own link.");
  } else if (std::ranges::none_of(relays,
                                  [](const RelayVerdict& each) { return each.relay->lossy.holds(); })) {
    recall(watch, finding, watch.troubles().shared_loss, "Every relay lost packets from the encoder");
  }
}

}  // namespace

EncoderVerdict judge_encoders(const FleetWatch& watch, std::vector<RelayVerdict>& relays) {
  EncoderVerdict verdict{.finding = {"encoder"}};
  Finding& finding = verdict.finding;
  if (const std::optional<Address>& successor = watch.status().successor) {
    add(finding, kBad,
        fmt::format(
            "This encoder has been moved to {}, and serves nobody. Stop it. Or, if that host is gone for "
            "good, point the name back here and restart this encoder and the relays.",
            format_address(*successor)));
    return verdict;
  }
  if (watch.peer()) verdict.can_fail_over = judge_pair(watch, finding);
  judge_keys(watch, finding);
  judge_stops(watch, finding);
  judge_link(watch, relays, finding);
  if (finding.text.empty()) {
    finding.text =
        fmt::format("Running for {}, with no standby.", in_words(watch.now() - watch.own().started_at));
  }
  return verdict;
}

Finding diagnose_source(const FleetWatch& watch) {
  const std::optional<SourceState> source = watch.source();
  if (!source) return {"source", kGood, "No leader is heard, so nothing is known of it."};
  Finding finding = judge_pictures(watch, *source);
  const bool is_own = watch.status().leads || !watch.peer();
  const SoundState sound = is_own ? watch.own().sound.state : watch.peer()->heartbeat.sound;
  if (sound == SoundState::kAbsent) add(finding, kWarning, "It has no sound track.");
  if (sound == SoundState::kSilent) add(finding, kWarning, "Its sound is silent. Is the microphone muted?");
  if (finding.level == kBad) return finding;
  const FleetWatch::Troubles& troubles = watch.troubles();
  recall(watch, finding, troubles.source_lost, "It was lost");
  if (Outage stall = troubles.no_frames.past();
      stall.ended_at > troubles.source_lost.past().ended_at + kLasting) {
    stall.length += kLasting - kWatchPeriod;
    recall(watch, finding, stall, "No frame was made");
  }
  recall(watch, finding, troubles.skipping, "The encoder skipped many captures", kGood);
  return finding;
}

}  // namespace holdfast::inline service
