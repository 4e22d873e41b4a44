#pragma once

#include "control/bulletin/control_key.h"
#include "control/store/catalogue.h"
#include "lab/trial/fleet_switch.h"
#include "lab/trial/process.h"
#include "lab/trial/scratch_folder.h"
#include "lab/world/campus.h"
#include "service/control_link/poster.h"
#include "transport/http/server.h"

namespace holdfast::inline lab {

// The world around a real control service: it books the scenario's lectures, keeps the hosts' disks, and
// carries their calls. It belongs to one thread.
class LocalCampus {
 public:
  // `control` is the HOST:PORT that the service is to listen on.
  LocalCampus(const World& world, CampusAddresses addresses, std::string control,
              const std::string& fleet_secret);

  // Makes control or a relay one of this campus, and leaves its disk as its last kill asks.
  void enlist(Party server, Launch& launch);
  // Until the run begins, the hosts have a bulletin with a later start, and cannot reach control.
  void begin(const RunClock& clock);
  // Takes every fault of a server.
  void apply(const Fault& fault);
  // Call it often while control runs.
  void tend(TrueTime now);
  // The newest that the encoder's agent would have.
  [[nodiscard]] std::shared_ptr<const Bulletin> bulletin_of(Party server);

 private:
  [[nodiscard]] std::shared_ptr<const Bulletin> timetable(TrueTime start, std::uint64_t revision) const;
  [[nodiscard]] std::filesystem::path folder_of(Party server) const;
  void write_disk(Party server);
  HttpResponse carry(const HttpRequest& call);

  const World& world_;
  CampusAddresses addresses_;
  std::string control_;
  std::string signing_key_;
  ControlKey key_{signing_key_};
  ScratchFolder state_;
  std::optional<Catalogue> catalogue_;
  std::set<Party> disks_to_write_;
  std::set<LectureId> ended_;
  TrueTime agents_call_at_{};
  std::mutex mutex_;  // guards the next three, which the calls' thread uses too
  std::optional<RunClock> clock_;
  ControlPaths paths_{world_};
  std::map<Party, BulletinDisk> disks_;
  Poster poster_;
  HttpServer calls_;
};

}  // namespace holdfast::inline lab
