#include "lab/sim/simulation.h"

#include <boost/container/flat_map.hpp>
#include <map>
#include <stdexcept>

#include "lab/check/check.h"
#include "lab/sim/control_service.h"
#include "lab/sim/encoder_station.h"
#include "lab/sim/relay_station.h"
#include "lab/sim/viewer_station.h"
#include "lab/world/notes.h"
#include "lab/world/schedule.h"
#include "transport/net/process_room.h"

namespace holdfast::inline lab {
namespace sim {
namespace {

constexpr std::uint32_t kViewersPerShard = 160;
constexpr std::uint32_t kLecturesPerShard = 8;
constexpr std::size_t kViewersPerThread = 250;
constexpr double kRecordBytesPerViewerFrame = 45;

// Or a long run would fail only once it had filled the disk.
void require_room(const World& world, const RecordStore& store) try {
  double frames = 0;
  for (const ViewerPlan& plan : world.viewers()) {
    const Lecture& lecture = world.lectures()[plan.lecture];
    const TrueTime until = std::min({plan.leave_at, lecture.until, world.end()});
    frames += to_seconds(std::max(until - plan.join_at, Duration{})) * lecture.stream.fps;
  }
  store.require_room(frames * kRecordBytesPerViewerFrame);
} catch (const std::runtime_error& error) {
  throw std::runtime_error(std::string("duration_s: ") + error.what() + "; name another disk with --records");
}

class Simulation final : Observer {
 public:
  Simulation(const World& world, RecordStore& store, const SimulationOptions& options)
      : world_(world),
        options_(options),
        schedule_(world),
        network_(world),
        setting_{world,
                 store,
                 network_.least_delay(),
                 options.real_quic,
                 options.gauge_cpu,
                 options.stuck_workers,
                 options.relay_start_up},
        viewers_(world.viewers().size()) {
    place_encoders();
    std::vector<std::vector<const ViewerPlan*>> by_home(world.relays().size());
    for (const ViewerPlan& plan : world.viewers()) {
      if (plan.group && world.groups()[*plan.group].first_viewer != plan.index) continue;
      by_home[world.position(plan.contacts.front())].push_back(&plan);
    }
    for (const RelayPlan& relay : world.relays()) place_relay(relay.id, by_home[world.position(relay.id)]);
    if (world.names_lectures()) place_control();
  }

  SimulationFigures run() {
    const auto started = std::chrono::steady_clock::now();
    const unsigned threads = choose_threads();
    network_.start(threads);
    note_world(world_, {}, setting_.store);
    for (TrueTime next_progress = 1s; network_.now() < world_.end();) {
      if (schedule_.next_due() <= network_.now()) start_faults();
      if (control_ && control_->next_due() <= network_.now()) control_->run(network_.now());
      network_.advance(
          std::min({schedule_.next_due(), control_ ? control_->next_due() : kForever, world_.end()}),
          std::min(schedule_.earliest_due(network_.now()), world_.end()));
      for (const auto& [party, encoder] : encoders_) {
        for (const TrueTime made_at : encoder->take_key_frames())
          schedule_.on_key_frame(made_at, party.lecture());
      }
      if (options_.progress && network_.now() >= next_progress) {
        options_.progress(network_.now());
        next_progress += 1s;
      }
    }
    network_.settle();
    note_outcome();
    const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - started;
    SimulationFigures figures{threads, elapsed.count()};
    for (const auto& [party, encoder] : encoders_) {
      figures.root_sent_bytes += encoder->traffic().sent_bytes;
      figures.root_received_bytes += encoder->traffic().received_bytes;
      figures.root_busy_s += std::chrono::duration<double>(encoder->busy()).count();
    }
    for (const auto& [first, machine] : machines_)
      (first.is_encoder() ? figures.encoder_cards : figures.relay_cards).push_back(machine.seconds());
    return figures;
  }

 private:
  [[nodiscard]] bool is_admitted(std::uint32_t viewer) const override {
    return viewers_[viewer]->node(viewer).admitted(network_.now());
  }

  [[nodiscard]] std::uint32_t newest_maker(std::uint32_t lecture) const override {
    const auto made_at = [&](std::uint32_t slot) {
      return encoders_.at(Party::encoder(slot, lecture))->last_made();
    };
    return made_at(world_.encoder_count(lecture) - 1) > made_at(0) ? 1 : 0;
  }

  [[nodiscard]] RelayId hub() const override {
    return choose_hub(world_,
                      [&](RelayId relay) { return relays_[world_.position(relay)]->work(network_.now()); });
  }

  template <typename Kind, typename... Arguments>
  Kind* place(Shard& shard, const std::vector<Party>& parties, Duration delay, Arguments&&... arguments) {
    auto station = std::make_unique<Kind>(setting_, std::forward<Arguments>(arguments)...);
    Kind* placed = station.get();
    network_.add(shard, std::move(station), parties, delay);
    return placed;
  }

  void place_encoders() {
    std::array<Shard*, 2> shards{};
    for (const Party party : world_.servers()) {
      if (!party.is_encoder()) continue;
      Shard*& shard = shards.at(party.slot());
      if (shard == nullptr || (party.lecture() % kLecturesPerShard == 0 && !world_.scenario().hosts))
        shard = &network_.add_shard();
      encoders_[party] = place<EncoderStation>(*shard, {party}, {}, party);
      put_on_machine(*encoders_[party], Party::encoder(party.slot()));
    }
  }

  void put_on_machine(ServerStation& station, Party first_server) {
    if (world_.scenario().hosts)
      station.run_on(machines_.try_emplace(first_server, world_, first_server).first->second);
  }

  void place_control() {
    control_.emplace(setting_, network_);
    for (RelayStation* relay : relays_) control_->enlist(*relay);
    for (const auto& [party, encoder] : encoders_) control_->enlist(*encoder);
  }

