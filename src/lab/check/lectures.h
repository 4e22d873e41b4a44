#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <string>
#include <vector>

#include "service/records/record_store.h"

namespace holdfast::inline lab::check {

// The records of one lecture, as if the fleet had carried no other.
struct LectureRecords {
  std::string name;  // empty if it is the whole run
  LectureId id{};
  Records records;
};

// By the lab's notes, or else by the logs. Throws if a viewer is of a lecture that the notes lack.
std::vector<LectureRecords> split_by_lecture(const Records& records);

// Whose frames and sound are whose, for what a lecture's own encoders never made.
class Origins {
 public:
  explicit Origins(const std::vector<LectureRecords>& lectures);

  // Null if no lecture has it, or the run has only one.
  [[nodiscard]] const std::string* of_frame(const Event& event) const {
    return find(epochs_, raw(event.epoch));
  }
  [[nodiscard]] const std::string* of_sound(const Event& event) const {
    return find(sounds_, event.checksum);
  }

 private:
  using Names = boost::unordered_flat_map<std::uint64_t, const std::string*>;

  static const std::string* find(const Names& names, std::uint64_t key) {
    const auto found = names.find(key);
    return found == names.end() ? nullptr : found->second;
  }

  Names epochs_;
  Names sounds_;  // by checksum
};

}  // namespace holdfast::inline lab::check
