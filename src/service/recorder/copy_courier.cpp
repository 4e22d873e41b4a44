#include "service/recorder/copy_courier.h"

#include <thread>

#include "core/tape/copy_choice.h"
#include "core/wire/lecture_id.h"
#include "media/replay/copy_folder.h"
#include "service/server/log.h"
#include "transport/net/thread_start.h"

namespace holdfast::inline service {
namespace {

using Copy = RecordingNote::Copy;

constexpr Duration kTurn = 1s;
constexpr Duration kNoteAwaited = 2s;
// By then the recorders have filled each other's archives.
constexpr Duration kSettling = 15s;

CopyState state_of(std::uint32_t recorder, const RecordingNote& note) {
  const bool is_whole = note.copy_state == Copy::kWhole && !note.has_sound_copy;
  return {recorder, note.digest, note.seconds, note.is_coding, is_whole};
}

}  // namespace

struct CopyCourier::Shared {
  void take_turn() {
    const TwinPorts ports = twins.get();
    const std::uint32_t repairs = recording->repairs();
    const RecordingNote own = recording->note();
    std::map<std::uint32_t, RecordingNote> notes;
    std::vector<CopyState> others;
    for (const auto& [number, port] : ports) {
      try {
        const RecordingNote& theirs = notes[number] =
            read_notes(port.call(client, "/archives/note?lecture=" + format_lecture_id(own.lecture), "",
                                 kNoteAwaited))
                .at(0);
        if (theirs.leaves_out_as_much_as(own)) others.push_back(state_of(number, theirs));
      } catch (const std::exception&) {
        continue;  // the twins' own visits log that
      }
    }
    const auto giver = choice.choose(state_of(self, own), others, !own.has_ended || own.age < kSettling);
    verdict = giver ? Verdict::kFetch : Verdict::kCode;
    if (!giver) return draft.reset();
    try {
      fetch(ports.at(*giver), {*giver, notes[*giver].copy}, notes[*giver], own, repairs);
      choice.note_fetch(*giver, true);
    } catch (const std::runtime_error& error) {
      log_event(LogLevel::kWarn, "copy not fetched",
                {{"lecture", format_lecture_id(own.lecture)}, {"recorder", *giver}, {"cause", error.what()}});
      choice.note_fetch(*giver, false);
      draft.reset();
    }
  }

  void fetch(const TwinPort& port, std::pair<std::uint32_t, std::uint32_t> from, const RecordingNote& theirs,
             const RecordingNote& own, std::uint32_t repairs) {
    const bool is_final = theirs.copy_state == Copy::kWhole && theirs.digest == own.digest && own.has_ended;
    if (!draft || source != from || !recording->may_serve(draft->repairs)) {
      draft.reset();
      if (theirs.copy == 0 || (!is_final && theirs.seconds <= own.seconds)) return;
      source = from;
      draft = recording->begin_copy(repairs);
    }
    port.fetch_files(client, own.lecture, theirs.copy, draft->folder);
    if (is_final && !is_copy_whole(draft->folder)) throw std::runtime_error("its copy is damaged");
    if (is_final) sync_copy(draft->folder);
    if (!is_stopped)
      recording->serve_copy(draft->number, is_final ? Copy::kWhole : Copy::kUnfinished, repairs);
  }

  std::shared_ptr<Recording> recording;
  std::uint32_t self = 0;
  CopyChoice choice{recording->note().lecture};
  Snapshot<TwinPorts> twins;
  std::atomic<Verdict> verdict{};
  std::atomic<bool> is_stopped = false;
  HttpClient client;
  std::pair<std::uint32_t, std::uint32_t> source;  // a recorder, and its number of the copy
  std::shared_ptr<const Recording::Draft> draft;
};

CopyCourier::CopyCourier(std::shared_ptr<Recording> recording, std::uint32_t self, TwinPorts twins)
    : shared_(std::make_shared<Shared>(std::move(recording), self)) {
  poll(std::move(twins));
  start_detached([shared = shared_] {
    for (; !shared->is_stopped; std::this_thread::sleep_for(kTurn)) {
      if (shared->recording->note().copy_state == Copy::kUnfinished) shared->take_turn();
    }
  });
}

CopyCourier::~CopyCourier() {
  shared_->is_stopped = true;
}

CopyCourier::Verdict CopyCourier::poll(TwinPorts twins) {
  shared_->twins.publish(std::move(twins));
  return shared_->verdict;
}

}  // namespace holdfast::inline service
