#include "service/control_link/copy_keeper.h"

#include <utility>

#include "service/server/log.h"

namespace holdfast::inline service {

CopyKeeper::CopyKeeper(const ServerSettings& settings, HostId id)
    : id_(id),
      folder_(std::filesystem::path(settings.state_dir) / (format_host_id(id) + ".catalogue")),
      control_(settings.control.at(0), settings) {
  try {
    has_copy_ = !folder_.files().empty();
  } catch (const std::runtime_error&) {
    has_copy_ = true;  // perhaps
  }
}

CopyPiece CopyKeeper::carry_out(const CopyTask& task) const {
  using enum CopyTask::Verb;
  if (task.verb == kAppend) folder_.write(task.piece, /*syncs=*/true);
  if (task.verb == kRemove) folder_.remove(task.piece.file);
  return task.verb == kRead ? folder_.read(task.piece.file, task.piece.offset) : CopyPiece{};
}

void CopyKeeper::serve() {
  CopyTask task;
  while (!is_stopped_) {
    CopyCall call{.host = id_};
    try {
      call.piece = carry_out(task);
      call.files = folder_.files();
      has_failed_ = has_failed_ && task.verb == CopyTask::Verb::kNone;
    } catch (const std::runtime_error& error) {
      call.has_failed = true;
      if (!std::exchange(has_failed_, true))
        log_event(LogLevel::kError, "copy of the catalogue not kept", {{"cause", error.what()}});
    }
    if (!call.has_failed) has_copy_ = !call.files.empty();
    if (!has_copy_ && !is_wanted_) return;
    try {
      const Poster::Answer answer = control_.post("/copies", write_copy_call(call));
      if (answer.status != 200 || call.has_failed) return;
      task = read_copy_task(answer.body);
    } catch (const std::exception&) {
      // The host's reports tell of that.
      return;
    }
  }
}

}  // namespace holdfast::inline service
