#include "transport/srt/srt_door.h"

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <array>
#include <bit>
#include <cstring>
#include <system_error>

#include "transport/net/clock.h"
#include "transport/net/host_limits.h"
#include "transport/net/socket_buffers.h"
#include "transport/srt/srt_socket.h"

namespace holdfast::inline transport {
namespace {

// 127.128.0.0/9.
constexpr std::uint32_t kFirstAlias = 0x7f80'0000;
constexpr std::uint32_t kAliases = 0x7f'0000;
// Anyone can begin a handshake, from any address.
constexpr std::size_t kMaxVisits = 1 << 16;
// A call that is alive has a packet each second.
constexpr Duration kMemory = 10s;
// A caller repeats a request that has had no answer.
constexpr Duration kRequestPeriod = 250ms;
constexpr Duration kAbandonedHandshake = 1s;
constexpr std::size_t kLargestPacket = 1 << 16;

// As draft-sharabayko-srt lays it out in section 3.2.
constexpr std::size_t kHeaderBytes = 16;
constexpr std::size_t kDestinationAt = 12;
constexpr std::uint32_t kShutdown = 0x8005'0000;

bool is_handshake(ByteView packet) {
  return packet.size() >= 2 && packet[0] == 0x80 && packet[1] == 0;
}

// One datagram between an alias and libsrt.
struct Message {
  Message(void* bytes, std::size_t size) : data{bytes, size} {}

