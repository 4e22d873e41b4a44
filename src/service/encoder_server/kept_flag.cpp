#include "service/encoder_server/kept_flag.h"

#include "control/plan/durable_file.h"
#include "service/server/log.h"

namespace holdfast::inline service {

KeptFlag::KeptFlag(EventLoop& loop, const std::filesystem::path& path) {
  if (path.empty()) return;
  std::error_code unreadable;
  *is_set_ = std::filesystem::exists(path, unreadable);
  writer_.emplace(loop, std::nullopt, [path, is_set = is_set_](bool /*is_asked*/) {
    try {
      *is_set ? replace_file(path, {}) : void(std::filesystem::remove(path));
    } catch (const std::runtime_error& error) {
      log_event(LogLevel::kWarn, "state not stored", {{"cause", error.what()}});
    }
    return SideThread::Sequel();
  });
}

void KeptFlag::set(bool is_set) {
  if (is_set_->exchange(is_set) != is_set && writer_) writer_->ask();
}

}  // namespace holdfast::inline service
