#include "transport/net/udp_socket.h"

#include <netinet/udp.h>
#include <sys/socket.h>
#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <cstring>
#include <random>
#include <utility>
#include <vector>

#include "transport/net/addresses.h"
#include "transport/net/descriptor.h"
#include "transport/net/envelope.h"
#include "transport/net/host_limits.h"
#include "transport/net/socket_buffers.h"

namespace holdfast::inline transport {
namespace {

constexpr std::size_t kMaxSegments = 48;  // within the 64 kB of one UDP packet
// Larger packets go alone, since the kernel will not fragment a segment.
constexpr std::size_t kMaxSegmentBytes = 1232;
constexpr std::size_t kMaxQueuedRuns = 64;
constexpr std::size_t kMaxQueuedBytes = 64 << 10;
constexpr std::size_t kReceiveBatch = 64;
constexpr std::size_t kReceiveBatchesPerCall = 32;
// Holds anything that the kernel coalesces. The odd size keeps the buffers out of each other's cache sets.
constexpr std::size_t kReceiveBufferBytes = (64 << 10) + 192;
constexpr std::size_t kMaxRecentPeers = 65536;
// A firewall refuses a batch now and then, and a tunnel those of one peer. A card refuses them all.
constexpr int kMostRefusedBatches = 16;
// Then so many packets go alone, before the next batch is tried.
constexpr int kPacketsBetweenTries = 1024;

using Ip = decltype(Address::ip);

// Seeded, since strangers choose their addresses.
struct AddressHash {
  std::size_t operator()(const Address& address) const {
    static const std::uint64_t seed = std::random_device()();
    return XXH3_64bits_withSeed(&address, sizeof(address), seed);
  }
};
static_assert(std::has_unique_object_representations_v<Address>);

struct ReceiveSpace {
  ReceiveSpace() {
    for (std::size_t i = 0; i < kReceiveBatch; ++i) {
      envelopes[i].bytes = {.iov_base = buffers[i].data(), .iov_len = kReceiveBufferBytes};
      messages[i].msg_hdr = envelopes[i].header();
    }
  }

