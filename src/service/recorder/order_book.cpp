#include "service/recorder/order_book.h"

#include "control/plan/durable_file.h"
#include "media/replay/publish.h"
#include "service/recording_note/recording_note.h"
#include "service/server/log.h"
#include "service/server/server_basics.h"

namespace holdfast::inline service {

OrderBook::OrderBook(std::vector<std::filesystem::path> folders)
    : folders_(std::move(folders)), edition_(draw_seed()) {
  for (const std::filesystem::path& folder : folders_) {
    std::error_code absent;
    for (const auto& file : std::filesystem::directory_iterator(folder, absent)) {
      try {
        if (file.path().extension() != ".json") continue;
        for (const auto& [lecture, orders] : read_orders(content_of(file.path())))
          all_[lecture].merge(orders);
      } catch (const std::invalid_argument&) {
        log_event(LogLevel::kError, "orders not read", {{"file", file.path().string()}});
      }
    }
  }
}

RecordingOrders OrderBook::add(LectureId lecture, const RecordingOrders& orders) {
  const std::scoped_lock lock(mutex_);
  const RecordingOrders known = all_.contains(lecture) ? all_.at(lecture) : RecordingOrders{};
  RecordingOrders merged = known;
  merged.merge(orders);
  if (merged == known) return merged;
  ++edition_;
  return all_[lecture] = unstored_[lecture] = merged;
}

void OrderBook::store() {
  const std::scoped_lock one_at_a_time(storing_);
  std::unique_lock lock(mutex_);
  const AllOrders batch = unstored_;
  lock.unlock();
  if (batch.empty()) return;
  const std::string text = write_orders(batch);
  for (const std::filesystem::path& folder : folders_) {
    replace_file(folder / (std::to_string(std::hash<std::string>()(text)) + ".json"),
                 Bytes(text.begin(), text.end()));
  }
  lock.lock();
  for (const auto& [lecture, orders] : batch) {
    if (unstored_.at(lecture) == orders) unstored_.erase(lecture);
  }
}

AllOrders OrderBook::all() const {
  const std::scoped_lock lock(mutex_);
  return all_;
}

std::string OrderBook::edition() const {
  const std::scoped_lock lock(mutex_);
  return std::to_string(edition_);
}

}  // namespace holdfast::inline service
