#pragma once

#include <memory>
#include <set>

#include "control/bulletin/bulletin.h"
#include "core/fleet/lecture_port.h"
#include "service/control_link/revocation_file.h"
#include "service/settings/access_settings.h"

namespace holdfast::inline service {

// All the revocations that a server knows of: from its file, from the bulletin, and while control is out of
// reach from the relays and from every server that it hears. So they go wherever a stream can, and neither an
// old disk nor a cut line to control lets anyone back in.
class RevocationKeeper {
 public:
  RevocationKeeper(HostId id, ServerPort& fleet) : id_(id), fleet_(fleet, LectureId{}) {}

  // What other servers tell it then outlasts a restart, until control is heard again. With an empty
  // `state_dir` it does not. `stored` is the bulletin that it starts with.
  void keep_on_disk(EventLoop& loop, const std::filesystem::path& state_dir, const Bulletin& stored);
  void take(const AccessSettings& settings);
  void take(const Bulletin& bulletin);
  // Call it a few times a second. `is_current` is as ControlLink's.
  void keep_house(Instant now, bool is_current);
  void on_message(Instant now, const Address& from, ByteView message);
  // For each datagram of a lecture.
  void hear(const Address& server) {
    if (!is_current_) neighbours_.insert(server);
  }

  // An encoder has no bulletin, so it asks its agent.
  [[nodiscard]] wire::Writer question() const;
  static std::optional<wire::Writer> agents_answer(ByteView question, const Revocations& known,
                                                   bool is_current);
  // Gives the `is_current` of an agent that has told all, and nothing if it must be asked again.
  std::optional<bool> take_agents_answer(ByteView answer);

  // Another object after each change.
  [[nodiscard]] const std::shared_ptr<const Revocations>& all() const { return all_; }
  // Since its start it has heard neither control, nor a relay that is not behind, nor all the relays.
  [[nodiscard]] bool is_behind(Instant now) const { return now < behind_until_; }

 private:
  void learn(const Revocations& more);
  void learn_from_server(const Revocations& more);
  void publish();
  void ask(const Address& server) { fleet_.send_to_server(server, question().view(), {}); }

  HostId id_;
  LecturePort fleet_;
  Revocations of_file_;
  Revocations of_campus_;
  std::uint64_t newest_stamp_ = 0;  // of those
  std::shared_ptr<const Revocations> all_ = std::make_shared<Revocations>();
  std::vector<Address> peers_;
  std::set<Address> neighbours_;  // heard since it last asked
  bool is_current_ = true;
  std::size_t asked_ = 0;
  Instant ask_at_ = kLongAgo;
  Instant behind_until_ = kNever;
  bool has_bulletin_ = false;
  std::set<Address> heard_out_;  // relays that have told it all that they know
  std::optional<RevocationFile> file_;
  std::shared_ptr<const Revocations> to_store_;  // the campus's, when another server last added to them
};

}  // namespace holdfast::inline service
