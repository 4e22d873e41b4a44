#include "lab/trial/local_campus.h"

#include "control/plan/durable_file.h"
#include "service/access/secrets.h"
#include "transport/net/addresses.h"

namespace holdfast::inline lab {
namespace {

constexpr Duration kLongestWaitForTheRun = 10min;
constexpr int kUnreachable = 502;

}  // namespace

LocalCampus::LocalCampus(const World& world, CampusAddresses addresses, std::string control,
                         const std::string& fleet_secret)
    : world_(world),
      addresses_(std::move(addresses)),
      control_(std::move(control)),
      signing_key_(make_secret()),
      poster_(control_, {.fleet_secret = fleet_secret}),
      calls_({.listen = loopback_address(0),
              .handler = [this](const HttpRequest& call) { return carry(call); },
              .max_connections = kMaxHosts,
              .may_send_much = [](const HttpRequest& /*head*/) { return true; }}) {
  const auto early = timetable(WallClock().now() + kLongestWaitForTheRun, 1);
  for (const Party server : world.servers()) {
    disks_[server].store({}, early);
    if (server.is_relay()) disks_to_write_.insert(server);
  }
}

std::shared_ptr<const Bulletin> LocalCampus::timetable(TrueTime start, std::uint64_t revision) const {
  Bulletin bulletin = first_bulletin(world_, start, addresses_);
  add_front_door(world_, bulletin);
  bulletin.revision = revision;
  for (auto& [each, lecture] : bulletin.lectures) lecture.plan.revision = revision;
  return std::make_shared<Bulletin>(std::move(bulletin));
}

std::filesystem::path LocalCampus::folder_of(Party server) const {
  return state_.path() / (server.is_relay() ? std::to_string(server.index) : "control");
}

void LocalCampus::write_disk(Party server) {
  const std::shared_ptr<const Bulletin> bulletin = bulletin_of(server);
  if (!server.is_relay()) catalogue_.reset();
  std::filesystem::remove_all(folder_of(server));
  std::filesystem::create_directory(folder_of(server));
  if (!server.is_relay()) {
    catalogue_.emplace(folder_of(server) / "catalogue.sqlite").catch_up(*bulletin);
  } else if (bulletin->revision != 0) {
    const std::string text = sign_bulletin(*bulletin, key_);
    replace_file(folder_of(server) / (format_host_id(host_of(RelayId{server.index})) + ".bulletin"),
                 Bytes(text.begin(), text.end()));
  }
}

void LocalCampus::enlist(Party server, Launch& launch) {
  if (disks_to_write_.erase(server) > 0) write_disk(server);
  const std::string control = server.is_relay() ? format_address(loopback_address(calls_.port())) : control_;
  launch.environment.insert(
      launch.environment.end(),
      {"HOLDFAST_CONTROL_ADDRESS=" + control, "HOLDFAST_CONTROL_PUBLIC_KEYS=" + key_.public_key(),
       "HOLDFAST_FLEET_STATE_DIR=" + folder_of(server).string()});
  if (!server.is_relay()) launch.environment.push_back("HOLDFAST_CONTROL_SIGNING_KEYS=" + signing_key_);
}

void LocalCampus::begin(const RunClock& clock) {
  const auto bulletin = timetable(clock.start(), 2);
  catalogue_.emplace(folder_of(Party::control()) / "catalogue.sqlite").catch_up(*bulletin);
  const std::scoped_lock lock(mutex_);
  for (auto& [server, disk] : disks_) disk.store({}, bulletin);
  clock_ = clock;
}

void LocalCampus::apply(const Fault& fault) {
  const std::scoped_lock lock(mutex_);
  paths_.apply(fault);
  if (fault.kind != Disruption::kKill || fault.state == DiskState::kKept || fault.target.is_encoder()) return;
  disks_.at(fault.target).apply(fault);
  disks_to_write_.insert(fault.target);
}

void LocalCampus::tend(TrueTime now) {
  // As by `holdfast lecture end`, since a booking has only whole seconds.
  for (const Lecture& lecture : world_.lectures()) {
    if (now >= lecture.until && ended_.insert(lecture.id).second)
      catalogue_->advance(lecture.id, BookedLecture::State::kEnded);
  }
  if (now < agents_call_at_) return;
  agents_call_at_ = now + kHostReportPeriod;
  std::shared_ptr<const Bulletin> newest = bulletin_of(Party::control());
  if (catalogue_->revisions().bulletin > newest->revision)
    newest = std::make_shared<Bulletin>(catalogue_->bulletin());
  const std::scoped_lock lock(mutex_);
  for (auto& [server, disk] : disks_) {
    if (server.is_relay() || disk.read()->revision >= newest->revision) continue;
    if (server == Party::control() || paths_.connects(now, server)) disk.store(now, newest);
  }
}

std::shared_ptr<const Bulletin> LocalCampus::bulletin_of(Party server) {
  const std::scoped_lock lock(mutex_);
  return disks_.at(server).read();
}

HttpResponse LocalCampus::carry(const HttpRequest& call) try {
  if (call.path() != "/reports")
    return {.status = static_cast<int>(poster_.post(call.target, call.body).status)};
  HostReport report = read_report(call.body);
  const Party relay = Party::relay(RelayId{report.offer.id.number});
  // Or the relays would reach one another around the switch.
  report.offer.address = addresses_.of_server(relay);
  if (const std::scoped_lock lock(mutex_); !clock_ || !paths_.connects(clock_->now(), relay))
    return {.status = kUnreachable, .body = "no route"};
  Poster::Answer answer = poster_.post(call.target, write_report(report));
  if (answer.status == 200) {
    auto bulletin = std::make_shared<Bulletin>(open_bulletin(answer.body, std::vector{key_.public_key()}));
    const std::scoped_lock lock(mutex_);
    disks_.at(relay).store(clock_->now(), std::move(bulletin));
  }
  return {.status = static_cast<int>(answer.status), .body = std::move(answer.body)};
} catch (const std::exception& error) {
  return {.status = kUnreachable, .body = error.what()};
}

}  // namespace holdfast::inline lab
