#include "control/plan/plan_file.h"

#include <fstream>
#include <system_error>

#include "control/plan/durable_file.h"

namespace holdfast::inline control {
namespace {

struct StoredPlan {
  static constexpr std::uint8_t kType = 'P';
  static constexpr std::uint64_t kYear2200 = 7'258'118'400'000'000;
  Bytes written_plan;
  std::uint64_t revised_at_us = 0;  // since 1970

  static void fields(auto& io, auto& self) {
    io.text(self.written_plan, 1100);
    io.number(self.revised_at_us, kYear2200);
  }
};

}  // namespace

std::optional<PlanFile::Entry> parse_plan_file(ByteView content) {
  std::optional<PlanFile::Entry> entry;
  wire::dispatch<StoredPlan>(content, [&](const StoredPlan& stored) {
    if (!read_plan(stored.written_plan)) return;
    entry = {stored.written_plan, std::chrono::system_clock::time_point(Duration(stored.revised_at_us))};
  });
  return entry;
}

std::optional<PlanFile::Entry> PlanFile::load() {
  const std::scoped_lock lock(mutex_);
  if (!std::filesystem::exists(path_)) return std::nullopt;
  std::ifstream file(path_, std::ios::binary);
  if (!file) throw std::system_error(errno, std::generic_category(), path_.string());
  Bytes content(kMaxMessageBytes + 1);
  file.read(reinterpret_cast<char*>(content.data()), std::ssize(content));
  std::optional<Entry> entry =
      parse_plan_file(ByteView(content).first(static_cast<std::size_t>(file.gcount())));
  if (!entry) throw std::runtime_error(path_.string() + " is damaged");
  stored_ = read_plan(entry->written_plan);
  return entry;
}

void PlanFile::store(const Entry& entry) {
  const std::scoped_lock lock(mutex_);
  const LecturePlan plan = read_plan(entry.written_plan).value();
  if (stored_ && !plan.is_newer_than(*stored_)) return;
  const auto revised_at = std::chrono::floor<Duration>(entry.revised_at.time_since_epoch());
  const StoredPlan content{entry.written_plan, static_cast<std::uint64_t>(std::max(revised_at, {}).count())};
  replace_file(path_, wire::write(content).view());
  stored_ = plan;
}

}  // namespace holdfast::inline control
