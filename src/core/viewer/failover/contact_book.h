#pragma once

#include <array>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "core/base/terms.h"
#include "core/base/time.h"

namespace holdfast::inline core {

// The viewer's map of the fleet: the relays that it knows of, the most lately offered first.
class ContactBook {
 public:
  struct Entry {
    std::string contact;
    std::uint16_t site = 0;  // zero if it is not known
    Instant offered_at = kLongAgo;
    std::array<Instant, 2> dialed_at{kLongAgo, kLongAgo};  // by carrier
    Instant redirected_at = kLongAgo;                      // when the viewer was last sent there
    Instant tried_as_spare_at = kLongAgo;
  };

  // The first is its home, which is never forgotten.
  explicit ContactBook(const std::vector<std::string>& contacts);

  void add(Instant now, const std::string& contact, std::uint16_t site = 0);
  // From the map, which does not say that it has room.
  void learn(const std::string& contact, std::uint16_t site);
  // It is also the next to be dialed.
  void put_first(Instant now, const std::string& contact, std::uint16_t site = 0);
  // That relay does not carry the lecture. If it was the home, the first of the others now is.
  void forget(const std::string& contact);
  [[nodiscard]] const std::vector<Entry>& entries() const { return entries_; }
  void start_from_home(Instant now);
  // The same relay, with the newest pins that are known.
  [[nodiscard]] Entry renewed(const std::string& contact) const;
  // A relay that is cut off may name others from its file, which has no pins. WebTransport cannot reach one
  // that needs them.
  [[nodiscard]] std::string with_pins(const std::string& contact) const;
  [[nodiscard]] bool may_lack_pins(const Entry& entry) const;
  void on_tried_as_spare(Instant now, const std::string& contact);
  [[nodiscard]] Instant site_dialed_at(std::uint16_t site) const;
  // When its site was last tried, and when it was.
  using Turn = std::pair<Instant, Instant>;
  // The one with the first turn, which is then noted as dialed. Empty if none has a turn.
  std::string take(Instant now, Carrier carrier,
                   const std::function<std::optional<Turn>(const Entry&)>& turn_of);

 private:
  std::string home_;
  std::vector<Entry> entries_;
};

// A contact is HOST:PORT#PINS, and its pins change as certificates rotate.
bool is_same_relay(std::string_view left, std::string_view right);
bool is_same_host(std::string_view left, std::string_view right);

}  // namespace holdfast::inline core
