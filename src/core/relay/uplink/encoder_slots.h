#pragma once

#include <string>
#include <vector>

#include "core/base/invariant.h"
#include "core/fleet/slot_record.h"
#include "core/relay/relay.h"

namespace holdfast::inline core {

// A relay's knowledge of a lecture's one or two encoders.
class EncoderSlots {
 public:
  EncoderSlots(Instant now, const RelayConfig& config) : stream_(config.stream) {
    invariant(!config.encoders.empty() && config.encoders.size() <= 2, "one or two encoders");
    for (const Address& named : config.encoders) {
      const std::size_t slot = slots_.size();
      slots_.emplace_back(stream_, static_cast<std::uint8_t>(slot), named);
      if (slot < config.appointed.size()) slots_.back().hear(now, {}, {.holder = config.appointed[slot]});
    }
  }

  void on_names_changed(const std::vector<Address>& named) {
    for (std::size_t slot = 0; slot < named.size(); ++slot) slots_.at(slot).on_name_changed(named[slot]);
  }
  // Gives the answer, if it was a question.
  std::optional<wire::SlotNews> hear(Instant now, const Address& from, const wire::SlotNews& news) {
    if (news.stream != stream_ || news.slot >= slots_.size()) return std::nullopt;
    slots_[news.slot].hear(now, from, news);
    wire::SlotNews answer = slots_[news.slot].news(now);
    answer.asked = news.asked;
    return news.is_question && answer.holder.host != from ? std::optional(answer) : std::nullopt;
  }

  [[nodiscard]] std::vector<wire::Appointment> appointed() const {
    std::vector<wire::Appointment> all;
    for (const SlotRecord& slot : slots_) all.push_back(slot.holder());
    return all;
  }
  [[nodiscard]] std::vector<Address> holders() const {
    std::vector<Address> hosts;
    for (const SlotRecord& slot : slots_) hosts.push_back(slot.holder().host);
    return hosts;
  }
  // For each slot, the host that is getting ready to take it, or none.
  [[nodiscard]] std::vector<Address> successors(Instant now) const {
    std::vector<Address> hosts;
    for (const SlotRecord& slot : slots_)
      hosts.push_back(slot.successor(now).value_or(wire::Appointment{}).host);
    return hosts;
  }
  [[nodiscard]] bool is_any_moving(Instant now) const {
    return slots_.front().is_moving(now) || slots_.back().is_moving(now);
  }
  // Its encoder has been replaced, so it gets no vote and none of its frames is taken.
  [[nodiscard]] bool is_outdated(const Run& run) const {
    const std::size_t slot = slot_of(run.term);
    return run != Run{} && slot < slots_.size() && run.generation < slots_[slot].holder().generation;
  }

  [[nodiscard]] Instant deadline() const {
    return std::min(slots_.front().deadline(), slots_.back().deadline());
  }
  [[nodiscard]] std::vector<SlotRecord>& each() { return slots_; }

 private:
  std::string stream_;
  std::vector<SlotRecord> slots_;
};

}  // namespace holdfast::inline core
