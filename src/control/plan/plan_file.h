#pragma once

#include <chrono>
#include <filesystem>
#include <mutex>

#include "control/plan/plan_exchange.h"

namespace holdfast::inline control {

// The newest plan of one stream on one server's disk. Thread-safe.
class PlanFile {
 public:
  struct Entry {
    Bytes written_plan;
    std::chrono::system_clock::time_point revised_at;
  };

  explicit PlanFile(std::filesystem::path path) : path_(std::move(path)) {}

  // Nothing if there is no file. Throws std::runtime_error if it cannot be read, or holds no plan.
  std::optional<Entry> load();
  // Once it returns, that plan or a newer one survives a power cut. Throws std::runtime_error if not.
  void store(const Entry& entry);

 private:
  std::filesystem::path path_;
  std::mutex mutex_;
  std::optional<LecturePlan> stored_;
};

// A file's content. Nothing if it is damaged.
std::optional<PlanFile::Entry> parse_plan_file(ByteView content);

}  // namespace holdfast::inline control
