#include <thread>

#include "apps/cli/commands.h"
#include "media/archive/archive_writer.h"
#include "media/replay/bridge.h"
#include "media/replay/export.h"
#include "media/replay/publish.h"
#include "media/replay/replay_copy.h"
#include "service/recorder/merged_folders.h"
#include "service/recording_note/recording_note.h"
#include "service/server/log.h"
#include "transport/net/clock.h"

namespace holdfast::inline apps {
namespace {

// Tells a recorder not to try again.
constexpr int kExitNoPictures = 3;
// The file is written, and may not be the whole lecture.
constexpr int kExitPartial = 3;
constexpr Duration kArchivePoll = 100ms;

struct ReplayFlags {
  std::vector<std::filesystem::path> archives;
  std::filesystem::path output;
  std::filesystem::path former;
  std::vector<std::string> cuts;
  bool follows = false;
  bool bridges = false;
};

void log_cause(const char* cause) {
  log_event(LogLevel::kError, "copy", {{"cause", cause}});
}

void log_complaint(void* /*context*/, int level, const char* format, va_list arguments) {
  std::array<char, 512> text{};
  if (level <= AV_LOG_ERROR && std::vsnprintf(text.data(), text.size(), format, arguments) > 0)
    log_cause(text.data());
}

// One that follows writes into a recorder's log.
int fail(const ReplayFlags& flags, const std::exception& error, int code) {
  if (flags.follows) {
    log_cause(error.what());
  } else {
    std::cerr << "holdfast: " << error.what() << '\n';
  }
  return code;
}

int replay(const ReplayFlags& flags) try {
  Cuts cuts = MergedFolders(flags.archives).cuts();
  for (const std::string& cut : flags.cuts) cuts.insert(parse_cut(cut));
  if (flags.bridges) {
    bridge_cuts(flags.archives[0], cuts);
    return 0;
  }
  if (flags.output.empty()) throw std::invalid_argument("name a new folder for the copy");
  ArchiveReader reader(flags.archives, CodecId::kAv1);
  ReplayCopy copy(flags.output, flags.former);
  reader.mark_cuts(std::move(cuts));
  reader.on_spare_checkpoint([&](const Frame& checkpoint) { copy.add_spare_checkpoint(checkpoint); });
  const Instant began = monotonic_now();
  for (Instant now = began;; now = monotonic_now()) {
    const bool is_whole = !flags.follows || has_archive_ended(flags.archives[0]);
    if (is_whole) {
      reader.read_to_end();
    } else {
      reader.follow(now);
    }
    while (std::optional<PlayedEntry> entry = reader.next()) copy.add(*std::move(entry));
    if (is_whole) copy.finish();
    const bool has_read = is_whole || now >= began + ArchiveReader::kSettledAfter;
    if (has_read && !std::filesystem::exists(flags.output / "caught-up"))
      publish_file(flags.output / "caught-up", "");
    if (is_whole) return 0;
    std::this_thread::sleep_for(kArchivePoll);
  }
} catch (const NoRealPictures& error) {
  return fail(flags, error, kExitNoPictures);
} catch (const std::exception& error) {
  return fail(flags, error, kExitBadInput);
}

std::function<int()> declare_replay(CLI::App& app) {
  const auto flags = std::make_shared<ReplayFlags>();
  app.add_option("archive", flags->archives.emplace_back(), "A lecture's folder on a recorder")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("folder", flags->output, "A new folder for the copy");
  app.add_option("--reuse", flags->former,
                 "An earlier copy, whose first segments it takes over while they are right");
  // These two are for a recorder.
  app.add_option("--cut", flags->cuts)->group("");
  app.add_flag("--bridge", flags->bridges)->group("");
  app.add_flag("--follow", flags->follows, "Go on as the archive grows, until the lecture ends");
  return [flags] {
    av_log_set_level(AV_LOG_ERROR);
    if (flags->follows) av_log_set_callback(log_complaint);
    return replay(*flags);
  };
}

std::function<int()> declare_export(CLI::App& app) {
  const auto flags = std::make_shared<ReplayFlags>();
  app.add_option("archive", flags->archives, "A lecture's folder on a recorder. Several copies are merged")
      ->required()
      ->check(CLI::ExistingPath);
  app.add_option("-o,--output", flags->output, "The new MP4 file")->required();
  return [flags] {
    av_log_set_level(AV_LOG_ERROR);
    const MergedFolders folders(flags->archives);
    std::vector<std::string> doubts =
        export_mp4(flags->archives, flags->output, folders.common_date(), folders.cuts());
    if (doubts.empty() && folders.doubt() != nullptr) doubts.emplace_back(folders.doubt());
    for (const std::string& doubt : doubts)
      std::cerr << "holdfast: " << doubt << "; name the other recorder's folder too, if there is one\n";
    return doubts.empty() ? 0 : kExitPartial;
  };
}

const RegisterCommand kReplay("replay", declare_replay);
const RegisterCommand kExport("export", declare_export);

}  // namespace
}  // namespace holdfast::inline apps
