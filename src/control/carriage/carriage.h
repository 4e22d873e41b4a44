#pragma once

#include "control/bulletin/bulletin.h"
#include "core/relay/relay.h"

// What a relay makes of the bulletin. None of it does I/O.
namespace holdfast::inline control {

// The relays that viewers may be sent to.
std::vector<ListedContact> contacts_in(const Bulletin& bulletin);

// One relay's part in one open lecture, with all that it may decide while control is away.
class Carriage {
 public:
  explicit Carriage(RelayId self) : self_(self) {}

  // Whether another relay's datagram calls this one in as a reserve.
  static bool is_call(ByteView datagram);

  void follow(const OpenLecture& lecture, const Bulletin& bulletin);
  // By a viewer or a call. A reserve then carries the lecture, until it has had no viewer for a while.
  void on_wanted(Instant now) { wanted_at_ = now; }
  // By a captioner, for whom any relay carries it.
  void on_posted(Instant now) { posted_at_ = now; }
  // Call it often while the relay carries the lecture, whose status and port these are.
  void keep_house(Instant now, const RelayStatus& status, ServerPort& port);

  // The lecture is on the record.
  [[nodiscard]] bool is_lit() const { return is_lit_; }
  // For the host to follow.
  [[nodiscard]] LecturePlan plan(Instant now) const;
  // Whether it must end the lecture without control's word. A clock can be wrong, and a control service that
  // is not heard can have made the lecture longer. So a presenter who may come back is waited for.
  [[nodiscard]] bool has_run_out(sys_seconds wall, SourceState source, Duration control_silence) const;

 private:
  RelayId self_;
  LecturePlan planned_;
  sys_seconds until_;
  bool is_lit_ = false;
  std::vector<Address> reserves_;
  Instant call_reserves_at_ = kLongAgo;
  Instant wanted_at_ = kLongAgo;
  Instant posted_at_ = kLongAgo;
};

}  // namespace holdfast::inline control
