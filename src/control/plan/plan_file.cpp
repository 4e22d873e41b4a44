#include "control/plan/plan_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>
#include <system_error>

namespace holdfast::inline control {
namespace {

struct StoredPlan {
  static constexpr std::uint8_t kType = 'P';
  static constexpr std::uint64_t kYear2200 = 7'258'118'400'000'000;
  Bytes signed_plan;
  std::uint64_t revised_at_us = 0;  // since 1970

  static void fields(auto& io, auto& self) {
    io.text(self.signed_plan, 1100);
    io.number(self.revised_at_us, kYear2200);
  }
};

// With no bytes it only syncs what is at `path`.
void write_and_sync(const std::filesystem::path& path, int flags, ByteView bytes) {
  const int file = open(path.c_str(), flags | O_CLOEXEC, 0600);  // NOLINT(*-vararg)
  errno = file < 0 ? errno : ENOSPC;                             // a short write sets none
  const bool is_done = file >= 0 &&
                       (bytes.empty() || write(file, bytes.data(), bytes.size()) == std::ssize(bytes)) &&
                       fsync(file) == 0;
  const int error = errno;
  if (file >= 0) close(file);
  if (!is_done) throw std::system_error(error, std::generic_category(), path.string());
}

}  // namespace

std::optional<PlanFile::Entry> parse_plan_file(ByteView content) {
  std::optional<PlanFile::Entry> entry;
  wire::dispatch<StoredPlan>(content, [&](const StoredPlan& stored) {
    if (!peek_at_plan(stored.signed_plan)) return;
    entry = {stored.signed_plan, std::chrono::system_clock::time_point(Duration(stored.revised_at_us))};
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
  stored_ = peek_at_plan(entry->signed_plan);
  return entry;
}

void PlanFile::store(const Entry& entry) {
  const std::scoped_lock lock(mutex_);
  const LecturePlan plan = peek_at_plan(entry.signed_plan).value();
  if (stored_ && !plan.is_newer_than(*stored_)) return;
  const std::filesystem::path folder = std::filesystem::absolute(path_).parent_path();
  if (std::filesystem::create_directories(folder)) write_and_sync(folder.parent_path(), O_RDONLY, {});
  const auto revised_at = std::chrono::floor<Duration>(entry.revised_at.time_since_epoch());
  const std::filesystem::path draft = path_.string() + ".new";
  write_and_sync(
      draft, O_WRONLY | O_CREAT | O_TRUNC,
      wire::write(StoredPlan{entry.signed_plan, static_cast<std::uint64_t>(std::max(revised_at, {}).count())})
          .view());
  std::filesystem::rename(draft, path_);
  write_and_sync(folder, O_RDONLY, {});
  stored_ = plan;
}

}  // namespace holdfast::inline control
