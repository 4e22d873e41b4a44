#include "media/input/reader.h"

#include <utility>

#include "transport/net/clock.h"
#include "transport/net/thread_start.h"
#include "transport/net/wait.h"

namespace holdfast::inline media {
namespace {

constexpr Duration kReopenPause = 200ms;
// Time for a leader with the same recording to come to its end too.
constexpr Duration kShortCopyPause = 2s;
// A server that has no presenter, or one whose stream cannot be played, is not called so often.
constexpr Duration kIdleServerPause = 1s;
constexpr Duration kUselessStreamPause = 5s;
// Time for the last picture to be captured and encoded.
constexpr Duration kLastPictureTime = 300ms;

}  // namespace

Reader::Reader(InputPlace place, WantedTracks wanted, Outlet output,
               std::function<void(const std::string&)> notice, std::unique_ptr<SrtListener> listener)
    : place_(std::move(place)),
      wanted_(wanted),
      output_(std::move(output)),
      notice_(std::move(notice)),
      listener_(std::move(listener)),
      device_thread_(place_.kind == InputKind::kDevice ? std::make_unique<DeviceThread>() : nullptr),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

bool Reader::report_opened(const tl::expected<void, std::string>& result) {
  if (reported_.exchange(true)) return false;
  opened_.set_value(result);
  return true;
}

void Reader::tell(const std::string& news) {
  if (std::exchange(last_news_, news) != news) notice_("input " + place_.label + " " + news);
}

tl::expected<std::unique_ptr<Demuxer>, std::string> Reader::open(const std::stop_token& stop) {
  if (place_.srt_listener) return answer_srt(stop);
  if (place_.srt_callee) {
    auto call = SrtCall::dial(*place_.srt_callee, [this](const std::string& news) { tell(news); }, stop);
    if (!call && call.error() == kSrtCallRefused)
      return tl::unexpected(std::string(kNobodyPublishes) + " (" + call.error() + ")");
    if (!call) return tl::unexpected(call.error());
    return Demuxer::open(place_, stop, {}, adopt_feed(*std::move(call)));
  }
  auto demuxer = device_thread_ ? device_thread_->call(
                                      stop, [place = place_, stop] { return Demuxer::open(place, stop); })
                                : Demuxer::open(place_, stop, [this] {
                                    if (place_.listens) report_opened({});
                                  });
  if (!demuxer || place_.kind == InputKind::kNetwork) return demuxer;
  if (!wanted_.pictures && (*demuxer)->lists_sound_apart()) return demuxer;
  const AVStream* stream = preferred_stream(**demuxer, place_, wanted_.leading());
  if (stream == nullptr)
    return tl::unexpected<std::string>(wanted_.pictures ? "it has no video" : "it has no sound");
  const auto decoder = Track::open_decoder(*stream, (*demuxer)->may_be_live());
  if (!decoder) return tl::unexpected(decoder.error());
  return demuxer;
}

tl::expected<std::unique_ptr<Demuxer>, std::string> Reader::answer_srt(const std::stop_token& stop) {
  if (!listener_) {
    auto listener = SrtListener::open(*place_.srt_listener, [this](const std::string& news) { tell(news); });
    if (!listener) return tl::unexpected(listener.error());
    listener_ = std::move(*listener);
    if (wanted_.pictures) {
      InputPlace place = place_;
      place.label += " (backup)";
      const auto tell = [this, label = place.label](const std::string& news) {
        notice_("input " + label + " " + news);
      };
      backup_ = std::make_unique<Reader>(place, wanted_, output_.for_backup(), notice_,
                                         listener_->open_for_backup(tell));
    }
    report_opened({});
  }
  std::unique_ptr<ByteFeed> call =
      adopt_feed(listener_->answer(stop, [this] { return output_.may_await_presenter(); }));
  if (!call) return tl::unexpected<std::string>("it was stopped");
  return Demuxer::open(place_, stop, {}, std::move(call));
}

// A standby's copy may be cut short, or still arriving, so its end is not the lecture's.
bool Reader::is_short_of_leader(const std::stop_token& stop) {
  const RecordingStep& step = output_.step();
  const auto goes_on = [&] { return step.leaders_start(monotonic_now()) && !step.is_over(); };
  if (!wanted_.pictures || !goes_on()) return false;
  output_.disconnect();
  return sleep_until(stop, monotonic_now() + kShortCopyPause) && goes_on();
}

void Reader::end(const std::stop_token& stop) {
  if (!wanted_.pictures || !sleep_until(stop, monotonic_now() + kLastPictureTime)) return;
  output_.end();
}

// Gives how long to wait before the input is opened again, if it is to be.
std::optional<Duration> Reader::play(const std::stop_token& stop, std::unique_ptr<Demuxer> demuxer) {
  // Only now is it known what an HTTP server sends.
  InputPlace place = place_;
  if (demuxer->is_web_camera()) place.kind = InputKind::kNetwork;
  if (demuxer->is_playlist()) place.kind = InputKind::kRecording;
  const bool is_live_playlist = demuxer->is_live_playlist();
  if (wanted_.pictures && (place.listens || awaits_presenter_))
    output_.note_call(demuxer->called_at().value_or(monotonic_now()));
  if (wanted_.pictures && place.listens && !place.takes_any_sender) output_.note_caller();
  output_.note_sender(demuxer->is_page(), demuxer->is_room());
  Playback playback(std::move(demuxer), device_thread_.get(), place, wanted_, output_,
                    [this](const std::string& news) { tell(news); });
  if (!std::exchange(is_short_, false)) tell("is connected");
  const auto played = playback.run(stop);
  output_.note_call(kNever);
  awaits_presenter_ = played || (place.kind != InputKind::kDevice && !is_time_out(played.error()));
  // The end of another recording is not that of the lecture.
  if (stop.stop_requested() || output_.prints().is_other()) return std::nullopt;
  const std::string cause = played ? "" : ": " + played.error();

  if (place.kind != InputKind::kRecording || (is_live_playlist && !played)) {
    tell("has dropped" + cause);
    if (wanted_.pictures) output_.disconnect();
    const bool is_useless =
        place.kind != InputKind::kDevice && !place.listens && cause.starts_with(": cannot decode");
    return is_useless ? kUselessStreamPause : kReopenPause;
  }
  if (playback.was_an_image()) {
    output_.hold_still();
    return std::nullopt;
  }
  is_short_ = is_short_of_leader(stop);
  if (is_short_) {
    tell("waits for more of its recording, which ends before the place that the other encoder has reached");
    return kReopenPause;
  }
  tell(output_.step().came_too_late()
           ? "is not played, since the other encoder has ended this lecture: to begin anew, stop both first"
           : "has ended" + cause);
  // A recording that breaks off is lost first, so that a standby with a whole copy takes over at once.
  if (wanted_.pictures && !played) output_.disconnect();
  end(stop);
  return std::nullopt;
}

// The same, once it has been opened and played.
std::optional<Duration> Reader::attempt(const std::stop_token& stop) {
  auto demuxer = open(stop);
  if (demuxer) {
    report_opened({});
    return play(stop, std::move(*demuxer));
  }
  const bool is_idle = demuxer.error().starts_with(kNobodyPublishes);
  awaits_presenter_ = awaits_presenter_ || is_idle;
  if (is_idle) report_opened({});
  if (report_opened(tl::unexpected(place_.label + ": " + demuxer.error()))) return std::nullopt;
  if (!stop.stop_requested()) tell("cannot be opened yet: " + demuxer.error());
  return is_idle                                      ? kIdleServerPause
         : demuxer.error().starts_with(kForeignCodec) ? kUselessStreamPause
                                                      : kReopenPause;
}

void Reader::run(const std::stop_token& stop) {
  for (std::optional<Duration> pause = 0s; pause && sleep_until(stop, monotonic_now() + *pause);) {
    if (try_to_start([&] { pause = attempt(stop); })) continue;
    const std::string cause = "there is no room for its threads";
    if (report_opened(tl::unexpected(place_.label + ": " + cause))) return;
    tell("has dropped: " + cause);
    output_.note_call(kNever);
    if (wanted_.pictures) output_.disconnect();
    pause = kReopenPause;
  }
}

}  // namespace holdfast::inline media
