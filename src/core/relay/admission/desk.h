#pragma once

#include <functional>

#include "core/relay/admission/admission.h"

namespace holdfast::inline core {

// The answer to a request for a seat.
struct SeatVerdict {
  std::optional<wire::Refusal> refusal;
  bool is_pass_in_use = false;  // in another section, so it was judged as a newcomer
  bool must_redial = false;     // its worker is full and another is not, so it was not judged

  [[nodiscard]] bool grants_seat() const { return !refusal && !must_redial; }
};

struct Occupant {
  ViewerId viewer{};
  ViewerId holder{};  // of its pass, which outlasts a reload
};

// What a section must know of the whole relay's seats.
struct Vacancy {
  std::uint32_t free_seats = 0;
  std::size_t waiting_elsewhere = 0;  // the other sections' connections that have no seat
  std::size_t seated_on_host = 0;     // in all its lectures
  bool can_overfill = false;
};

// A section's way to its lecture's Admission, which may be on another thread.
class AdmissionDesk {
 public:
  // It may run later and on another thread, so it captures only values.
  using Note = std::function<void(Admission&)>;

  virtual ~AdmissionDesk() = default;

  // With no answer yet, the Door is given the connection's newest hello again once there is one.
  virtual std::optional<SeatVerdict> judge(Instant now, ConnectionId connection, const wire::Hello& hello,
                                           SeatPass pass) = 0;
  // A seat that judge() granted.
  virtual void give_back(Occupant occupant) = 0;
  virtual void tell(Note note) = 0;

  [[nodiscard]] virtual bool is_closed() const = 0;
  [[nodiscard]] virtual double stream_cap_mbps() const = 0;
  [[nodiscard]] virtual wire::Audience audience() const = 0;
  [[nodiscard]] virtual Vacancy room() const = 0;
  // How many of this section's seated should be moving to other relays.
  [[nodiscard]] virtual std::size_t to_move() const = 0;
};

// Whose seat it is. A viewer with no pass begins a new line of lives.
inline ViewerId holder_of(const wire::Hello& hello, SeatPass pass) {
  return pass == SeatPass{} ? hello.viewer : pass.holder;
}

}  // namespace holdfast::inline core
