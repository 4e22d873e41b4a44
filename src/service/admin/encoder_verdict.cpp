#include "service/admin/encoder_verdict.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "service/admin/source_verdict.h"
#include "transport/net/addresses.h"

namespace holdfast::inline service {
namespace {

using enum Level;

std::string own_name(const FleetWatch& watch) {
  return watch.encoders().peer() ? fmt::format("Encoder {}", watch.encoders().id()) : "This encoder";
}

bool falls_short(const LectureSample& sample) {
  return sample.shortfall != Shortfall::kNone;
}

// All relays fall short of a leader that skips.
bool underfeeds(const LectureSample& sample) {
  constexpr int kNextToNoDelivery = 10;
  return sample.best_delivery && sample.best_delivery < kNextToNoDelivery && sample.pace &&
         sample.pace->skipped == 0;
}

std::string_view describe(Shortfall shortfall) {
  switch (shortfall) {
    case Shortfall::kSource:
      return "has no source, so it cannot take over";
    case Shortfall::kRelays:
      return "is not ready: it does not hear most relays. Check that their UDP reaches it";
    case Shortfall::kVoters:
      return "is not ready: it does not hear most voters, so nobody could join after a takeover";
    case Shortfall::kLink:
      return "is not ready: its own link has not been seen to carry the stream";
    default:
      return "is not ready to take over";
  }
}

// Returns whether the standby could take over, or has nothing to take over yet.
bool judge_standby(const FleetWatch& watch, Finding& finding) {
  const bool leads = watch.encoders().status().leads;
  const std::uint32_t standby = leads ? watch.encoders().peer_id() : watch.encoders().id();
  const Spell unready = watch.timeline().spell(falls_short, kSettling);
  if (unready.holds()) {
    add(finding, unready.is_fault ? kWarning : kUnknown,
        fmt::format("The standby, encoder {}, {}.", standby, describe(watch.latest().shortfall)));
    return false;
  }
  add(finding, kGood,
      fmt::format("The standby, encoder {}, {}.", standby,
                  watch.encoders().can_take_over() ? "is ready" : "waits for the stream"));
  const SoundState own = watch.encoders().sound().state;
  const SoundState other = watch.encoders().peer()->heartbeat.sound;
  if (lacks_sound(leads ? other : own) && (leads ? own : other) == SoundState::kHeard)
    add(finding, kWarning, "Its source has no sound, though the leader's has.");
  recall(finding, watch.now(), unready, "It was not ready", kGood);
  return true;
}

// Returns whether there is a leader and a standby that could take over.
bool judge_pair(const FleetWatch& watch, Finding& finding) {
  const Instant now = watch.now();
  const auto& peer = *watch.encoders().peer();
  if (const auto leader = watch.encoders().leader_id())
    add(finding, kGood, fmt::format("Encoder {} leads.", *leader));
  if (const Instant changed_at = watch.encoders().takeover_at();
      watch.encoders().leader_id() && now - changed_at < kFaultMemory) {
    add(finding, kGood, fmt::format("It took over {} ago.", in_words(now - changed_at)));
  }
  if (watch.encoders().hears_itself()) {
    add(finding, kBad,
        fmt::format(
            "This host is encoder {} in fleet.encoder, but runs as encoder {}. Start it with --id {}.",
            watch.encoders().peer_id(), watch.encoders().id(), watch.encoders().peer_id()));
    return false;
  }
  if (const bool is_own = watch.encoders().status().has_other_recording;
      is_own || (peer.is_present() && peer.heartbeat.has_other_recording)) {
    add(finding, kWarning,
        fmt::format("Encoder {} has another recording than the lecture's, and will not play it. Restart it "
                    "with the same file.",
                    is_own ? watch.encoders().id() : watch.encoders().peer_id()));
  }
  if (!peer.is_present()) {
    add(finding, watch.watcher().has_listened() ? kWarning : kUnknown,
        peer.heard_at
            ? fmt::format("Encoder {} has been {}out of reach for {}.", watch.encoders().peer_id(),
                          watch.encoders().leader_id() == watch.encoders().peer_id() ? "" : "down or ",
                          in_words(now - *peer.heard_at))
            : fmt::format("Encoder {} has not been heard.{}", watch.encoders().peer_id(),
                          watch.hosts().is_of_campus() ? "" : " Check that it runs, and on this version."));
  }
  if (!watch.encoders().leader_id()) {
    add(finding,
        watch.timeline().spell(&LectureSample::lacks_single_leader, kSettling).is_fault ? kBad : kUnknown,
        watch.encoders().is_lead_in_doubt() ? "This encoder stood still, and may have been replaced."
        : watch.encoders().leads()          ? "Both encoders say that they lead."
                                            : "No encoder is known to lead.");
    return false;
  }
  return peer.is_present() && judge_standby(watch, finding);
}

void judge_keys(const FleetWatch& watch, Finding& finding) {
  if (watch.encoders().are_keys_blocked()) {
    const std::uint32_t other =
        watch.encoders().status().keys_blocked ? watch.encoders().peer_id() : watch.encoders().id();
    add(finding, kBad,
        fmt::format(
            "No key frame can be made, so nobody can join: encoder {} has the vote of neither encoder {} "
            "nor most voters.",
            3 - other, other));
    // One that hears nobody is more likely to be cut off than to be the last alive.
    const bool hears_peer =
        watch.encoders().peer() && watch.encoders().peer()->heard_at > watch.now() - kWatchPeriod;
    const auto is_heard = [](const auto& entry) { return entry.second.is_present(); };
    if (!hears_peer && !watch.hosts().is_of_campus() &&
        std::ranges::any_of(watch.hosts().relays(), is_heard)) {
      add(finding, kBad,
          fmt::format("If encoder {0} is off for good, run `holdfast declare-dead {0}`.", other));
    }
  }
  recall(finding, watch.now(), watch.timeline().spell(&LectureSample::are_keys_blocked),
         "No key frame could be made");
  if (watch.encoders().status().peer_declared_dead) {
    add(finding, kWarning,
        fmt::format("Encoder {} has been declared dead, so key frames need no votes.",
                    watch.encoders().peer_id()));
  }
  if (watch.encoders().do_voters_differ()) {
    add(finding, kBad,
        "The two encoders name different voters. Give both the same fleet.voters, and restart the one that "
        "was wrong.");
  }
  if (const std::uint64_t wrong =
          watch.timeline().sum([](const LectureSample& each) { return each.output.made.wrong_pictures; },
                               kFaultMemory / kWatchPeriod);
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
  const std::string name = fmt::format("Encoder {} ", watch.encoders().peer_id());
  recall(finding, watch.now(), peer.pause, name + "stood still");
  recall(finding, watch.now(), peer.restart, name + "restarted, and was away");
  const Spell silent = watch.timeline().spell(&LectureSample::is_peer_silent, Duration{});
  if (silent.past.ended_at - std::max(peer.pause.ended_at, peer.restart.ended_at) > kLasting)
    recall(finding, watch.now(), silent, name + "was out of reach");
}

void judge_stops(const FleetWatch& watch, Finding& finding) {
  if (watch.watcher().is_hung()) {
    add(finding, kBad,
        fmt::format("{} has stood still for {}, and these figures are as old.", own_name(watch),
                    in_words(watch.now() - watch.watcher().awake_at())));
  } else {
    recall(finding, watch.now(), watch.watcher().last_pause(), own_name(watch) + " stood still");
  }
  recall(finding, watch.now(), watch.outage_at_start(),
         watch.encoders().peer() ? "No encoder served the class until this one started. Its picture stood"
                                 : "This encoder restarted during the lecture, and was away");
  if (watch.encoders().peer()) recall_peer(watch, *watch.encoders().peer(), finding);
  recall(finding, watch.now(), watch.timeline().spell(&LectureSample::lacks_single_leader, kSettling),
         "No single encoder led");
  recall(finding, watch.now(), watch.hosts().general_starvation(),
         "Suspect the leader or its link: most relays were cut off");
  if (watch.timeline().spell(underfeeds, kSettling).is_fault &&
      !watch.encoders().leaders_jam().goes_on(watch.now())) {
    add(finding, kBad,
        "Next to none of the leader's frames reach any relay in time. Check its link, and its MTU.");
  }
  if (const Jam& jam = watch.encoders().leaders_jam(); jam.goes_on(watch.now())) {
    add(finding, jam.episode().length > kSettling ? kBad : kWarning,
        fmt::format(
            "The leader's own link is full: what it sends to most relays waits {} ms. Give it a faster "
            "link, or lower encoder.max_mbps.",
            jam.longest_queue() / 1ms));
  } else {
    recall(finding, watch.now(), jam.episode(), "The leader's own link was full");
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
  const Jam& jam = watch.encoders().leaders_jam();
  if (jam.was_just_seen(watch.now()) || watch.now() - jam.episode().ended_at < Census::kLately) {
    take_blame("lossy");
    take_blame("detached");
    return;
  }
  const auto present =
      std::ranges::count_if(relays, [](const RelayVerdict& each) { return each.relay->is_present(); });
  if (present >= 2 && watch.hosts().totals().attached == 0 && take_blame("detached"))
    add(finding, kBad, "The relays run, but none hears the encoder.");
  // A full link serves some relays first, so the loss does not stay even.
  if (watch.now() - shared_loss_at(watch) < Census::kLately && take_blame("lossy")) {
    add(finding, kBad, "Every relay loses packets from the encoder, so suspect the encoder's own link.");
  } else if (std::ranges::none_of(relays, [](const RelayVerdict& each) {
               return each.relay->timeline.sum(&RelaySample::is_lossy, 1) > 0;
             })) {
    recall(finding, watch.now(), watch.timeline().spell(&LectureSample::is_loss_shared),
           "Every relay lost packets from the encoder");
  }
}

}  // namespace

EncoderVerdict judge_encoders(const FleetWatch& watch, std::vector<RelayVerdict>& relays) {
  EncoderVerdict verdict{.finding = {"encoder"}};
  Finding& finding = verdict.finding;
  if (const std::optional<Address>& successor = watch.encoders().status().successor) {
    add(finding, kBad,
        watch.encoders().status().is_twin
            ? fmt::format(
                  "This encoder serves nobody, since {} has its id and generation. Stop one of them. To "
                  "move the encoder here, set encoder.generation and encoder.replaces.",
                  format_address(*successor))
            : fmt::format(
                  "This encoder has been moved to {}, and serves nobody. Stop it. Or, if that host is gone "
                  "for good, restart this one with a higher encoder.generation than that host's.",
                  format_address(*successor)));
    return verdict;
  }
  if (watch.encoders().status().awaits_slot) {
    add(finding, kWarning,
        "This encoder is to replace another that still runs. It will once it hears most relays, and has the "
        "picture and as good an input.");
    return verdict;
  }
  if (watch.encoders().peer()) {
    verdict.can_fail_over = judge_pair(watch, finding);
    verdict.leads_alone = watch.encoders().leads() && !watch.encoders().peer()->is_present();
  }
  if (watch.encoders().status().is_source_in_doubt) {
    add(finding, kBad,
        "It shows nothing, since too few servers answer to tell whether its source is of the last lecture. "
        "If it is, run `holdfast lecture start`. If not, run `holdfast lecture end` first.");
  }
  if (watch.encoders().status().is_call_in_doubt) {
    add(finding, kBad,
        "It shows nothing of a call that may be the last presenter's. If it is the next one's, run "
        "`holdfast lecture start --this-call`.");
  }
  judge_keys(watch, finding);
  judge_stops(watch, finding);
  judge_link(watch, relays, finding);
  if (finding.text.empty()) {
    finding.text =
        fmt::format("Running for {}, with no standby.", in_words(watch.now() - watch.watcher().started_at()));
  }
  return verdict;
}

}  // namespace holdfast::inline service
