#include "lab/swarm/directory.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "core/base/terms.h"
#include "core/wire/lecture_id.h"
#include "transport/net/clock.h"

namespace holdfast::inline lab {
namespace {

constexpr Duration kRefreshPeriod = 1s;
// Hundreds of swarms start at once, and one that gave up early would only queue again.
constexpr Duration kAnswerTime = 4s;
constexpr Duration kPatience = 5s;
constexpr Duration kStep = 50ms;
// A hundred swarms that each asked a thousand relays every second would be a load of their own.
constexpr std::size_t kAskedAtOnce = 64;

template <typename Value>
Value or_throw(tl::expected<Value, std::string> result, std::string_view subject) {
  if (!result) throw std::runtime_error(fmt::format("relay {}: {}", subject, result.error()));
  return *std::move(result);
}

WebTarget parse_relay(std::string_view text, std::string path) {
  std::string_view rest = text;
  const bool tls = rest.starts_with("https://");
  if (tls || rest.starts_with("http://")) rest.remove_prefix(rest.find('/') + 2);
  if (rest.ends_with('/')) rest.remove_suffix(1);
  const HostPort place = or_throw(parse_host_port(rest), text);
  return {or_throw(resolve_address(place), text), place, tls, std::move(path)};
}

bool is_in_the_clear(const WebTarget& target) {
  return !target.tls && !is_loopback(target.address);
}

}  // namespace

void adopt_booked_ids(World& world, const FleetAccess& access) {
  if (!world.names_lectures() || access.lecture_tickets.size() != world.lectures().size()) return;
  WebClient client(access.ca_file);
  for (std::uint32_t lecture = 0; lecture < access.lecture_tickets.size(); ++lecture) {
    const WebTarget join =
        parse_relay(access.relays.at(0), "/join?ticket=" + access.lecture_tickets[lecture]);
    if (is_in_the_clear(join)) return;
    int status = 0;
    std::string body;
    client.get(join, kAnswerTime,
               [&](int code, const std::string& text) { std::tie(status, body) = std::tie(code, text); });
    client.run_for(kPatience);
    if (status == 0) return;
    if (status != 200) continue;
    const LectureId id{parse_hex_id(nlohmann::json::parse(body).value("lecture", "")).value_or(0)};
    // A campus that was made from the scenario has its ids throughout.
    if (id == LectureId{} || id == world.lectures()[lecture].id) return;
    world.rename_lecture(lecture, id);
  }
}

SwarmDirectory::SwarmDirectory(const World& world, const FleetAccess& access, std::set<RelayId> homes)
    : world_(world),
      homes_(std::move(homes)),
      query_(access.ticket.empty() ? "" : "?ticket=" + access.ticket),
      lecture_tickets_(access.lecture_tickets),
      ca_file_(access.ca_file),
      client_(access.ca_file) {
  if (access.relays.size() != world.relays().size()) {
    throw std::runtime_error(fmt::format("--relay: the scenario has {} relays, and {} are named",
                                         world.relays().size(), access.relays.size()));
  }
  if (lecture_tickets_.size() != world.scenario().lectures.size()) {
    throw std::runtime_error(
        fmt::format("--lecture-tickets: the scenario names {} lectures, and {} are given",
                    world.scenario().lectures.size(), lecture_tickets_.size()));
  }
  for (const std::string& relay : access.relays) {
    WebTarget join = parse_relay(relay, "/join");
    if (!would_expose_ticket(join)) {
      join.path += query_;
      has_websocket_ = true;
    } else if (std::ranges::any_of(world.viewers(), &ViewerPlan::udp_blocked)) {
      throw std::runtime_error(
          fmt::format("relay {}: viewers with no UDP would send the ticket in the clear; give it a "
                      "certificate, and write "
                      "https:// first",
                      relay));
    }
    entries_.emplace_back().join = std::move(join);
  }
  for (Entry& entry : entries_) {
    const Instant give_up = monotonic_now() + kPatience;
    while (entry.contact.empty()) {
      if (monotonic_now() > give_up) {
        throw std::runtime_error(
            fmt::format("relay {}: {}", format_host_port(entry.join.place), entry.trouble));
      }
      next_asked_ = &entry - entries_.data();
      ask_some();
      client_.run_for(kAnswerTime);
      if (entry.contact.empty()) std::this_thread::sleep_for(kStep);
    }
  }
  stream_ = entries_.front().stream;
  for (const Entry& entry : entries_) {
    if (entry.stream == stream_) continue;
    throw std::runtime_error(fmt::format("relay {} carries the stream `{}`, and relay {} carries `{}`",
                                         format_host_port(entries_.front().join.place), stream_,
                                         format_host_port(entry.join.place), entry.stream));
  }
  thread_ = std::jthread([this](const std::stop_token& stop) {
    for (Instant next = monotonic_now() + kRefreshPeriod; !stop.stop_requested();) {
      if (monotonic_now() >= next) {
        next = monotonic_now() + kRefreshPeriod;
        ask_some();
        for (const RelayId home : homes_) ask(entries_[world_.position(home)]);
      }
      client_.run_for(kStep);
      std::this_thread::sleep_for(kStep);
    }
  });
}

bool SwarmDirectory::would_expose_ticket(const WebTarget& target) const {
  return !query_.empty() && is_in_the_clear(target);
}

void SwarmDirectory::ask_some() {
  for (std::size_t turn = 0; turn < kAskedAtOnce; ++turn) ask(entries_[next_asked_++ % entries_.size()]);
}

void SwarmDirectory::ask(Entry& entry) {
  if (entry.is_settled || std::exchange(entry.asking, true)) return;
  client_.get(entry.join, kAnswerTime, [this, &entry](int status, const std::string& body) {
    entry.asking = false;
    // A relay with no certificate tells its own contact to one who shows no ticket.
    const bool tells_contact = status == 401 && would_expose_ticket(entry.join);
    if (status != 200 && !tells_contact) {
      const std::string cause = body.substr(0, std::min<std::size_t>(body.find('\n'), 200));
      entry.trouble = status == 0 ? cause : fmt::format("status {}: {}", status, cause);
      if (status == 0 && !entry.join.tls) entry.trouble += " (write https:// first if it has a certificate)";
      return;
    }
    try {
      learn(entry, body);
    } catch (const std::exception& error) {
      entry.trouble = fmt::format("a bad answer to /join: {}", error.what());
    }
  });
}

void SwarmDirectory::learn(Entry& entry, const std::string& body) {
  const auto answer = nlohmann::json::parse(body);
  if (answer.at("version") != kProtocolVersion) {
    throw std::runtime_error(fmt::format("it speaks protocol {}, and this program speaks {}",
                                         answer["version"].dump(), kProtocolVersion));
  }
  entry.stream = answer.at("stream");
  const std::string text = answer.at("contacts").at(0);
  if (text == entry.contact) return;
  const Contact contact = or_throw(parse_contact(text), text);
  const HostPort& place = contact.place;
  const Address address = or_throw(resolve_address(place), text);
  const std::scoped_lock lock(mutex_);
  entry.contact = text;
  entry.is_settled = contact.hashes.empty();
  entry.watch = {address, place, entry.join.tls, "/watch" + query_};
}

std::vector<std::string> SwarmDirectory::contacts(const std::vector<RelayId>& relays) const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> found;
  found.reserve(relays.size());
  for (const RelayId relay : relays) found.push_back(entries_[world_.position(relay)].contact);
  return found;
}

std::vector<Address> SwarmDirectory::addresses() const {
  const std::scoped_lock lock(mutex_);
  std::vector<Address> all;
  for (const Entry& entry : entries_) all.push_back(entry.watch.address);
  return all;
}

std::optional<Destination> SwarmDirectory::find(std::string_view contact, std::uint32_t lecture) const {
  const auto parsed = parse_contact(contact);
  const std::scoped_lock lock(mutex_);
  for (std::size_t position = 0; parsed && position < entries_.size(); ++position) {
    const WebTarget& watch = entries_[position].watch;
    if (watch.place != parsed->place) continue;
    Destination found{world_.relays()[position].id, *parsed, watch, !would_expose_ticket(watch)};
    if (world_.names_lectures()) found.watch.path = "/watch?ticket=" + lecture_tickets_[lecture];
    return found;
  }
  return std::nullopt;
}

}  // namespace holdfast::inline lab
