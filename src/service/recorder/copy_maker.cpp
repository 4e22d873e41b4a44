#include "service/recorder/copy_maker.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <csignal>

#include "core/wire/lecture_id.h"
#include "service/recorder/copy_files.h"
#include "service/server/log.h"
#include "service/server/spawn.h"

namespace holdfast::inline service {
namespace {

namespace fs = std::filesystem;
using Copy = RecordingNote::Copy;

constexpr int kExitImpossible = 3;
constexpr Duration kFormerCopyStays = 1min;
constexpr Duration kJustBegun = 30s;
constexpr Duration kFailureMemory = 10min;
constexpr Duration kProvenAfter = 5s;

// Or a power cut could leave a copy that is called whole, and is not.
void sync_files(const fs::path& folder) {
  const Descriptor opened(check_system(::open(folder.c_str(), O_RDONLY | O_CLOEXEC), folder));
  for (const fs::directory_entry& each : fs::directory_iterator(folder)) {
    const Descriptor file(check_system(::open(each.path().c_str(), O_RDONLY | O_CLOEXEC), each.path()));
    check_system(::fdatasync(file.get()), each.path());
  }
  check_system(::fsync(opened.get()), folder);
}

}  // namespace

CopyMaker::Process::Process(const fs::path& program, const Recording& recording, std::uint32_t copy,
                            bool has_share)
    : copy_(copy), repairs_(recording.repairs()) {
  const fs::path folder = recording.copy_folder(copy);
  fs::remove_all(folder);
  fs::create_directory(folder);
  pid_ = spawn({"setpriv", "--pdeathsig", "KILL", "nice", "-n", has_share ? "3" : "19", "ionice", "-t", "-n",
                "7", program, "replay", recording.folder(), folder, "--follow"});
  log_event(LogLevel::kInfo, "copy begun",
            {{"lecture", format_lecture_id(recording.note().lecture)}, {"copy", copy}, {"pid", pid_}});
}

CopyMaker::Process::~Process() {
  if (pid_ > 0 && kill(pid_, SIGKILL) == 0) waitpid(pid_, nullptr, 0);
}

std::optional<Copy> CopyMaker::Process::outcome() {
  int status = 0;
  if (waitpid(pid_, &status, WNOHANG) != pid_) return std::nullopt;
  pid_ = 0;
  if (WIFEXITED(status) && WEXITSTATUS(status) == kExitImpossible) return Copy::kImpossible;
  return status == 0 ? Copy::kWhole : Copy::kUnfinished;
}

bool CopyMaker::poll(Instant now, bool may_start) {
  const RecordingNote before = recording_->note();
  for (std::unique_ptr<Process>* slot : {&served_, &next_}) {
    if (*slot && !recording_->may_serve((*slot)->repairs())) slot->reset();
  }
  if (before.copy == 0) former_copy_ = 0;
  // A recorder that comes back begins a copy just before it has filled its hole.
  if (next_ && next_->repairs() != recording_->repairs() && now < start_at_ + kJustBegun) next_.reset();
  if (next_ && has_caught_up(*next_)) {
    served_ = std::move(next_);
    served_since_ = now;
  }
  for (std::unique_ptr<Process>* slot : {&served_, &next_}) {
    if (!*slot) continue;
    const std::optional<Copy> outcome = (*slot)->outcome();
    const std::uint32_t copy = (*slot)->copy();
    const std::uint32_t repairs = (*slot)->repairs();
    if (outcome) slot->reset();
    if (outcome == Copy::kUnfinished) {
      note_failure(now);
    } else if (outcome) {
      served_.reset();
      failures_ = 0;
      sync_files(recording_->copy_folder(copy));
      seal_copy(recording_->copy_folder(copy));
      recording_->serve_copy(outcome == Copy::kWhole ? copy : 0, *outcome, repairs);
    } else if (slot == &served_) {
      recording_->serve_copy(copy, Copy::kUnfinished, repairs);
    }
  }
  const RecordingNote note = recording_->note();
  if (note.copy != before.copy) {
    former_copy_ = before.copy;
    former_goes_at_ = now + kFormerCopyStays;
  }
  if (now >= former_goes_at_) former_copy_ = 0;
  if (served_ && now > start_at_ + kFailureMemory) failures_ = 0;
  recording_->remove_copies_but({recording_->copy_folder(note.copy), recording_->copy_folder(former_copy_),
                                 recording_->copy_folder(served_ ? served_->copy() : 0),
                                 recording_->copy_folder(next_ ? next_->copy() : 0)});
  const bool is_unfinished = note.copy_state == Copy::kUnfinished && !note.is_deleted;
  const bool is_in_hand = next_ || (served_ && served_->repairs() == recording_->repairs());
  if (is_unfinished && !is_in_hand && may_start && now >= start_at_ && note.bytes > 0) {
    start_at_ = now;
    next_ = std::make_unique<Process>(program_, *recording_, recording_->number_next_copy(), has_share());
  }
  return is_unfinished || former_copy_ != 0;
}

void CopyMaker::note_failure(Instant now) {
  start_at_ = now + std::chrono::seconds(1 << std::min(failures_++, 8));
  log_event(LogLevel::kError, "copy failed",
            {{"lecture", format_lecture_id(recording_->note().lecture)}, {"failures", failures_}});
}

bool CopyMaker::keeps_failing(Instant now) const {
  return failures_ >= 3 && (!served_ || now < served_since_ + kProvenAfter);
}

// Its reader also comes to rest for a while at an old hole, long before the archive's end.
bool CopyMaker::has_caught_up(const Process& process) const {
  const fs::path folder = recording_->copy_folder(process.copy());
  return fs::exists(folder / "caught-up") &&
         seconds_of_copy(folder) >= seconds_of_copy(recording_->copy_folder(recording_->note().copy));
}

}  // namespace holdfast::inline service
