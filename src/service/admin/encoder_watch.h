#pragma once

#include "service/admin/watcher.h"

namespace holdfast::inline service {

// Why a standby could not take over, the most telling cause first.
enum class Shortfall : std::uint8_t { kNone, kSource, kRelays, kVoters, kLink, kPicture };

// What the leader made in one period.
struct Output {
  bool is_known = false;  // this encoder led, or heard the one that did
  double fps = 0;
  double mbps = 0;
  Duration common_age{};
  wire::MadeCounts made;
};

// The evidence on one lecture's encoders, of which the watcher is one.
class EncoderWatch {
 public:
  EncoderWatch(const Watcher& watcher, std::uint32_t own_id) : watcher_(watcher), id_(own_id) {}

  // `span` is the time since the last call.
  Output observe(EncoderStatus status, HeartbeatNews& news, Duration span);
  // If the other is out of reach, relays that are counted, and not here, are counted there.
  void set_attached_relays(std::uint32_t count) { attached_relays_ = count; }

  [[nodiscard]] std::uint32_t id() const { return id_; }
  // An encoder that has been replaced does not lead here, whatever it believes.
  [[nodiscard]] const EncoderStatus& status() const { return status_; }
  [[nodiscard]] const SoundReading& sound() const { return sound_; }
  [[nodiscard]] bool lacks_link() const { return lacks_link_; }
  // In place of the other encoder.
  [[nodiscard]] bool hears_itself() const { return hears_itself_; }

  // Nothing if the fleet has one encoder.
  [[nodiscard]] const std::optional<WatchedServer<wire::EncoderHeartbeat>>& peer() const { return peer_; }
  [[nodiscard]] std::uint32_t peer_id() const { return 3 - id_; }
  // It led when it stood still, and has had no word since of whether it was replaced.
  [[nodiscard]] bool is_lead_in_doubt() const { return is_lead_in_doubt_; }
  [[nodiscard]] bool leads() const { return status_.leads && !is_lead_in_doubt_; }
  // Nothing unless exactly one is known to lead.
  [[nodiscard]] std::optional<std::uint32_t> leader_id() const;
  // The leader's, or nothing if no leader is heard.
  [[nodiscard]] std::optional<SourceState> source() const;
  [[nodiscard]] Shortfall shortfall() const;
  // There is a standby that is ready, and has a live source.
  [[nodiscard]] bool can_take_over() const;
  // By the word of either encoder.
  [[nodiscard]] bool are_keys_blocked() const {
    return says_either(status_.keys_blocked, &wire::EncoderHeartbeat::keys_blocked);
  }
  [[nodiscard]] bool do_voters_differ() const {
    return says_either(status_.voters_differ, &wire::EncoderHeartbeat::voters_differ);
  }
  [[nodiscard]] const Jam& leaders_jam() const { return leaders_jam_; }
  // The last change of role that replaced a leader.
  [[nodiscard]] Instant takeover_at() const { return takeover_at_; }
  // The last start, pause or change of leader. Relays take a few seconds to find an encoder again.
  [[nodiscard]] Instant steady_since() const;
  // The times when relays had cause to go hungry.
  [[nodiscard]] std::vector<Outage> stops() const;

 private:
  [[nodiscard]] bool says_either(bool own, bool wire::EncoderHeartbeat::* peers) const {
    return own || (peer_ && peer_->is_present() && peer_->heartbeat.*peers);
  }
  void settle_claims(EncoderStatus& status, HeartbeatNews& news);
  [[nodiscard]] Output measure(const EncoderStatus& status, const HeartbeatNews& news, Duration span) const;
  void observe_peer(const EncoderStatus& status, const HeartbeatNews& news);

  const Watcher& watcher_;
  std::uint32_t id_;
  EncoderStatus status_;
  SoundReading sound_;
  bool lacks_link_ = false;
  bool hears_itself_ = false;
  std::optional<WatchedServer<wire::EncoderHeartbeat>> peer_;
  Instant peer_spoke_after_ = kLongAgo;
  std::uint32_t attached_relays_ = 0;
  Instant claimed_at_ = kNever;  // since when it has believed that it leads
  bool is_lead_in_doubt_ = false;
  bool has_had_leader_ = false;
  std::vector<Outage> role_changes_;  // of about the last minute
  Instant takeover_at_ = kLongAgo;
  Jam leaders_jam_;
};

}  // namespace holdfast::inline service
