#pragma once

#include <deque>
#include <optional>

#include "fleet/directory.h"
#include "relay/relay.h"
#include "relay/stream.h"
#include "wire/viewer_messages.h"

namespace holdfast {

// Whether there is a seat for one more viewer, here or elsewhere in the fleet.
class Admission {
 public:
  Admission(const RelayConfig& config, const Stream& stream, Directory& directory);

  // Nothing if it is admitted. A refusal with offers is a redirect.
  std::optional<wire::Refusal> judge(Instant now, const wire::Hello& hello, std::size_t seated);
  void on_turned_away(Instant now, const wire::Hello& hello);
  // A hello that only keeps a connection open.
  void on_waiting(Instant now, const wire::Hello& hello);
  void on_released(Instant now, ViewerId viewer, VisitEnd end);

  // `children` are all the relays that it feeds.
  void review(Instant now, std::size_t seated, std::size_t children);
  void set_cpu_budget(CpuBudget budget) { cpu_ = budget; }
  void close() { closed_ = true; }

  [[nodiscard]] std::uint32_t free_seats(std::size_t seated) const;
  [[nodiscard]] bool has_room_for_child(std::size_t seated) const;
  [[nodiscard]] Capacity capacity() const;
  // How many of the seated should be moving to other relays.
  [[nodiscard]] std::size_t to_move(std::size_t seated) const;
  [[nodiscard]] std::uint8_t deepest_level() const { return cpu_.deepest_level; }
  // The relay's own, less what only its seats know.
  [[nodiscard]] Load load(Instant now, std::size_t seated) const;

 private:
  void claim(Instant now, ViewerId viewer);
  [[nodiscard]] std::uint32_t displaced(Instant now) const;
  [[nodiscard]] bool was_watching(const wire::Hello& hello) const;
  [[nodiscard]] double streams_for_viewers() const;

  const RelayConfig& config_;
  const Stream& stream_;
  Directory& directory_;
  CpuBudget cpu_;
  std::size_t children_ = 0;
  bool closed_ = false;
  std::deque<std::pair<ViewerId, Instant>> displaced_;
  std::uint32_t refusals_ = 0;
};

}  // namespace holdfast
