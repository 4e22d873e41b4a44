#pragma once

#include <array>
#include <bitset>
#include <cstdint>
#include <optional>
#include <string_view>

namespace holdfast::inline transport {

// What any server can run out of on its host. Reports give the position, so add only at the end.
enum class HostLimit : std::uint8_t {
  kThreads,
  kFiles,
  kCalls,
  kConnections,
  kListenQueue,
  kSendBuffer,
  kSendQueue,
  kReceiveBuffer,
  kBatches,
  kLogLines,
  kDownloads,
};

struct HostLimitTerms {
  HostLimit limit;
  std::string_view name;
  std::size_t lasting_seconds;  // it is a strain once it has been reached in so many of the last 60
  std::string_view text;        // what happens, and the cure
  bool only_wastes = false;     // nobody is served worse yet, so it holds up no upgrade

  [[nodiscard]] constexpr std::string_view state() const { return only_wastes ? "wasteful" : "strained"; }
};

inline constexpr auto kHostLimits = std::to_array<HostLimitTerms>({
    {HostLimit::kThreads, "threads", 1,
     "It has no room for more threads. Raise TasksMax, or its container's limit on tasks."},
    {HostLimit::kFiles, "files", 1,
     "It can open no more files. Raise LimitNOFILE, or its container's limit."},
    {HostLimit::kCalls, "calls", 1, "It refuses calls, having as many as it can take. Add an ingest host."},
    {HostLimit::kConnections, "connections", 5,
     "A TCP port is full, so it closes or refuses connections. Add a host."},
    {HostLimit::kListenQueue, "listen_queue", 5,
     "New TCP connections overflow the kernel's queue. Raise net.core.somaxconn, or add a host."},
    {HostLimit::kSendBuffer, "send_buffer", 5,
     "Packets overflow its UDP send buffer. Check net.core.wmem_max, and the speed of its link."},
    {HostLimit::kSendQueue, "send_queue", 5,
     "Its host drops UDP packets on their way out. Lengthen the network card's queue."},
    {HostLimit::kReceiveBuffer, "receive_buffer", 5,
     "Packets overflow its UDP receive buffer. Check net.core.rmem_max, and its CPU."},
    {HostLimit::kBatches, "batches", 5,
     "Its host refuses batches of UDP packets, so sending takes up to three times the CPU.", true},
    {HostLimit::kLogLines, "log_lines", 10, "Some lines come so often that its log leaves most of them out.",
     true},
    {HostLimit::kDownloads, "downloads", 5,
     "Recordings are sent too slowly to play. Raise recorder.egress_mbps, or add cores or a cache."},
});

constexpr const HostLimitTerms& terms_of(HostLimit limit) {
  return kHostLimits.at(static_cast<std::size_t>(limit));
}

// A later release may report one that this one does not know.
constexpr HostLimitTerms terms_of_strain(std::size_t number) {
  return number - 1 < kHostLimits.size()
             ? kHostLimits.at(number - 1)
             : HostLimitTerms{.text = "Its log names a limit that it keeps reaching."};
}

// These are of the whole process, and any thread may call them.
void note_reached(HostLimit limit, std::uint64_t times = 1);
std::uint64_t times_reached(HostLimit limit);
// The limit that operators are told of, if any.
std::optional<HostLimit> current_strain();
// Its position counted from 1, or 0, for a report.
std::uint8_t strain_number();
void set_current_strain(std::optional<HostLimit> limit);

// Tells a limit that holds the process back from one that a single burst has touched.
class StrainGauge {
 public:
  StrainGauge();
  // Once a second.
  void tick();
  [[nodiscard]] bool is_strained_by(HostLimit limit) const;
  [[nodiscard]] std::optional<HostLimit> first_strain() const;

 private:
  std::array<std::uint64_t, kHostLimits.size()> counts_{};
  std::array<std::bitset<60>, kHostLimits.size()> seconds_{};
};

}  // namespace holdfast::inline transport
