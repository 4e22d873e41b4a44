#include "service/admin/metrics.h"

#include "service/admin/diagnosis.h"
#include "service/admin/metric_sheet.h"

namespace holdfast::inline service {
namespace {

using Labels = MetricSheet::Labels;

class Sheet : public MetricSheet {
 public:
  Sheet(const std::string& role, const std::string& stream,
        const std::function<std::vector<Figure>()>& figures)
      : MetricSheet(role, stream) {
    if (!figures) return;
    for (const Figure& figure : figures()) {
      add(figure.name, figure.help, figure.value,
          figure.label.empty() ? Labels{} : Labels{{figure.label, figure.label_value}});
    }
  }

  void add_load(const std::string& prefix, const Load& load, const Labels& labels = {}) {
    add(prefix + "_members", "Viewers who count toward the common frame", load.members, labels);
    add(prefix + "_guests", "Viewers who are joining, catching up or stalled", load.guests, labels);
    add(prefix + "_lossy_viewers", "Viewers on poor links", load.lossy, labels);
    add(prefix + "_free_seats", "How many more viewers fit", load.free_seats, labels);
  }

  void add_transports(const std::string& prefix, const Census& census) {
    const std::string help = "Viewers who are watching, each counted once";
    add(prefix + "_viewers", help, census.viewers - census.on_websocket, {{"transport", "webtransport"}});
    add(prefix + "_viewers", help, census.on_websocket, {{"transport", "websocket"}});
  }