  ViewerLog& log_of(const Shard& shard, std::uint32_t lecture) {
    ViewerLog& log = logs_[{&shard, lecture}];
    if (!log.recorder) {
      log.recorder = setting_.store.open_log(
          {.role = NodeRole::kViewers, .lecture = world_.lectures()[lecture].id}, log.stamp);
    }
    return log;
  }

  // `at_home` holds viewers, and the first viewer of each group.
  void place_relay(RelayId id, const std::vector<const ViewerPlan*>& at_home) {
    Shard* shard = &network_.add_shard();
    const std::uint32_t site = world_.relay(id).site;
    if (const std::optional<UplinkSpec>& spec = world_.scenario().sites[site].uplink) {
      const auto& [its_shard, uplink] =
          uplinks_.try_emplace(site, shard, std::make_shared<SiteUplink>(*spec)).first->second;
      relays_.push_back(place<RelayStation>(*its_shard, {Party::relay(id)}, {}, id));
      relays_.back()->share_uplink(uplink);
    } else {
      relays_.push_back(place<RelayStation>(*shard, {Party::relay(id)}, {}, id));
    }
    put_on_machine(*relays_.back(), Party::relay(id));
    std::uint32_t in_shard = 0;
    for (const ViewerPlan* first : at_home) {
      if (in_shard >= kViewersPerShard) {
        shard = &network_.add_shard();
        in_shard = 0;
      }
      const std::uint32_t count = first->group ? world_.groups()[*first->group].size : 1;
      place_viewers(*shard, first->index, count);
      in_shard += count;
    }
  }

  void place_viewers(Shard& shard, std::uint32_t first, std::uint32_t count) {
    std::vector<Party> parties;
    Duration delay = kForever;
    for (std::uint32_t index = first; index < first + count; ++index) {
      parties.push_back(Party::viewer(index));
      delay = std::min(delay, setting_.propagation(index, world_.viewers()[index].contacts.front()));
    }
    std::fill_n(viewers_.begin() + first, count,
                place<ViewerStation>(shard, parties, delay, first, count,
                                     log_of(shard, world_.viewers()[first].lecture)));
  }

  [[nodiscard]] unsigned choose_threads() const {
    const std::size_t useful =
        std::min<std::size_t>(world_.viewers().size() / kViewersPerThread, measure_room().busy_threads());
    return std::clamp<std::size_t>(options_.threads > 0 ? options_.threads : useful, 1,
                                   network_.shard_count());
  }

  void start_faults() {
    network_.settle();
    for (const Fault& fault : schedule_.take_due(network_.now(), *this)) {
      note_fault(world_, fault, {}, setting_.store);
      const std::uint32_t index = fault.target.index;
      if (control_ && fault.target.is_server()) control_->apply(fault);
      switch (fault.target.role) {
        case Party::Role::kControl:
          continue;
        case Party::Role::kGroup:
          viewers_[world_.groups()[index].first_viewer]->shared_link().apply(fault);
          continue;
        case Party::Role::kEncoder:
          encoders_.at(fault.target)->apply(fault);
          break;
        case Party::Role::kRelay:
          relays_[world_.position(RelayId{index})]->apply(fault);
          break;
        case Party::Role::kViewer:
          viewers_[index]->node(index).suffer(fault);
          break;
      }
      network_.touch(fault.target);
    }
  }

  void note_outcome() {
    std::vector<std::uint64_t> sent(viewers_.size());
    for (const RelayStation* relay : relays_) {
      relay->add_sent_bytes(sent);
      for (const Fault& stop : relay->forced_stops()) note_fault(world_, stop, {}, setting_.store);
    }
    for (std::uint32_t viewer = 0; viewer < viewers_.size(); ++viewer) {
      for (const LifeNote& life : viewers_[viewer]->node(viewer).lives()) setting_.store.note(life);
      setting_.store.note(ViewerBytesNote{viewer, sent[viewer]});
    }
    ServerBytesNote between_servers;
    for (const RelayStation* relay : relays_) between_servers.bytes += relay->traffic().sent_payload_bytes;
    for (const auto& [party, encoder] : encoders_)
      between_servers.bytes += encoder->traffic().sent_payload_bytes;
    setting_.store.note(between_servers);
    setting_.store.note(RunEndNote{world_.end()});
  }

  const World& world_;
  const SimulationOptions& options_;
  Schedule schedule_;
  std::map<std::pair<const Shard*, std::uint32_t>, ViewerLog> logs_;
  std::map<Party, Machine> machines_;  // by the first server of each
  Network network_;
  Setting setting_;
  boost::container::flat_map<Party, EncoderStation*> encoders_;
  std::vector<RelayStation*> relays_;
  std::map<std::uint32_t, std::pair<Shard*, std::shared_ptr<SiteUplink>>> uplinks_;  // by site
  std::vector<ViewerStation*> viewers_;
  std::optional<ControlService> control_;
};

}  // namespace
}  // namespace sim

SimulationFigures simulate(const World& world, RecordStore& store, const SimulationOptions& options) {
  if (options.real_quic && world.viewers().size() > kMaxRealQuicViewers) {
    throw std::runtime_error("--quic: runs at most " + std::to_string(kMaxRealQuicViewers) +
                             " viewers, and the scenario has " + std::to_string(world.viewers().size()));
  }
  sim::require_room(world, store);
  return sim::Simulation(world, store, options).run();
}

Report simulate_and_check(const Scenario& scenario, std::uint64_t seed, const SimulationOptions& options) {
  const auto store = make_memory_store();
  const SimulationFigures figures = simulate(World(scenario, seed), *store, options);
  return check_records(store->read(), {.threads = figures.threads});
}

}  // namespace holdfast::inline lab
