#pragma once

#include "control/bulletin/bulletin.h"
#include "core/fleet/server_port.h"

namespace holdfast::inline control {

// Ends a lecture whose time is over and whose presenter has gone, when control does not. Control confirms a
// longer lecture only once some relay keeps that, so the word of every relay shows that it has confirmed
// none. A relay that knows of the end keeps telling the others, which may have restarted. It does no I/O.
class EndVote {
 public:
  struct Time {
    sys_seconds wall;
    bool is_controls = false;  // it has run on from control's word, whatever this host's clock says
    Duration control_silence{};
  };

  explicit EndVote(RelayId self) : self_(self) {}

  void follow(const OpenLecture& lecture, const Bulletin& bulletin);
  // Call it often. `is_deserted` says that this relay has the stream, and that has no source.
  void keep_house(Instant now, const Time& time, bool is_deserted, ServerPort& port);
  // This relay consents to an end only once it has been fed no live source for 10 s.
  void set_live(bool is_live) { is_live_ = is_live; }
  // False if the datagram is something else.
  bool on_message(const Address& from, ByteView datagram, ServerPort& port);

  // The relays have ended it, when it was booked until then. That does not bind one who knows of a later end.
  void take_end(sys_seconds until);
  // Of the end, if there is one.
  void tell(const Address& relay, ServerPort& port) const;

  // It may have told another relay that the time is over, and that one may have ended the lecture.
  [[nodiscard]] bool has_voted() const { return has_voted_ || end_; }
  // Once the relays have ended it, until when it was booked then.
  [[nodiscard]] std::optional<sys_seconds> end() const { return end_; }

 private:
  [[nodiscard]] bool is_won(Instant now) const;

  RelayId self_;
  sys_seconds until_;
  std::optional<sys_seconds> end_;
  std::vector<Address> others_;
  std::size_t told_ = 0;
  std::map<RelayId, Address> voters_;
  std::map<RelayId, Address> awaited_;
  bool is_live_ = false;
  bool may_consent_ = false;
  bool is_recalled_ = false;
  bool is_sound_ = false;
  bool is_overdue_ = false;
  bool has_controls_time_ = false;
  bool is_time_vouched_for_ = false;
  bool has_voted_ = false;
  Instant deserted_since_ = kNever;
  Instant unfed_since_ = kNever;
  Instant ask_at_ = kLongAgo;
};

}  // namespace holdfast::inline control