  sockaddr_in libsrt{};
  iovec data;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in_pktinfo))> control{};
  msghdr header{.msg_name = &libsrt,
                .msg_namelen = sizeof libsrt,
                .msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

}  // namespace

SrtDoor::SrtDoor(const Address& place, std::uint16_t libsrts_port, ServedCalls former)
    : outer_(place),
      inner_(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)),
      libsrts_port_(htons(libsrts_port)),
      former_(std::move(former)) {
  const int yes = 1;
  if (setsockopt(inner_.get(), SOL_SOCKET, SO_BINDTODEVICE, "lo", sizeof "lo") != 0 ||
      setsockopt(inner_.get(), IPPROTO_IP, IP_PKTINFO, &yes, sizeof yes) != 0) {
    throw std::system_error(errno, std::generic_category(), "loopback");
  }
  enlarge_buffers(inner_.get());
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

SrtDoor::Caller SrtDoor::caller(std::uint32_t alias) {
  const std::scoped_lock lock(mutex_);
  const auto found = visits_.find(alias);
  return found == visits_.end() ? Caller{} : found->second.caller;
}

SrtEcho::HeardAt SrtDoor::watch(std::uint32_t alias) {
  const std::scoped_lock lock(mutex_);
  const auto found = visits_.find(alias);
  return found == visits_.end() ? nullptr : found->second.echo.watch();
}

ServedCalls SrtDoor::served() {
  const Instant now = monotonic_now();
  const std::scoped_lock lock(mutex_);
  ServedCalls calls = former_;
  for (const auto& [alias, visit] : visits_) {
    if (now - visit.served_at < kMemory) calls[visit.caller.address] = visit.socket_id;
  }
  return calls;
}

void SrtDoor::hang_up_if_former(const Address& caller) {
  const auto former = former_.find(caller);
  if (former == former_.end()) return;
  const std::array<std::uint32_t, 5> shutdown{htonl(kShutdown), 0, 0, former->second, 0};
  outer_.send(caller, std::bit_cast<std::array<std::uint8_t, sizeof shutdown>>(shutdown));
}

void SrtDoor::pass_in(Instant now, const Address& from, ByteView packet) {
  auto alias = aliases_.find(from);
  if (alias == aliases_.end()) {
    if (!is_handshake(packet)) return hang_up_if_former(from);
    if (aliases_.size() >= kMaxVisits) forget_visits(now, kNever);
    std::uint32_t fresh = 0;
    while (fresh == 0 || visits_.contains(fresh)) fresh = kFirstAlias + (aliases_made_++ % kAliases);
    alias = aliases_.emplace(from, fresh).first;
    visits_[fresh].caller.address = from;
  }
  Visit& visit = visits_[alias->second];
  packet = visit.echo.from_caller(now, packet);
  if (is_handshake(packet)) {
    if (now - visit.asked_at > kAbandonedHandshake) visit.began = visit.asked_at = now;
    // A far caller would have been heard again meanwhile, so a whole period of silence was a lost request.
    const Duration lost = (now - visit.asked_at) / kRequestPeriod * kRequestPeriod;
    visit.asked_at = now;
    visit.caller.handshake = now - visit.began - lost;
  }
  Message message(const_cast<std::uint8_t*>(packet.data()), packet.size());
  message.libsrt = {.sin_family = AF_INET, .sin_port = libsrts_port_, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  cmsghdr* note = CMSG_FIRSTHDR(&message.header);
  note->cmsg_len = CMSG_LEN(sizeof(in_pktinfo));
  note->cmsg_level = IPPROTO_IP;
  note->cmsg_type = IP_PKTINFO;
  const in_pktinfo source{.ipi_spec_dst = {htonl(alias->second)}};
  std::memcpy(CMSG_DATA(note), &source, sizeof source);
  sendmsg(inner_.get(), &message.header, 0);
}

void SrtDoor::pass_out(Instant now) {
  std::array<std::uint8_t, kLargestPacket> buffer;  // NOLINT(*-member-init)
  while (true) {
    Message message(buffer.data(), buffer.size());
    const ssize_t bytes = recvmsg(inner_.get(), &message.header, 0);
    if (bytes < 0) return outer_.flush();
    cmsghdr* note = CMSG_FIRSTHDR(&message.header);
    if (note == nullptr || message.libsrt.sin_port != libsrts_port_) continue;
    in_pktinfo destination{};
    std::memcpy(&destination, CMSG_DATA(note), sizeof destination);
    const auto visit = visits_.find(ntohl(destination.ipi_addr.s_addr));
    if (visit == visits_.end()) continue;
    const ByteView packet(buffer.data(), static_cast<std::size_t>(bytes));
    if (!is_handshake(packet) && packet.size() >= kHeaderBytes) {
      visit->second.served_at = now;
      std::memcpy(&visit->second.socket_id, &packet[kDestinationAt], sizeof(std::uint32_t));
    }
    outer_.send(visit->second.caller.address, visit->second.echo.from_libsrt(packet));
  }
}

// No flood of handshakes can push out a call that is being served.
void SrtDoor::forget_visits(Instant now, Instant asked_before) {
  std::erase_if(visits_, [&](const auto& each) {
    return each.second.asked_at < asked_before && now - each.second.served_at > kMemory;
  });
  std::erase_if(aliases_, [&](const auto& each) { return !visits_.contains(each.second); });
}

void SrtDoor::run(const std::stop_token& stop) {
  Instant swept_at = monotonic_now();
  Instant counted_at = swept_at;
  ArrivalDrops inner_drops;
  // The last round passes on libsrt's goodbyes.
  for (bool is_last = false; !is_last;) {
    is_last = stop.stop_requested();
    std::array<pollfd, 2> sockets{
        {{.fd = outer_.descriptor(), .events = POLLIN}, {.fd = inner_.get(), .events = POLLIN}}};
    poll(sockets.data(), sockets.size(), is_last ? 0 : kSrtWaitMs);
    const Instant now = monotonic_now();
    const std::scoped_lock lock(mutex_);
    outer_.receive([&](const Address& from, ByteView packet) { pass_in(now, from, packet); });
    pass_out(now);
    if (now - counted_at < 1s) continue;
    counted_at = now;
    note_reached(HostLimit::kReceiveBuffer, inner_drops.take(inner_.get()));
    if (now - swept_at < kMemory) continue;
    swept_at = now;
    forget_visits(now, now - kMemory);
    former_.clear();
    outer_.forget_silent_peers();
  }
}

}  // namespace holdfast::inline transport