  std::array<mmsghdr, kReceiveBatch> messages{};
  std::array<Envelope, kReceiveBatch> envelopes{};
  // Left uninitialised, so that only the pages in use take memory.
  std::array<std::array<std::uint8_t, kReceiveBufferBytes>, kReceiveBatch> buffers;
};

}  // namespace

class UdpSocket::State {
 public:
  State(const Address& local, bool shared)
      : family_(is_ipv4(local) ? AF_INET : AF_INET6),
        socket_(check_system(socket(family_, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                             "cannot open a UDP socket for " + format_address(local))) {
    enlarge_buffers(socket_.get());
    try_option(SOL_SOCKET, SO_RXQ_OVFL, 1);
    try_option(SOL_UDP, UDP_GRO, 1);
    // A kernel that does not know of segments would ignore their size, and send a run as one packet.
    segmenting_ = try_option(SOL_UDP, UDP_SEGMENT, 0);
    // Otherwise one ICMP message that claims a narrow path makes the kernel refuse every batch to that peer
    // for ten minutes (RFC 9000, section 14.2.1). IPv6 believes no claim under 1,280 bytes.
    try_option(SOL_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
    if (shared) share_port();
    if (family_ == AF_INET6) set_option(SOL_IPV6, IPV6_V6ONLY, 0);
    if (is_wildcard(local) && family_ == AF_INET6) set_option(SOL_IPV6, IPV6_RECVPKTINFO, 1);
    if (is_wildcard(local) && family_ == AF_INET) set_option(SOL_IP, IP_PKTINFO, 1);
    SocketAddress name = to_socket_address(local, family_);
    socklen_t size = socket_address_size(family_);
    const std::string failure = "cannot listen on UDP " + format_address(local);
    check_system(bind(socket_.get(), &name.any, size), failure);
    check_system(getsockname(socket_.get(), &name.any, &size), failure);
    local_ = from_socket_address(name.any);
  }

  void share_port() { set_option(SOL_SOCKET, SO_REUSEPORT, 1); }

  std::size_t receive(const Receiver& receiver, const Preview& preview) {
    thread_local const auto space = std::make_unique<ReceiveSpace>();
    const std::uint64_t before = counters_.received_packets;
    for (std::size_t batch = 0; batch < kReceiveBatchesPerCall; ++batch) {
      const int count = recvmmsg(socket_.get(), space->messages.data(), kReceiveBatch, 0, nullptr);
      for (int i = 0; i < count; ++i) {
        if (preview && i + 1 < count)
          preview(ByteView(space->buffers[i + 1]).first(space->messages[i + 1].msg_len));
        mmsghdr& message = space->messages[i];
        const Address from = from_socket_address(space->envelopes[i].peer.any);
        const std::size_t segment_bytes = read_controls(message, from);
        message.msg_hdr = space->envelopes[i].header();
        deliver(receiver, from, ByteView(space->buffers[i]).first(message.msg_len), segment_bytes);
      }
      if (count != kReceiveBatch) break;
    }
    return counters_.received_packets - before;
  }

  void send(const Address& to, ByteView head, ByteView body) {
    const std::size_t size = head.size() + body.size();
    if (family_ == AF_INET && !is_ipv4(to)) {
      ++counters_.unsent_packets;
      return;
    }
    if (packets_to_go_alone_ > 0) --packets_to_go_alone_;
    if (!extends_last_run(to, size)) {
      if (runs_.size() == kMaxQueuedRuns || queue_.size() >= kMaxQueuedBytes) flush();
      runs_.push_back({.to = to, .start = queue_.size(), .segment_bytes = size});
    }
    queue_.insert(queue_.end(), head.begin(), head.end());
    queue_.insert(queue_.end(), body.begin(), body.end());
    runs_.back().bytes += size;
    ++runs_.back().segments;
  }

  void flush() {
    std::array<Envelope, kMaxQueuedRuns> envelopes;
    std::array<mmsghdr, kMaxQueuedRuns> messages;
    for (std::size_t i = 0; i < runs_.size(); ++i) messages[i].msg_hdr = address(runs_[i], envelopes[i]);
    for (std::size_t next = 0; next < runs_.size();) {
      const int sent = sendmmsg(socket_.get(), &messages[next], runs_.size() - next, 0);
      if (sent < 0) on_refused(runs_[next++]);
      for (int i = 0; i < sent; ++i) count_sent(runs_[next++]);
    }
    runs_.clear();
    queue_.clear();
  }

  void forget_silent_peers() {
    earlier_peers_.swap(recent_peers_);
    recent_peers_.clear();
  }

  [[nodiscard]] std::optional<Address> reached_at(const Address& peer) const {
    const Ip* own = own_address_for(peer);
    return own == nullptr ? std::nullopt : std::optional(Address{.ip = *own});
  }

  void set_reached_at(const Address& peer, const Address& own) {
    if (recent_peers_.size() >= kMaxRecentPeers) forget_silent_peers();
    recent_peers_[peer] = own.ip;
  }

  [[nodiscard]] int descriptor() const { return socket_.get(); }
  [[nodiscard]] Address local_address() const { return local_; }
  [[nodiscard]] const UdpCounters& counters() const { return counters_; }

 private:
  // Packets that cross the kernel as one.
  struct Run {
    Address to;
    std::size_t start = 0;
    std::size_t segment_bytes = 0;
    std::size_t bytes = 0;
    std::size_t segments = 0;
  };

  using OwnAddresses = boost::unordered_flat_map<Address, Ip, AddressHash>;

  [[nodiscard]] const Ip* own_address_for(const Address& peer) const {
    for (const OwnAddresses* peers : {&recent_peers_, &earlier_peers_}) {
      if (peers->empty()) continue;
      if (const auto found = peers->find(peer); found != peers->end()) return &found->second;
    }
    return nullptr;
  }

  void set_option(int level, int name, int value) const {
    check_system(try_option(level, name, value) ? 0 : -1, "setsockopt");
  }

  bool try_option(int level, int name, int value) const {
    return setsockopt(socket_.get(), level, name, &value, sizeof(value)) == 0;
  }

  // Returns the size of the packets that the kernel coalesced into `message`.
  std::size_t read_controls(mmsghdr& message, const Address& from) {
    std::size_t segment_bytes = message.msg_len;
    for (cmsghdr* control = CMSG_FIRSTHDR(&message.msg_hdr); control != nullptr;
         control = CMSG_NXTHDR(&message.msg_hdr, control)) {
      if (control->cmsg_level == SOL_UDP) {
        segment_bytes = control_value<int>(control);
        continue;
      }
      if (control->cmsg_level == SOL_SOCKET) {
        count_drops(control_value<std::uint32_t>(control));
        continue;
      }
      SocketAddress local{};
      if (control->cmsg_level == SOL_IP) {
        local.v4 = {.sin_family = AF_INET, .sin_addr = control_value<in_pktinfo>(control).ipi_spec_dst};
      } else {
        local.v6 = {.sin6_family = AF_INET6, .sin6_addr = control_value<in6_pktinfo>(control).ipi6_addr};
      }
      set_reached_at(from, from_socket_address(local.any));
    }
    return segment_bytes;
  }

  // Each packet tells how many the socket had dropped when it came. That count wraps.
  void count_drops(std::uint32_t so_far) {
    const auto more =
        static_cast<std::int32_t>(so_far - static_cast<std::uint32_t>(counters_.unread_packets));
    if (more <= 0) return;
    counters_.unread_packets += more;
    note_reached(HostLimit::kReceiveBuffer, more);
  }

  void deliver(const Receiver& receiver, const Address& from, ByteView bytes, std::size_t segment_bytes) {
    counters_.received_bytes += bytes.size();
    while (!bytes.empty()) {
      const ByteView packet = bytes.first(std::min(segment_bytes, bytes.size()));
      bytes = bytes.subspan(packet.size());
      ++counters_.received_packets;
      receiver(from, packet);
    }
  }

  [[nodiscard]] bool extends_last_run(const Address& to, std::size_t size) const {
    if (runs_.empty() || !segmenting_ || packets_to_go_alone_ > 0) return false;
    const Run& run = runs_.back();
    return run.to == to && size > 0 && size <= run.segment_bytes && run.segment_bytes <= kMaxSegmentBytes &&
           run.segments < kMaxSegments && run.bytes == run.segments * run.segment_bytes;
  }

  msghdr address(const Run& run, Envelope& envelope) {
    envelope.peer = to_socket_address(run.to, family_);
    envelope.bytes = {.iov_base = queue_.data() + run.start, .iov_len = run.bytes};
    msghdr header = envelope.header();
    header.msg_controllen = 0;
    if (run.segments > 1) {
      add_control(header, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(run.segment_bytes));
    }
    if (const Ip* own = own_address_for(run.to)) {
      const SocketAddress source = to_socket_address({.ip = *own}, family_);
      if (family_ == AF_INET) {
        add_control(header, SOL_IP, IP_PKTINFO, in_pktinfo{.ipi_spec_dst = source.v4.sin_addr});
      } else {
        add_control(header, SOL_IPV6, IPV6_PKTINFO, in6_pktinfo{.ipi6_addr = source.v6.sin6_addr});
      }
    }
    return header;
  }

  void count_sent(const Run& run) {
    if (run.segments > 1) refused_in_a_row_ = 0;
    ++counters_.sent_batches;
    counters_.sent_packets += run.segments;
    counters_.sent_bytes += run.bytes;
  }

  // Kernels, cards and tunnels refuse segments with many different errors, so the packets are tried alone.
  void on_refused(const Run& run) {
    if (run.segments == 1 || errno == EAGAIN || errno == ENOBUFS) return give_up_on(run);
    for (std::size_t at = 0; at < run.bytes; at += run.segment_bytes) {
      const Run packet{.to = run.to,
                       .start = run.start + at,
                       .bytes = std::min(run.segment_bytes, run.bytes - at),
                       .segments = 1};
      Envelope envelope{};
      const msghdr header = address(packet, envelope);
      if (sendmsg(socket_.get(), &header, 0) < 0) {
        return give_up_on({.to = run.to, .segments = run.segments - (at / run.segment_bytes)});
      }
      count_sent(packet);
    }
    refused_in_a_row_ = std::min(refused_in_a_row_ + 1, kMostRefusedBatches);
    if (refused_in_a_row_ < kMostRefusedBatches) return;
    packets_to_go_alone_ = kPacketsBetweenTries;
    note_reached(HostLimit::kBatches);
  }

  void give_up_on(const Run& run) {
    // So the kernel answers for a source address that this host no longer has, in IPv4 and in IPv6.
    if (errno == ENETUNREACH || errno == EINVAL) {
      recent_peers_.erase(run.to);
      earlier_peers_.erase(run.to);
    }
    if (errno == EAGAIN || errno == ENOBUFS) note_reached(HostLimit::kSendBuffer, run.segments);
    counters_.unsent_packets += run.segments;
  }

  int family_;
  Descriptor socket_;
  Address local_;
  bool segmenting_ = false;
  int refused_in_a_row_ = 0;  // batches whose packets then went alone
  int packets_to_go_alone_ = 0;
  Bytes queue_;
  std::vector<Run> runs_;
  // On a wildcard, the address of ours that each peer wrote to, which is the only one that it will listen to.
  OwnAddresses recent_peers_;
  OwnAddresses earlier_peers_;  // that wrote before the last sweep
  UdpCounters counters_;
};

UdpSocket::UdpSocket(const Address& local) : state_(std::make_unique<State>(local, false)) {}
UdpSocket::UdpSocket(std::unique_ptr<State> state) : state_(std::move(state)) {}
UdpSocket::UdpSocket(UdpSocket&& other) noexcept = default;
UdpSocket& UdpSocket::operator=(UdpSocket&& other) noexcept = default;
UdpSocket::~UdpSocket() = default;

// The first socket is bound alone, so that a port that another process holds is still refused.
UdpSocket UdpSocket::open_sibling() {
  state_->share_port();
  return UdpSocket(std::make_unique<State>(local_address(), true));
}

std::size_t UdpSocket::receive(const Receiver& receiver, const Preview& preview) {
  return state_->receive(receiver, preview);
}

void UdpSocket::send(const Address& to, ByteView head, ByteView body) {
  state_->send(to, head, body);
}

void UdpSocket::flush() {
  state_->flush();
}

void UdpSocket::forget_silent_peers() {
  state_->forget_silent_peers();
}

std::optional<Address> UdpSocket::reached_at(const Address& peer) const {
  return state_->reached_at(peer);
}

void UdpSocket::set_reached_at(const Address& peer, const Address& own) {
  state_->set_reached_at(peer, own);
}

int UdpSocket::descriptor() const {
  return state_->descriptor();
}

Address UdpSocket::local_address() const {
  return state_->local_address();
}

const UdpCounters& UdpSocket::counters() const {
  return state_->counters();
}

}  // namespace holdfast::inline transport
