#include "service/recorder/copy_maker.h"

#include <sys/wait.h>

#include <csignal>

#include "core/wire/lecture_id.h"
#include "media/replay/copy_folder.h"
#include "service/server/log.h"
#include "service/server/spawn.h"

namespace holdfast::inline service {
namespace {

using Copy = RecordingNote::Copy;
using Verdict = CopyCourier::Verdict;

constexpr int kExitImpossible = 3;
constexpr Duration kJustBegun = 30s;
constexpr Duration kFailureMemory = 10min;
constexpr Duration kProvenAfter = 5s;

}  // namespace

CopyMaker::Process::Process(const CopyMaker& maker, std::shared_ptr<const Recording::Draft> its_draft)
    : draft(std::move(its_draft)), cuts(maker.recording_->note().orders.cuts) {
  const Recording& recording = *maker.recording_;
  const RecordingNote note = recording.note();
  std::vector<std::string> words{"setpriv",
                                 "--pdeathsig",
                                 "KILL",
                                 "nice",
                                 "-n",
                                 maker.has_share_ && !note.has_ended ? "3" : "19",
                                 "ionice",
                                 "-t",
                                 "-n",
                                 "7",
                                 maker.program_,
                                 "replay",
                                 recording.folder(),
                                 draft ? draft->folder : "--bridge",
                                 "--follow",
                                 "--reuse",
                                 recording.copy_folder(note.copy)};
  // On a full disk the stored note may lack them.
  for (const Cut& cut : cuts) words.insert(words.end(), {"--cut", format_cut(cut)});
  pid_ = spawn(words);
  log_event(
      LogLevel::kInfo, draft ? "copy begun" : "erasing begun",
      {{"lecture", format_lecture_id(note.lecture)}, {"copy", draft ? draft->number : 0}, {"pid", pid_}});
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

bool CopyMaker::poll(Instant now, bool may_start, std::uint32_t self, TwinPorts twins) try {
  follow_processes(now);
  const bool has_former_copy = recording_->remove_unused_copies();
  const RecordingNote note = recording_->note();
  const bool is_unfinished = note.needs_copy();
  may_start = may_start && now >= start_at_;
  if (!is_unfinished || twins.empty() || (note.has_ended && !may_start && !served_)) {
    courier_.reset();
  } else if (!courier_) {
    courier_.emplace(recording_, self, twins);
  }
  const Verdict verdict = courier_ ? courier_->poll(std::move(twins)) : Verdict::kCode;
  if (verdict == Verdict::kFetch) served_ = nullptr, next_ = nullptr;
  const bool is_to_code = is_unfinished && verdict == Verdict::kCode;
  recording_->set_coding(is_to_code && (served_ || (may_start && failures_ == 0)));
  const bool is_in_hand = next_ || (served_ && served_->draft->repairs == recording_->repairs());
  if (!may_start || bridger_ || is_in_hand) return true;
  // Nothing may be reading the archive while a cut is blanked in it.
  if (note.needs_erasing()) {
    served_.reset();
    bridger_ = std::make_unique<Process>(*this, nullptr);
  } else if (is_to_code) {
    start_at_ = now;
    next_ = std::make_unique<Process>(*this, recording_->begin_copy(recording_->repairs()));
  }
  return is_unfinished || bridger_ || has_former_copy;
} catch (const std::runtime_error&) {
  // Another recorder must not wait for it.
  if (!served_ && now >= start_at_) note_failure(now);
  recording_->set_coding(served_ != nullptr);
  throw;
}

void CopyMaker::follow_processes(Instant now) {
  if (const std::optional<Copy> outcome = bridger_ ? bridger_->outcome() : std::nullopt) {
    const Cuts cuts = std::exchange(bridger_, nullptr)->cuts;
    outcome == Copy::kWhole ? recording_->erase_cuts(cuts) : note_failure(now);
  }
  for (std::unique_ptr<Process>* slot : {&served_, &next_}) {
    if (*slot && !recording_->may_serve((*slot)->draft->repairs)) slot->reset();
  }
  // A recorder that comes back begins a copy just before it has filled its hole.
  if (next_ && next_->draft->repairs != recording_->repairs() && now < start_at_ + kJustBegun) next_.reset();
  // Its reader also comes to rest for a while at an old hole, long before the archive's end.
  if (next_ && exists(next_->draft->folder / "caught-up") &&
      seconds_of_copy(next_->draft->folder) >=
          seconds_of_copy(recording_->copy_folder(recording_->note().copy))) {
    served_ = std::move(next_);
    served_since_ = now;
  }
  for (std::unique_ptr<Process>* slot : {&served_, &next_}) {
    if (!*slot) continue;
    const std::optional<Copy> outcome = (*slot)->outcome();
    const std::shared_ptr<const Recording::Draft> draft = (*slot)->draft;
    if (outcome) slot->reset();
    if (outcome == Copy::kUnfinished) {
      note_failure(now);
    } else if (outcome) {
      served_.reset();
      failures_ = 0;
      seal_copy(draft->folder);
      recording_->serve_copy(outcome == Copy::kWhole ? draft->number : 0, *outcome, draft->repairs);
    } else if (slot == &served_) {
      recording_->serve_copy(draft->number, Copy::kUnfinished, draft->repairs);
    }
  }
  if (served_ && now > start_at_ + kFailureMemory) failures_ = 0;
}

void CopyMaker::note_failure(Instant now) {
  start_at_ = now + std::chrono::seconds(1 << std::min(failures_++, 8));
  log_event(LogLevel::kError, "copy failed",
            {{"lecture", format_lecture_id(recording_->note().lecture)}, {"failures", failures_}});
}

bool CopyMaker::keeps_failing(Instant now) const {
  const RecordingNote note = recording_->note();
  return failures_ >= 3 && (note.needs_copy() || note.needs_erasing()) &&
         (!served_ || now < served_since_ + kProvenAfter);
}

}  // namespace holdfast::inline service
