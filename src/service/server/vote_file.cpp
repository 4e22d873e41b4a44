#include "service/server/vote_file.h"

#include <unistd.h>

#include <fstream>

namespace holdfast::inline service {

VoteFile::VoteFile(EventLoop& loop, Instant now, const std::string& state_dir, const std::string& server) {
  if (state_dir.empty()) return;
  const std::filesystem::path path = std::filesystem::path(state_dir) / (server + ".far");
  // Where no note can be left, it goes by the worst.
  const bool is_read_only = access(state_dir.c_str(), W_OK) != 0 && errno != ENOENT;
  constexpr Duration kLongestBond = kLongestConsent + kKeySpacing;
  if (is_read_only || access(path.c_str(), F_OK) == 0) bound_until_ = now + kLongestBond;
  writer_.emplace(loop, kLongestBond, [this, path, runs = 0, is_own = false](bool is_asked) mutable {
    std::error_code ignored;
    if (!is_asked) {
      // The last process's note has now done its work.
      ++runs;
      if (!is_own && runs == 2) std::filesystem::remove(path, ignored);
      return SideThread::Sequel();
    }
    is_own = true;
    std::filesystem::create_directories(path.parent_path(), ignored);
    std::ofstream(path).flush();
    return SideThread::Sequel([this] { is_kept_ = true; });
  });
}

bool VoteFile::keep() {
  if (is_kept_ || !writer_) return true;
  writer_->ask();
  return false;
}

}  // namespace holdfast::inline service