  void add_capacity(const std::string& name, const Capacity& capacity, Labels labels = {}) {
    labels.push_back({"limit", std::string(limit_name(capacity.limit))});
    add(name, "How many viewers the relay can carry, and the limit in force", capacity.seats, labels);
  }
};

void add_encoders(Sheet& sheet, const FleetWatch& watch) {
  const EncoderStatus& status = watch.encoders().status();
  sheet.add("encoder_leads", "1 for the leader, and 0 for the standby", watch.encoders().leads());
  sheet.add("encoder_term", "Rises whenever an encoder takes the stream over", raw(status.term));
  const auto& peer = watch.encoders().peer();
  sheet.add("fleet_encoders", "Encoders in the config", peer ? 2 : 1);
  sheet.add("standby_ready", "1 while a standby could take over", watch.encoders().can_take_over());
  sheet.add("keys_blocked", "1 while it leads, and lacks the votes to make key frames", status.keys_blocked);
  sheet.add("voters_differ", "1 while the two encoders name different voters",
            watch.encoders().do_voters_differ());
  sheet.add("peer_declared_dead", "1 while it takes the other encoder for dead, on an operator's word",
            status.peer_declared_dead);
  sheet.add("wrong_pictures_total", "Frames that its own check found wrong, and held back",
            status.wrong_pictures);
  sheet.add("leader_link_queue_seconds",
            "The longest queue on the leader's own link while it is full; else 0",
            watch.encoders().leaders_jam().goes_on(watch.now())
                ? to_seconds(watch.encoders().leaders_jam().longest_queue())
                : 0);
}

void add_sound(Sheet& sheet, const SoundReading& sound) {
  sheet.add("sound_packets_total", "Packets of sound that this encoder's input has given", sound.packets);
  sheet.add("sound_level_dbfs", "Their RMS level in the last second", sound.level_db);
  sheet.add("sound_silent", "1 while the live source's sound has been under -60 dBFS for 20 s",
            sound.state == SoundState::kSilent);
  sheet.add("sound_absent", "1 while the live source has given no sound for 3 s",
            sound.state == SoundState::kAbsent);
}

void add_relays(Sheet& sheet, const Diagnosis& diagnosis) {
  for (const RelayVerdict& verdict : diagnosis.relays) {
    const wire::RelayHeartbeat& heartbeat = verdict.relay->heartbeat;
    const Labels labels{{"relay", std::to_string(raw(heartbeat.relay))}, {"site", heartbeat.site}};
    sheet.add("fleet_relay_missing", "1 if the fleet should have the relay, and it does not serve",
              verdict.is_missing, labels);
    if (!verdict.relay->is_present()) continue;
    sheet.add("fleet_relay_viewers", "Viewers who are watching through the relay", heartbeat.census.viewers,
              labels);
    sheet.add("fleet_relay_queue_seconds", "How long what the relay sends waits on its way to this encoder",
              to_seconds(verdict.relay->queues.outward), labels);
    sheet.add_capacity("fleet_relay_seats", heartbeat.capacity, labels);
  }
}

}  // namespace

std::string encoder_metrics(const std::string& stream, const FleetWatch& watch, const EncoderHooks& hooks) {
  const EncoderStatus& status = watch.encoders().status();
  Sheet sheet("encoder", stream, hooks.figures);
  sheet.add("source_live", "1 while the source gives pictures", status.source == SourceState::kLive);
  sheet.add("common_frame_age_seconds", "The age of the newest common frame",
            to_seconds(watch.latest().output.common_age));
  sheet.add("frames_total", "Frames made", status.frames);
  sheet.add("frame_bytes_total", "Bytes of frames made", status.frame_bytes);
  sheet.add("skipped_captures_total", "Captures that were not encoded", status.skipped_captures);
  sheet.add("hurried_frames_total", "Frames that gave up sharpness or size for want of cores",
            status.hurried_frames);
  sheet.add("anchors_total", "Anchors made", status.anchors);
  sheet.add("key_frames_total", "Key frames made, shared and join keys alike", status.keys);
  sheet.add("reports_total", "Reports heard from relays", status.reports);
  sheet.add("fleet_relays", "Relays attached", watch.hosts().totals().attached);
  const Census& census = watch.latest().audience;
  sheet.add_load("fleet", {.members = census.members,
                           .guests = census.guests(),
                           .free_seats = static_cast<std::uint32_t>(watch.latest().free_seats),
                           .lossy = census.on_poor_links});
  sheet.add_transports("fleet", census);
  sheet.add("fleet_freezes_total", "Freezes that viewers told of", watch.totals().freezes);
  sheet.add("fleet_refusals_total", "Joins refused", watch.totals().refusals);
  const Diagnosis diagnosis = diagnose(watch);
  add_encoders(sheet, watch);
  add_sound(sheet, watch.encoders().sound());
  add_relays(sheet, diagnosis);
  sheet.add_verdict(diagnosis.students);
  for (const Finding& finding : diagnosis.findings) sheet.add_verdict(finding);
  // The session of a relay that has restarted outlives it for a while.
  std::map<RelayId, ChildStatus> branches;
  for (const ChildStatus& child : status.children) {
    ChildStatus& kept = branches[child.relay];
    if (child.counted || !kept.counted) kept = child;
  }
  for (const auto& [id, child] : branches) {
    const Labels labels{{"relay", std::to_string(raw(child.relay))}, {"site", child.site}};
    sheet.add_load("branch", child.load, labels);
    sheet.add("branch_round_trip_seconds", "From the encoder to the relay", to_seconds(child.round_trip),
              labels);
    sheet.add("branch_loss_ratio", "Of packets from the encoder to the relay", child.loss, labels);
  }
  return sheet.text();
}

std::string relay_metrics(const std::string& stream, const RelayHooks& hooks) {
  const RelayStatus status = hooks.status();
  Sheet sheet("relay", stream, hooks.figures);
  if (!hooks.is_of_campus) sheet.add("relay_attached", "1 while it hears its parent", status.attached);
  sheet.add("relay_draining", "1 once it has been told to drain", status.draining);
  sheet.add("relay_children", "Relays that it feeds", status.children);
  sheet.add("relay_connections", "Viewers' connections, standbys included", status.connections);
  sheet.add_load("relay", status.own);
  sheet.add_transports("relay", status.census);
  sheet.add_capacity("relay_seats", status.capacity);
  sheet.add("relay_overloaded", "1 while it leaves frames out to keep up", status.own.overloaded);
  sheet.add("relay_freezes_total", "Freezes that its viewers told of", status.own.freezes);
  sheet.add("relay_refusals_total", "Joins refused", status.own.refusals);
  sheet.add("relay_redirects_total", "Joins sent to another relay", status.redirects);
  sheet.add("relay_sent_bytes_total", "Bytes sent to viewers", status.sent_bytes);
  sheet.add("relay_repair_bytes_total", "Bytes of parity and resends", status.repair_bytes);
  sheet.add("relay_dropped_connections_total", "Connections closed for misbehaving",
            status.dropped_connections);
  for (std::size_t i = 1; hooks.verifier != nullptr && i < kTicketFaultCount; ++i) {
    const auto fault = static_cast<TicketFault>(i);
    sheet.add("relay_ticket_refusals_total", "Requests refused for their ticket",
              hooks.verifier->refusals(fault), {{"reason", name(fault)}});
  }
  return sheet.text();
}

}  // namespace holdfast::inline service
