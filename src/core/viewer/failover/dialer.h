#pragma once

#include "core/viewer/alarm.h"
#include "core/viewer/failover/contact_book.h"
#include "core/viewer/failover/link_set.h"
#include "core/viewer/viewer.h"

namespace holdfast::inline core {

// Opens connections: decides which relay to dial, by which carrier, and how often.
class Dialer {
 public:
  Dialer(const ViewerConfig& config, LinkSet& links, Alarm& alarm)
      : config_(config), links_(links), alarm_(alarm), contacts_(config.contacts) {}

  [[nodiscard]] ContactBook& contacts() { return contacts_; }
  void on_opened(Instant now, const Link& link);
  // It was dialed only so that it would open.
  [[nodiscard]] bool is_spent(const Link& link) const { return link.id == sure_socket_; }
  // From the join endpoint.
  void add_contact(const std::string& contact);
  void on_network_proven() { links_.effort().on_network_proven(); }
  // For a connection that has just opened. If there would be too many, it closes the one of least use.
  void make_room(Instant now);

  // Frames or a seat are needed, and no open connection has given them. It dials from `from` on.
  void begin_search(Instant from) {
    search_ = {.at = from};
    searches_from_ = from;
    guided_ = {};
  }
  // A relay has just said where the seats are, so until then no other is worth a dial.
  void follow_offers(Instant now, Instant until) {
    begin_search(now);
    guided_ = {now, until};
  }
  [[nodiscard]] bool has_offer_to_follow(Instant now) const {
    return now < guided_.until && search_.count == 0;
  }
  void spare_feeder_until(Instant until) { redial_feeder_at_ = until; }
  void search(Instant now);
  // These three dial by WebSocket, which costs little if it fails.
  void probe_silence(Instant now);
  void redial_counter(Instant now);
  void replace_if_shut(Instant now, Link& counter);
  void end_blind_probes(Instant now);
  // For when the feeder is well.
  void regain_probes(Instant now);
  void on_counter_reset(const std::string& contact, Carrier by) {
    reset_ = {.contact = contact, .tries_udp = by == Carrier::kWebTransport};
  }
  // These two are in no hurry, and back off.
  // `choose` names one of the relays that could be dialed by that carrier, or none.
  using SpareChoice = std::function<std::string(const std::vector<ContactBook::Entry>&, Carrier)>;
  void find_spare(Instant now, const SpareChoice& choose);
  // Its waits between such dials have grown to their longest, so the trouble is not a passing one.
  [[nodiscard]] bool has_long_sought_spare() const;
  void try_best_carrier(Instant now, const std::string& contact);
  // The relay did not know the viewer, so no silence of that relay's shows that UDP has stopped.
  void on_new_seat() {
    has_udp_worked_ = false;
    if (has_udp_ever_opened_) upgrade_ = {};
  }
  void on_best_carrier() {
    upgrade_.count = 0;
    has_udp_worked_ = true;
  }

 private:
  struct Backoff {
    // Waits `first` after the first try, and twice as long after each further one.
    void step(Instant now, Duration first, Duration longest) {
      at = now + std::min(first * (1 << std::min(count++, 16)), longest);
    }

    Instant at = kLongAgo;
    int count = 0;
  };

  struct Reset {
    std::string contact;  // empty if there is none
    Instant next_at = kLongAgo;
    Instant until = kNever;
    bool tries_udp = false;
  };

  struct Guided {
    Instant from = kLongAgo;
    Instant until = kLongAgo;
  };

  bool waits_in_line(Instant now);
  void race_first_handshake(Instant now);
  void offset_failed_sockets(Instant now);
  [[nodiscard]] bool works(Instant now, Carrier carrier) const;
  bool may_use_webtransport(Instant now, bool is_blind);
  [[nodiscard]] bool is_linked(Instant now, const std::string& contact, Carrier carrier) const;
  bool dial_other(Instant now, Carrier carrier);
  Link& dial(Instant now, const std::string& contact, Carrier carrier);

  const ViewerConfig& config_;
  LinkSet& links_;
  Alarm& alarm_;
  ContactBook contacts_;
  Instant redial_feeder_at_ = kLongAgo;
  Instant searches_from_ = kLongAgo;
  Instant heard_at_ = kNever;  // from any relay, or else when it first searched
  Guided guided_;
  Backoff search_;
  Backoff redial_;
  Reset reset_;
  Instant regained_at_ = kLongAgo;
  std::vector<Instant> blind_sockets_;  // since a WebSocket last opened
  std::size_t unopened_sockets_ = 0;    // dialed by a search since then, while a relay was heard
  std::optional<ConnectionId> sure_socket_;
  Backoff spare_;
  Backoff upgrade_;
  bool has_udp_worked_ = false;
  bool has_udp_ever_opened_ = false;
  bool has_opened_any_ = false;
};

}  // namespace holdfast::inline core
