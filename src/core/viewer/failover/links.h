#pragma once

#include <optional>

#include "core/repair/assembler.h"
#include "core/viewer/failover/blackout.h"
#include "core/viewer/failover/carrier_choice.h"
#include "core/viewer/failover/feeder_choice.h"
#include "core/viewer/failover/refusals.h"
#include "core/viewer/failover/search.h"
#include "core/viewer/failover/spares.h"
#include "core/viewer/playout/playout.h"

namespace holdfast::inline core {

// Keeps a viewer fed. Each poll compares the links with what is wanted, which is one feeder that is well, and
// takes the steps between. The feeder changes at once and at no cost, since the counter need not follow it.
class Links {
 public:
  Links(const ViewerConfig& config, const Playout& playout, ViewerHost& host, Recorder& recorder);

  Link* find(ConnectionId id) { return set_.find(id); }
  void on_opened(Instant now, Link& link);
  void on_closed(Instant now, Link& link);
  void on_wait_ack(Instant now, Link& link, const wire::WaitAck& ack);
  // The relay has granted a request that the viewer took for refused.
  void on_unawaited_notice(Link& link);
  void on_notice(Instant now, Link& link, const wire::Notice& notice);
  void on_refusal(Instant now, Link& link, const wire::Refusal& refusal);
  void on_frame(Instant now, Link& link, const FrameHeader& frame);
  void on_key_piece(Instant now, const Link& link, const wire::FrameTag& key);
  void set_begun_key(Instant now, const Assembler::BegunKey& key);
  [[nodiscard]] Instant key_began_at() const { return key_began_at_; }
  // The viewer's own code did not run for a while, so the silence so far says nothing about the relay.
  void on_woken(Instant now, Instant slept_from);
  void add_contact(const std::string& contact) { dialer_.add_contact(contact); }
  void on_network_proven() { dialer_.on_network_proven(); }
  void leave(bool may_return);

  void poll(Instant now);
  [[nodiscard]] Instant deadline() const { return alarm_.at(); }
  wire::ViewerReport next_report(Instant now, const Link& link);

  [[nodiscard]] std::list<Link>& all() { return set_.all(); }
  [[nodiscard]] const Link* feeder() const { return set_.feeder(); }
  [[nodiscard]] Instant next_word_at(Instant spoke_at) const { return blackout_.next_word_at(spoke_at); }
  [[nodiscard]] bool is_member() const { return counter_.is_member(); }
  [[nodiscard]] Instant key_pays_from(const Link& link) const { return counter_.held_until(link); }
  [[nodiscard]] bool has_spare() const { return spares_.count() > 0; }
  [[nodiscard]] std::optional<RefusalReason> refusal() const { return refusals_.answer(); }
  [[nodiscard]] bool is_stranded() const { return refusals_.is_stranded(); }
  [[nodiscard]] SeatPass pass() const { return pass_; }
  [[nodiscard]] Instant asked_at() const { return refusals_.asked_at(); }
  [[nodiscard]] Instant retry_at() const { return refusals_.retry_at(); }

 private:
  void on_sent_elsewhere(Instant now, Link& link, const wire::Refusal& refusal);
  void on_no_key(Instant now, Link& link);
  Need find_need(Instant now);
  void keep_one_place();
  [[nodiscard]] bool is_queued_at(Instant now, const Link& link) const;
  bool speaks(Instant now, const Link& link);
  void say_hello(Instant now, Link& link);

  const ViewerConfig& config_;
  const Playout& playout_;
  ViewerHost& host_;
  Alarm alarm_;
  LinkSet set_;
  Blackout blackout_{set_};
  Dialer dialer_;
  Counter counter_{set_, alarm_};
  Spares spares_{set_, dialer_, counter_};
  FeederChoice choice_{playout_, set_, dialer_, counter_, alarm_, Random(config_.seed).fork(2).unit()};
  CarrierChoice carriers_{set_};
  Refusals refusals_;
  Search search_{playout_, set_, dialer_, counter_, choice_, refusals_, alarm_};

  Need need_ = Need::kNothing;
  std::uint64_t reports_ = 0;
  SeatPass pass_;
  Assembler::BegunKey begun_key_;
  Instant key_began_at_ = kNever;
  ConnectionId queue_{};  // to the one relay that tells the fleet if it is owed a seat
  wire::Audience audience_;
  std::uint16_t home_site_ = 0;
  std::uint32_t kbps_ = 0;
  bool do_large_datagrams_pass_ = false;
  bool left_ = false;
};

}  // namespace holdfast::inline core
