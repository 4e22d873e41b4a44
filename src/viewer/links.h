#pragma once

#include <list>
#include <optional>

#include "base/random.h"
#include "viewer/contact_book.h"
#include "viewer/link.h"
#include "viewer/playout.h"
#include "viewer/viewer.h"

namespace holdfast {

// Keeps a viewer seated at a relay that works. When its own relay falls silent it keeps that seat and watches
// through a stand-in, since going back costs nothing and moving costs a key.
class Links {
 public:
  Links(const ViewerConfig& config, const Playout& playout, ViewerHost& host, Recorder& recorder);

  Link* find(ConnectionId id);
  void on_opened(Instant now, Link& link);
  void on_closed(Instant now, Link& link);
  void on_notice(Instant now, Link& link, const wire::Notice& notice);
  void on_refusal(Instant now, Link& link, const wire::Refusal& refusal);
  // The viewer's own code did not run for a while, so the silence so far says nothing about the relay.
  void on_woken(Instant now, Instant slept_from);
  void add_contact(const std::string& contact) { contacts_.add(contact); }
  void leave();

  void poll(Instant now);
  [[nodiscard]] Instant deadline() const { return deadline_; }
  wire::ViewerReport next_report(const Link& link);

  [[nodiscard]] std::list<Link>& all() { return links_; }
  [[nodiscard]] const Link* own() const { return own_; }
  [[nodiscard]] const Link* serving() const { return stand_in_ != nullptr ? stand_in_ : own_; }
  [[nodiscard]] std::optional<RefusalReason> refusal() const { return refusal_; }
  [[nodiscard]] Instant retry_at() const { return retry_at_; }

 private:
  struct Search {
    Instant began_at;
    Instant next_dial_at;
    Instant next_fallback_at;
    std::uint32_t dials = 0;
    std::uint32_t redirects = 0;
    Instant redirected_at = kLongAgo;  // first
    std::string last_contact;
  };

  // True once `at` has come. Until then it makes sure that poll() runs again at that instant.
  bool reached(Instant now, Instant at);
  bool has_working_stand_in(Instant now);
  bool is_silent(Instant now, const Link& link);
  bool is_failing(Instant now, const Link& link);
  void choose_between_seats(Instant now);
  void search(Instant now);
  void ask(Instant now);
  void dial_next(Instant now);
  void rest(Instant now);
  void dial(Instant now, const std::string& contact, Carrier carrier);
  [[nodiscard]] std::uint32_t redirects_claimed(Instant now) const;
  void say_hello(Instant now, Link& link);
  void hold_refusal();
  void close(Link& link);
  void forget(Link& link);

  template <typename Predicate>
  void close_if(Predicate is_unwanted) {
    for (auto link = links_.begin(); link != links_.end();) {
      Link& each = *link++;
      if (is_unwanted(each)) close(each);
    }
  }

  const ViewerConfig& config_;
  const Playout& playout_;
  ViewerHost& host_;
  Recorder& recorder_;
  Random random_;
  ContactBook contacts_;
  std::list<Link> links_;
  Link* own_ = nullptr;
  Link* stand_in_ = nullptr;
  std::optional<Search> search_;
  Carrier carrier_;
  std::uint32_t carrier_failures_ = 0;
  bool carrier_proven_ = false;
  std::uint64_t connections_ = 0;
  std::uint64_t reports_ = 0;
  SessionId keyed_in_{};
  bool handed_over_ = false;
  bool must_record_asking_ = true;
  bool left_ = false;
  std::optional<RefusalReason> refusal_;
  Instant refused_at_ = kLongAgo;
  Instant retry_at_ = kLongAgo;

  Instant next_standby_at_ = kLongAgo;
  Instant deadline_ = kLongAgo;
};

}  // namespace holdfast
