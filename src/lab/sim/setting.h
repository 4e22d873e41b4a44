#pragma once

#include <string>

#include "core/base/address.h"
#include "lab/sim/endpoint.h"
#include "lab/sim/simulation.h"
#include "lab/world/campus.h"
#include "lab/world/timetable.h"
#include "service/records/record_store.h"

namespace holdfast::inline lab::sim {

// Stamps records with the time of whichever node is running.
class StampClock final : public TrueClock {
 public:
  [[nodiscard]] TrueTime now() const override { return now_; }
  void set(TrueTime now) { now_ = now; }

 private:
  TrueTime now_{};
};

// Of revision 0 if the scenario names no lectures, and so has no control service.
std::shared_ptr<const Bulletin> first_simulated_bulletin(const World& world);

// What all nodes of one run share.
struct Setting {
  const World& world;
  RecordStore& store;
  Duration least_delay;
  bool real_quic = false;
  decltype(SimulationOptions::gauge_cpu) gauge_cpu;
  std::vector<StuckWorker> stuck_workers;
  Duration relay_start_up{};
  std::vector<PlacedLecture> timetable = place_timetable(world);
  std::shared_ptr<const Bulletin> first_bulletin = first_simulated_bulletin(world);

  [[nodiscard]] Duration propagation(std::uint32_t viewer, RelayId relay) const {
    return std::max(world.propagation(world.viewers()[viewer], relay), least_delay);
  }
  [[nodiscard]] std::unique_ptr<Endpoint> make_endpoint(Side side, bool tcp, std::uint32_t viewer,
                                                        RelayId relay, TrueTime now,
                                                        EndpointHost& host) const;
};

Address address_of(Party server);
Party server_at(const Address& address);

// A relay that makes its own certificates numbers them from 1. A viewer's connection has the number that it
// pins in the top byte of its own. A page's first contacts are fresh, and so suit any.
inline constexpr std::uint8_t kAnyCertificate = 0;
inline constexpr unsigned kCertificateShift = 24;

std::string contact_of(RelayId relay, std::uint8_t certificate = kAnyCertificate);
// As a config or a bulletin lists it.
std::string listed_contact(const World& world, RelayId relay);
std::uint8_t certificate_at(std::string_view contact);
RelayId relay_at(std::string_view contact);

}  // namespace holdfast::inline lab::sim
