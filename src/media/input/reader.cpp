#include "media/input/reader.h"

#include <algorithm>
#include <utility>

#include "transport/net/clock.h"
#include "transport/net/wait.h"

namespace holdfast::inline media {
namespace {

constexpr Duration kReopenPause = 200ms;
// Time for a leader with the same recording to come to its end too.
constexpr Duration kShortCopyPause = 2s;
constexpr Duration kLongestRest = 1min;
// Time for the last picture to be captured and encoded.
constexpr Duration kLastPictureTime = 300ms;

}  // namespace

Reader::Reader(InputPlace place, WantedTracks wanted, Av1Source& output,
               std::function<void(const std::string&)> notice)
    : place_(std::move(place)),
      wanted_(wanted),
      output_(output),
      notice_(std::move(notice)),
      bookmark_(wanted.leading()),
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
    if (!call) return tl::unexpected(call.error());
    return Demuxer::open(place_, stop, {}, adopt_feed(*std::move(call)));
  }
  auto demuxer = device_thread_ ? device_thread_->call(
                                      stop, [place = place_, stop] { return Demuxer::open(place, stop); })
                                : Demuxer::open(bookmark_.adjusted(place_), stop, [this] {
                                    if (place_.listens) report_opened({});
                                  });
  if (!demuxer || place_.kind == InputKind::kNetwork) return demuxer;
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
    report_opened({});
  }
  std::unique_ptr<ByteFeed> call = adopt_feed(listener_->answer(stop));
  if (!call) return tl::unexpected<std::string>("it was stopped");
  return Demuxer::open(place_, stop, {}, std::move(call));
}

// The end is told long before it is certain, and taken back at the first packet that is new. A screen with
// its sound elsewhere repeats itself too easily for that.
DownloadBookmark::Found Reader::pass_over_repeat(const std::stop_token& stop, Demuxer& demuxer,
                                                 bool was_closed) {
  const auto end_for_now = [&] {
    tell("has ended: its server sends the same again");
    if (wanted_.pictures) output_.end_for_now();
  };
  const auto found = download_.pass_over_played(demuxer, [&] {
    if (was_closed && wanted_.sound) end_for_now();
  });
  if (stop.stop_requested()) return DownloadBookmark::Found::kPartOfIt;
  if (found == DownloadBookmark::Found::kAllOfIt) end_for_now();
  if (found == DownloadBookmark::Found::kMore && wanted_.pictures) output_.take_back_end();
  return found;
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

void Reader::run(const std::stop_token& stop) {
  bool is_live_download = false;
  bool was_closed = false;
  bool is_short = false;
  Duration played_for{};
  do {
    const Instant asked_at = monotonic_now();
    auto demuxer = open(stop);
    if (!demuxer) {
      if (report_opened(tl::unexpected(place_.label + ": " + demuxer.error()))) return;
      if (!stop.stop_requested()) tell("cannot be opened yet: " + demuxer.error());
      continue;
    }
    report_opened({});
    const bool is_live_playlist = (*demuxer)->is_live_playlist();
    const auto found = bookmark_.pass_over_played(**demuxer, place_);
    if (stop.stop_requested()) return;
    if (found == PlaylistBookmark::Found::kOpenAgain || (!found && is_live_playlist)) continue;
    if (found != PlaylistBookmark::Found::kMore) {
      tell("has ended" + (found ? "" : ": " + found.error()));
      return end(stop);
    }
    if (is_live_download) {
      const auto repeat = pass_over_repeat(stop, **demuxer, was_closed);
      // It is never given up, since it may be live. But one that now comes at once would fill the link.
      if (repeat == DownloadBookmark::Found::kAllOfIt)
        sleep_until(stop, asked_at + std::min(played_for / 2, kLongestRest));
      if (repeat != DownloadBookmark::Found::kMore) continue;
    }

    // Only now is it known what an HTTP server sends.
    InputPlace place = place_;
    if ((*demuxer)->is_web_camera()) place.kind = InputKind::kNetwork;
    Playback playback(std::move(*demuxer), device_thread_.get(), place, wanted_, output_, bookmark_,
                      download_, [this](const std::string& news) { tell(news); });
    if (!std::exchange(is_short, false)) tell("is connected");
    const auto played = playback.run(stop);
    played_for = monotonic_now() - asked_at;
    is_live_download = is_live_download || playback.was_a_live_download();
    was_closed = is_live_download && playback.was_closed();
    const bool is_recording =
        place.kind == InputKind::kRecording && (played || !(is_live_playlist || is_live_download));
    if (stop.stop_requested()) return;
    if (is_recording && playback.was_an_image()) {
      output_.hold_still();
      return;
    }
    if (is_recording && is_short_of_leader(stop)) {
      is_short = true;
      tell("waits for more of its recording, which ends before the place that the other encoder has reached");
      continue;
    }
    if (is_recording && output_.step().came_too_late()) {
      tell("is not played, since the other encoder has ended this lecture: to begin anew, stop both first");
      return end(stop);
    }
    tell((is_recording ? "has ended" : "has dropped") + (played ? "" : ": " + played.error()));
    // A recording that breaks off is lost first, so that a standby with a whole copy takes over at once.
    if (wanted_.pictures && !(is_recording && played)) output_.disconnect();
    if (is_recording) return end(stop);
  } while (sleep_until(stop, monotonic_now() + kReopenPause));
}

}  // namespace holdfast::inline media
