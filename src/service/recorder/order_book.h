#pragma once

#include <filesystem>
#include <mutex>
#include <vector>

#include "core/tape/orders.h"

namespace holdfast::inline service {

// The orders for all of a fleet's recordings. Each change is a new file in each of its folders, so a backup
// that is copied over one takes nothing away. Thread-safe.
class OrderBook {
 public:
  explicit OrderBook(std::vector<std::filesystem::path> folders);

  // Gives all that holds for that lecture then.
  RecordingOrders add(LectureId lecture, const RecordingOrders& orders);
  // Throws std::runtime_error, and can be called again.
  void store();
  [[nodiscard]] AllOrders all() const;
  // Another after each change and each start.
  [[nodiscard]] std::string edition() const;

 private:
  const std::vector<std::filesystem::path> folders_;
  std::mutex storing_;
  mutable std::mutex mutex_;
  AllOrders all_;
  AllOrders unstored_;
  std::uint64_t edition_;
};

}  // namespace holdfast::inline service
