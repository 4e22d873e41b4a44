#include "service/ingest/whip_entrance.h"

#include <poll.h>

#include <future>

#include "service/access/secrets.h"
#include "transport/net/clock.h"
#include "transport/net/descriptor.h"
#include "transport/net/socket_address.h"

namespace holdfast::inline service {
namespace {

constexpr int kRoundMs = 20;
constexpr std::size_t kUserLetters = 16;
constexpr std::size_t kPasswordLetters = 32;
// With those that have fallen silent, or never began to send.
constexpr int kMostSessionsOfALecture = 2 * Reception::kMaxCallsOfALecture;
constexpr std::size_t kMostSessions = 2 * Reception::kMaxCalls;

// The key is the credential, so any page may call.
HttpResponse to_any_page(HttpResponse response) {
  response.headers.insert({{"Access-Control-Allow-Origin", "*"},
                           {"Access-Control-Allow-Methods", "POST, PATCH, DELETE"},
                           {"Access-Control-Allow-Headers", "Authorization, Content-Type, If-Match"},
                           {"Access-Control-Expose-Headers", "ETag, Link, Location"}});
  return response;
}

HttpResponse plain(int status, const std::string& line) {
  return {.status = status, .body = line + '\n'};
}

Address own_address_towards(const Address& peer) {
  const int family = is_ipv4(peer) ? AF_INET : AF_INET6;
  const Descriptor probe(check_system(socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a socket"));
  SocketAddress address = to_socket_address(peer, family);
  socklen_t size = socket_address_size(family);
  check_system(connect(probe.get(), &address.any, size), "no route to the caller");
  getsockname(probe.get(), &address.any, &size);
  return from_socket_address(address.any);
}

}  // namespace

WhipEntrance::WhipEntrance(const Address& listen, std::string own_name, HttpsIdentity identity,
                           Reception& reception)
    : reception_(reception),
      place_{std::move(own_name), listen.port},
      listen_(listen),
      socket_(listen),
      server_({.listen = listen,
               .handler = [this](const HttpRequest& request) { return to_any_page(answer(request)); },
               .identity = std::move(identity)}) {}

HttpResponse WhipEntrance::answer(const HttpRequest& request) {
  if (request.method == "OPTIONS") return {.status = 204, .headers = {{"Accept-Post", "application/sdp"}}};
  const std::string_view path = request.path().substr(request.path().empty() ? 0 : 1);
  const std::string name(path.substr(0, path.find('/')));
  const std::string_view page = path.substr(name.size());
  // Whoever knows a session's address has shown the key, and may end it also once the lecture is full or
  // over.
  if (request.method == "DELETE" || request.method == "PATCH") {
    const std::scoped_lock lock(mutex_);
    const auto call = std::ranges::find_if(
        calls_, [&](const WhipCall& each) { return same_secret(page, "/whip/" + each.own().password); });
    if (call == calls_.end()) return plain(404, "no such session");
    // Further addresses of the caller's are of no use, since this end only answers.
    if (request.method == "PATCH") return {.status = 204};
    call->hang_up();
    return plain(200, "the call has ended");
  }
  std::string key(request.credential("Bearer"));
  key.erase(0, key.find(':') + 1);  // a user's name may come first
  if (key.empty()) key = request.query("key");
  const auto called = reception_.admit(name, key);
  if (called && request.method == "POST" && page == "/whip") return take_offer(request, name, *called);
  // A program may first ask with no key.
  if (!called && !key.empty()) log_refused_call(request.peer, "WHIP", called.error());
  HttpResponse refusal = plain(401, called ? "the key only lets one present" : called.error());
  refusal.headers["WWW-Authenticate"] = "Bearer";
  return refusal;
}

HttpResponse WhipEntrance::take_offer(const HttpRequest& request, const std::string& name,
                                      const CalledName& called) {
  const auto refuse = [&](int status, const std::string& cause) {
    log_refused_call(request.peer, "WHIP", cause);
    return plain(status, cause);
  };
  const auto offer = read_offer(request.body);
  if (!offer) return refuse(400, offer.error());
  const Certificate certificate = make_self_signed_certificate();
  const WhipEndpoint own{make_secret().substr(0, kUserLetters), make_secret().substr(0, kPasswordLetters),
                         certificate.hash, places_for(request.peer)};
  const HttpsIdentity identity = make_https_identity(certificate);

  const std::scoped_lock lock(mutex_);
  if (!make_room(called))
    return refuse(503, std::string(Reception::explain(Reception::Refusal::kTooManyCalls)));
  calls_.emplace_back(monotonic_now(), reception_, socket_, called, *offer, own, identity.get());
  return {.status = 201,
          .content_type = "application/sdp",
          .body = write_answer(*offer, own),
          .headers = {{"Location", '/' + name + "/whip/" + own.password}, {"ETag", '"' + own.user + '"'}}};
}

// This host may know its own name only as one for loopback. A browser then looks it up for itself.
std::vector<HostPort> WhipEntrance::places_for(const Address& caller) const {
  std::vector<Address> addresses = resolve_addresses(place_).value_or(std::vector<Address>{});
  std::erase_if(addresses, [&](const Address& each) { return is_loopback(each) && !is_loopback(caller); });
  if (addresses.empty())
    return {{format_ip(is_wildcard(listen_) ? own_address_towards(caller) : listen_), place_.port}, place_};
  // Some programs try only the first.
  std::ranges::stable_partition(addresses, is_ipv4);
  std::vector<HostPort> places;
  places.reserve(addresses.size());
  for (const Address& address : addresses) places.push_back({format_ip(address), address.port});
  return places;
}

bool WhipEntrance::make_room(const CalledName& called) {
  if (std::ranges::count_if(calls_, [&](const WhipCall& each) { return each.is_for(called); }) >=
      kMostSessionsOfALecture) {
    std::ranges::min_element(calls_, {}, [&](const WhipCall& each) {
      return std::tuple(!each.is_for(called), each.is_sending(), each.is_over(), each.heard_at());
    })->hang_up();
  }
  return calls_.size() < kMostSessions;
}

void WhipEntrance::on_datagram(const Address& from, ByteView datagram) {
  const Instant now = monotonic_now();
  const std::optional<IceCheck> check = IceCheck::read(datagram);
  const auto call = std::ranges::find_if(
      calls_, [&](WhipCall& each) { return check ? each.answer(now, from, *check) : each.is_at(from); });
  if (call == calls_.end()) return;
  if (!check) return call->put(now, from, datagram);
  // A program may call again from the same port.
  for (WhipCall& other : calls_) {
    if (&other != &*call) other.forget(from);
  }
}

void WhipEntrance::say_goodbye() {
  FeedEndings endings;
  const std::scoped_lock lock(mutex_);
  for (WhipCall& call : calls_) {
    call.hang_up();
    endings.add(call.tend(monotonic_now()));
  }
  socket_.flush();
}

void WhipEntrance::run(const std::stop_token& stop) {
  FeedEndings endings;
  for (Instant swept_at = monotonic_now(); !stop.stop_requested();) {
    pollfd readable{.fd = socket_.descriptor(), .events = POLLIN};
    poll(&readable, 1, kRoundMs);
    const std::scoped_lock lock(mutex_);
    socket_.receive([this](const Address& from, ByteView datagram) { on_datagram(from, datagram); });
    const Instant now = monotonic_now();
    for (WhipCall& call : calls_) endings.add(call.tend(now));
    calls_.remove_if(std::mem_fn(&WhipCall::is_over));
    socket_.flush();
    if (now - swept_at < 1min) continue;
    swept_at = now;
    socket_.forget_silent_peers();
  }
  say_goodbye();
}

}  // namespace holdfast::inline service
