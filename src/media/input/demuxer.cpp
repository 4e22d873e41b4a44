#include "media/input/demuxer.h"

#include <dlfcn.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <mutex>
#include <thread>
#include <utility>

#include "media/input/jpeg_feed.h"
#include "media/input/mp4_file.h"
#include "media/input/playlist_bookmark.h"
#include "media/input/playlist_text.h"
#include "media/input/rtp_feed.h"
#include "media/input/stream_choice.h"
#include "transport/net/clock.h"

namespace holdfast::inline media {
namespace {

constexpr Duration kOpenTime = 10s;
// FFmpeg asks whether to give up at least every 100 ms, so the rest of a longer time was no wait for the
// input.
constexpr Duration kLongestWait = 250ms;
// A request that failed after so long has had all its retries.
constexpr Duration kLongFailure = 5s;
// For so long, the host of a live input may answer no keep-alive. A download is not opened again, so it has
// longer.
constexpr Duration kSendersAbsence = 5s;
constexpr Duration kServersAbsence = 30s;
constexpr Duration kRistSilence = 3s;
constexpr Duration kPartPause = 1s;
constexpr Duration kTimeForNextPart = 5s;
// One list of a live master playlist may be published so much later than another.
constexpr Duration kListsLag = 3s;
constexpr Duration kListPause = 200ms;
// FFmpeg's own, in segments from a list's end.
constexpr const char* kUsualLiveStart = "-3";
constexpr int kIndexIsLast = FFERRTAG('L', 'A', 'S', 'T');
// Some minutes.
constexpr std::size_t kRememberedDashPackets = 16384;
constexpr int kBufferBytes = 32 << 10;

// FFmpeg's log quotes whole URLs, so it is never printed. But it often has the only cause there is.
thread_local std::string first_complaint;

void keep_complaint(void* /*source*/, int level, const char* format, va_list arguments) {
  if (level > AV_LOG_ERROR || !first_complaint.empty()) return;
  std::array<char, 200> line{};
  std::vsnprintf(line.data(), line.size(), format, arguments);
  first_complaint = line.data();
  first_complaint.resize(std::min(first_complaint.size(), first_complaint.find_first_of("\r\n")));
}

// Of the range of bytes that a part's options ask for, if they do.
std::size_t size_of_range(const AVDictionary* options) {
  const AVDictionaryEntry* begin = av_dict_get(options, "offset", nullptr, 0);
  const AVDictionaryEntry* end = av_dict_get(options, "end_offset", nullptr, 0);
  if (begin == nullptr || end == nullptr) return SIZE_MAX;
  return std::strtoull(end->value, nullptr, 10) - std::strtoull(begin->value, nullptr, 10);
}

}  // namespace

tl::expected<std::unique_ptr<Demuxer>, std::string> Demuxer::open(const InputPlace& place,
                                                                  std::stop_token stop,
                                                                  std::function<void()> on_waiting,
                                                                  std::unique_ptr<ByteFeed> call) {
  static std::once_flag once;
  std::call_once(once, av_log_set_callback, keep_complaint);

  std::unique_ptr<Demuxer> demuxer(new Demuxer(place, std::move(stop)));
  demuxer->start_waiting(call || !place.listens ? kOpenTime : Duration::max());
  demuxer->on_waiting_ = std::move(on_waiting);
  demuxer->feed_ = std::move(call);
  return demuxer->connect().map([&] { return std::move(demuxer); });
}

// librist keeps the first opening's logger for all later ones, and FFmpeg frees it without saying so.
Demuxer::~Demuxer() {
  if (!url_.starts_with("rist:")) return;
  if (void* unset = dlsym(RTLD_DEFAULT, "rist_logging_unset_global")) reinterpret_cast<void (*)()>(unset)();
}

bool Demuxer::is_web_camera() const {
  return is("mpjpeg") && has_no_size_;
}

// To FFmpeg, an MP4 in fragments is as long as the first. If its header lists that one, only the next tells.
bool Demuxer::is_endless_download() const {
  if (!is_download_of_no_size()) return false;
  if (context_->duration <= 0 || is_in_fragments(*context_)) return true;
  return std::string_view(context_->iformat->name).starts_with("mov,") && context_->nb_streams > 0 &&
         avformat_index_get_entries_count(context_->streams[0]) > context_->streams[0]->nb_frames;
}

bool Demuxer::may_be_live() const {
  return place_.kind != InputKind::kRecording || place_.is_pipe ||
         (!place_.is_file && (context_->duration <= 0 || is_transport_stream()));
}

// Options for the input would not reach a playlist's segments.
int Demuxer::open_part(AVFormatContext* input, AVIOContext** opened, const char* url, int flags,
                       AVDictionary** options) {
  static const auto open_plainly = Owned<AVFormatContext>(avformat_alloc_context())->io_open;
  auto& self = *static_cast<Demuxer*>(input->interrupt_callback.opaque);
  const bool is_first = self.is_opening_ && url == self.url_;
  if (self.joint_search_ == JointSearch::kFailed) return AVERROR_EOF;
  const AVDictionaryEntry* range = options == nullptr ? nullptr : av_dict_get(*options, "offset", nullptr, 0);
  const SegmentWatch::Part part{.url = url, .offset = range == nullptr ? "" : range->value};
  if (self.segments_ && self.segments_->passes_over(part)) return AVERROR_EOF;
  AVDictionary* own = nullptr;
  AVDictionary** given = options == nullptr ? &own : options;
  av_dict_set(given, "tls_verify", "1", 0);  // left alone, FFmpeg trusts any certificate
  av_dict_set(given, "reconnect", "1", 0);   // a download that breaks goes on where it broke
  if (!is_first) {
    // For 11 s in all. While the input is being opened, the operator would rather know at once.
    av_dict_set(given, "reconnect_delay_max", "7", 0);
    av_dict_set(given, "reconnect_on_http_error", "5xx", 0);
    av_dict_set_int(given, "reconnect_on_network_error", self.is_opening_ ? 0 : 1, 0);
  }
  AVDictionary* asked = nullptr;
  av_dict_copy(&asked, *given, 0);
  int result = open_plainly(input, opened, url, flags, given);
  while (result < 0 && self.wait_to_try_part_again()) {
    av_dict_copy(given, asked, 0);
    result = open_plainly(input, opened, url, flags, given);
  }
  const std::size_t size = size_of_range(asked);
  av_dict_free(&asked);
  av_dict_set(given, "tls_verify", nullptr, 0);  // left over, unless there was TLS
  av_dict_free(&own);
  self.last_opening_ = result;
  if (result < 0 && result != AVERROR_EXIT) self.lost_part_ = self.explain(result);
  if (result >= 0 && self.segments_ && !self.segments_->takes(part, **opened, size)) {
    avio_closep(opened);
    return AVERROR_EOF;
  }
  if (result >= 0 && !is_first && self.joint_search_ != JointSearch::kNone) self.skip_to_joint(**opened);
  // A segment that is fetched ahead would be opened before its header.
  if (self.segments_ && self.segments_->has_header()) av_opt_set_int(input->priv_data, "http_multiple", 0, 0);
  return result;
}

// FFmpeg passes over a part that fails, so in a bad moment of the server's it would pass over all of them.
bool Demuxer::wait_to_try_part_again() {
  if (is_opening_ || !is("hls") || is_live_playlist() || waited() + kTimeForNextPart > in_hand_) return false;
  return pause(kPartPause);
}

// False if it has to give up.
bool Demuxer::pause(Duration length) {
  for (const Duration until = waited() + length; waited() < until; std::this_thread::sleep_for(50ms)) {
    if (must_give_up(this) != 0) return false;
  }
  return true;
}

tl::expected<void, std::string> Demuxer::connect() {
  first_complaint.clear();
  if (place_.is_pipe) {
    auto pipe = open_pipe_feed(place_.url);
    if (!pipe) return tl::unexpected(explain(pipe.error()));
    feed_ = std::move(*pipe);
  }
  AVDictionary* options = nullptr;
  // Otherwise the %20d in "my%20deck.png" would stand for the numbers of a series of images.
  if (place_.is_file) av_dict_set(&options, "pattern_type", "none", 0);
  // An animated image repeats as its header says.
  if (place_.device.empty()) av_dict_set(&options, "ignore_loop", "0", 0);
  for (const auto& [name, value] : place_.options) av_dict_set(&options, name.c_str(), value.c_str(), 0);
  const AVInputFormat* device = place_.device.empty() ? nullptr : av_find_input_format(place_.device.c_str());
  int opened = place_.url.starts_with("rtp:") ? await_rtp(options) : 0;
  const bool is_unpacked = feed_ && place_.takes_any_sender;
  if (opened >= 0) opened = open_context(is_unpacked ? av_find_input_format("mpegts") : device, &options);
  if (opened >= 0 && is("hls") && connection_ != nullptr) opened = watch_playlist();
  if (opened >= 0) opened = follow_fragments();
  if (opened >= 0 && is("dash") && context_->duration <= 0) dash_end_.emplace();
  if (opened >= 0) opened = adjust();
  const AVDictionaryEntry* unused = av_dict_get(options, "", nullptr, AV_DICT_IGNORE_SUFFIX);
  // Only a device's options are the user's own words.
  const std::string unknown_option = unused == nullptr || device == nullptr ? "" : unused->key;
  av_dict_free(&options);
  if (opened == AVERROR(EIO) && place_.url.starts_with("srt:") && !place_.listens) {
    return tl::unexpected<std::string>(
        "no answer, or a wrong passphrase (to wait for a sender, add mode=listener)");
  }
  if (opened < 0) return tl::unexpected(explain(opened));
  if (!unknown_option.empty()) return tl::unexpected("it has no option " + unknown_option);
  return {};
}

// If it can seek, FFmpeg lists a file's fragments as it opens it, and never looks for more.
int Demuxer::follow_fragments() {
  constexpr std::string_view kScheme = "file:";
  if (!place_.is_file || !url_.starts_with(kScheme) ||
      !may_get_more_fragments(*context_, url_.substr(kScheme.size()))) {
    return 0;
  }
  AVDictionary* options = nullptr;
  av_dict_set(&options, "seekable", "0", 0);
  const int opened = open_context(context_->iformat, &options);
  context_->duration = AV_NOPTS_VALUE;  // or the lecture would count as no longer than its first fragment
  av_dict_free(&options);
  return opened;
}

// FFmpeg's own demuxer of RTP would keep MPEG-TS from the gate. Any other payload is left to it.
int Demuxer::await_rtp(const AVDictionary* options) {
  AVDictionary* own = nullptr;
  av_dict_copy(&own, options, 0);
  av_dict_set(&own, "protocol_whitelist", place_.protocols.c_str(), 0);
  const AVIOInterruptCB interrupt{must_give_up, this};
  AVIOContext* io = nullptr;
  const int opened = avio_open2(&io, place_.url.c_str(), AVIO_FLAG_READ, &interrupt, &own);
  av_dict_free(&own);
  if (opened < 0) return opened;
  std::unique_ptr<ByteFeed> datagrams = adopt_feed(io, &interrupts_at_);
  Bytes buffer(kMaxDatagramRead);
  while (!is_out_of_patience()) {
    const int bytes = datagrams->read(buffer);
    if (bytes < 0) return bytes;
    const ByteView first = ByteView(buffer).first(static_cast<std::size_t>(bytes));
    if (!is_rtp_media(first)) continue;
    if (is_rtp_transport_stream(first)) feed_ = unpack_rtp(std::move(datagrams), first);
    return 0;
  }
  return AVERROR_EXIT;
}

// Of a master playlist, one variant can be watched by opening it alone.
int Demuxer::watch_playlist() {
  std::string text = std::exchange(first_list_, {});
  const std::string variant = url_of_largest_variant(*context_, text);
  if (!variant.empty()) {
    AVDictionary* options = nullptr;
    for (const auto& [name, value] : place_.options) av_dict_set(&options, name.c_str(), value.c_str(), 0);
    av_dict_set(&options, "protocol_whitelist", place_.protocols.c_str(), 0);
    av_dict_set(&options, "tls_verify", "1", 0);
    AVIOContext* list = nullptr;
    if (avio_open2(&list, variant.c_str(), AVIO_FLAG_READ, &context_->interrupt_callback, &options) >= 0)
      text = text_of(*list);
    avio_closep(&list);
    av_dict_free(&options);
  }
  if (!has_discontinuity(text)) return 0;
  if (!variant.empty()) url_ = variant;
  segments_.emplace();
  const int opened = open_watched_playlist();
  if (opened >= 0 || variant.empty()) return opened;
  // Its segments may need a cookie that comes with the master playlist.
  url_ = place_.url;
  segments_.reset();
  return open_watched_playlist();
}

// A request on a connection that is kept would not pass open_part().
int Demuxer::open_watched_playlist() {
  AVDictionary* options = nullptr;
  for (const auto& [name, value] : place_.options) av_dict_set(&options, name.c_str(), value.c_str(), 0);
  av_dict_set(&options, "http_persistent", "0", 0);
  av_dict_set(&options, "max_reload", "100000", 0);  // each segment that is passed over counts as one
  const int opened = open_context(nullptr, &options);
  av_dict_free(&options);
  return opened;
}

// The opening before it is read on until pass_joint().
bool Demuxer::open_at_joint() {
  AVDictionary* options = nullptr;
  for (const auto& [name, value] : place_.options) av_dict_set(&options, name.c_str(), value.c_str(), 0);
  av_dict_set(&options, "http_persistent", "0", 0);
  av_dict_set(&options, "live_start_index", "-1", 0);
  av_dict_set(&options, "analyzeduration", "500000", 0);  // a live list has only one segment by now
  beyond_joint_.reset();
  joint_->start_search();
  joint_search_ = is_live_playlist() ? JointSearch::kLive : JointSearch::kClosed;
  open_context(nullptr, &options);
  av_dict_free(&options);
  if (!joint_->is_found()) beyond_joint_.reset();
  return beyond_joint_ != nullptr;
}

// A live list that is late lacks the joint, and may still end with an older one.
bool Demuxer::wait_for_joint() {
  if (!is_live_playlist()) return open_at_joint();
  const Duration until = waited() + kListsLag;
  while (!(open_at_joint() && tracks_begin_together(*beyond_joint_)) && waited() < until &&
         pause(kListPause)) {
  }
  return beyond_joint_ != nullptr;
}

// Lists that begin on either side of a joint would never come together.
bool Demuxer::begin_at_near_joint() {
  const std::string start = place_.option("live_start_index").value_or(kUsualLiveStart);
  if (open_at_joint() && tracks_begin_together(*beyond_joint_) &&
      joint_->may_part_lists(-std::strtoll(start.c_str(), nullptr, 10))) {
    pass_joint();
    return true;
  }
  beyond_joint_.reset();
  first_complaint.clear();
  is_opening_ = true;
  return false;
}

void Demuxer::pass_joint() {
  joint_->pass();
  beyond_joint_->duration = context_->duration;
  context_ = std::move(beyond_joint_);
  connection_ = context_->pb;
  ++generation_;
  av_opt_set_int(context_->priv_data, "http_persistent", 1, 0);
  leave_other_renditions(*this, place_);
}

// Whatever goes wrong with it, the opening beyond the joint is still good.
bool Demuxer::read_tail(AVPacket& packet) {
  while (joint_->has_tails() && av_read_frame(context_.get(), &packet) >= 0 && !is_out_of_patience()) {
    if (joint_->is_of_tail(packet, *context_)) return true;
    av_packet_unref(&packet);
  }
  av_packet_unref(&packet);
  pass_joint();
  last_opening_ = 0;
  start_waiting(patience_);
  return false;
}

// All lists are read before any segment, so one that lacks the joint can still make the opening fail.
void Demuxer::skip_to_joint(AVIOContext& part) {
  const int first = avio_r8(&part);
  if (avio_feof(&part) != 0 || avio_skip(&part, -1) < 0) return;
  // A list that is read after a segment is being read again.
  if (first != '#') joint_search_ = JointSearch::kOver;
  if (joint_search_ == JointSearch::kOver) return;
  std::string text = text_of(part);
  if (text.starts_with("#EXTM3U")) {
    const auto rest = joint_->from_joint(text, joint_search_ == JointSearch::kLive);
    if (!rest) joint_search_ = JointSearch::kFailed;
    text = rest.value_or(text);
  }
  replace_text(part, text);
}

int Demuxer::adjust() {
  sockets_.close_list();
  if (is_endless_download() && !is_web_camera()) {
    is_kept_alive_ = sockets_.keep_alive(kServersAbsence);
  } else if (is_web_camera() || (place_.kind == InputKind::kNetwork && place_.protocols.ends_with("tcp"))) {
    is_kept_alive_ = sockets_.keep_alive(kSendersAbsence);
  }
  if (!is("rtsp")) return 0;
  sockets_.hear_rtcp_from_any_port();
  return av_read_play(context_.get());
}

int Demuxer::open_context(const AVInputFormat* format, AVDictionary** options) {
  ++generation_;
  AVFormatContext* context = avformat_alloc_context();
  context->interrupt_callback = {must_give_up, this};
  if (feed_ || !place_.listens) context->io_open = open_part;
  if (feed_) {
    io_.reset(avio_alloc_context(static_cast<std::uint8_t*>(av_malloc(kBufferBytes)), kBufferBytes, 0, this,
                                 read_feed, nullptr, nullptr));
    context->pb = io_.get();
  }
  av_opt_set(context, "protocol_whitelist", feed_ ? "none" : place_.protocols.c_str(), 0);
  if (!place_.formats.empty()) av_opt_set(context, "format_whitelist", place_.formats.c_str(), 0);
  is_opening_ = true;
  int result = avformat_open_input(&context, url_.c_str(), format, options);
  // The old one stays until then, since it is looked at during the wait and after a failure.
  const bool is_at_joint = std::exchange(joint_search_, JointSearch::kNone) != JointSearch::kNone;
  if (result >= 0) (is_at_joint ? beyond_joint_ : context_).reset(context);
  if (result >= 0 && !feed_ && !is_at_joint) {
    connection_ = context->pb;
    has_no_size_ = place_.url.starts_with("http") && avio_size(connection_) <= 0;
  }
  if (result >= 0 && !feed_ && is_transport_stream()) {
    // The header's reader has gone back to the first byte, so the same connection can start again, through
    // the gate.
    context->flags |= AVFMT_FLAG_CUSTOM_IO;
    feed_ = has_no_size_
                ? adopt_feed_on_thread(std::exchange(connection_, nullptr))
                : adopt_feed(connection_, place_.kind == InputKind::kNetwork ? &interrupts_at_ : nullptr);
    return open_context(context->iformat, nullptr);
  }
  if (result >= 0 && !is_transport_stream()) gate_.open_wide();
  if (result >= 0 && !feed_ && is_web_camera() &&
      parts_state_no_length({connection_->buf_ptr, connection_->buf_end})) {
    context->flags |= AVFMT_FLAG_CUSTOM_IO;
    feed_ = measure_jpegs(adopt_feed(connection_, nullptr));
    return open_context(context->iformat, nullptr);
  }
  if (result >= 0 && generation_ == 1 && is("hls") && connection_ != nullptr) {
    first_list_ = text_of(*connection_);
    if (lists_sound_apart(first_list_)) joint_.emplace();
    if (joint_ && is_live_playlist() && begin_at_near_joint()) return 0;
  }
  if (result >= 0 && has_passed_its_frames(*context)) result = kIndexIsLast;
  // On a live input this would hold back the first seconds, and the decoders find out all that it does.
  if (result >= 0 && place_.kind == InputKind::kRecording && !(place_.is_pipe && is_transport_stream()) &&
      !(has_no_size_ && is_transport_stream()) && !is_web_camera()) {
    result = avformat_find_stream_info(context, nullptr);
  }
  if (result >= 0 && is_web_camera())
    context->streams[0]->time_base = {1, AV_TIME_BASE};  // stamped on arrival
  if (result >= 0 && (is("rtsp") || is("rtp"))) held_picture_.emplace();
  is_opening_ = false;
  return std::min(result, 0);
}

// At a stop of the gate, FFmpeg takes the input to have ended, and so gives up all that it holds.
int Demuxer::read_feed(void* demuxer, std::uint8_t* into, int size) {
  auto& self = *static_cast<Demuxer*>(demuxer);
  while (must_give_up(demuxer) == 0) {
    const std::size_t taken = self.gate_.take({into, static_cast<std::size_t>(size)});
    if (taken > 0) return static_cast<int>(taken);
    if (self.gate_.stop() == TsGate::Stop::kStill && self.is_opening_) {
      self.gate_.pad();
      continue;
    }
    if (self.gate_.stop() != TsGate::Stop::kNone) return AVERROR_EOF;
    std::array<std::uint8_t, kBufferBytes> fresh;  // NOLINT(*-member-init)
    const Instant before = monotonic_now();
    const int bytes = self.feed_->read(fresh);
    if (bytes < 0) return bytes;
    self.gate_.put(ByteView(fresh).first(static_cast<std::size_t>(bytes)), monotonic_now() - before);
  }
  return AVERROR_EXIT;
}

void Demuxer::start_waiting(Duration patience) {
  patience_ = patience;
  waited_ = Duration{};
  asked_at_ = monotonic_now();
}

// FFmpeg asks whenever it waits, so the first time shows that a listener has its port.
int Demuxer::must_give_up(void* demuxer) {
  if (const auto must_stop = must_feed_thread_stop()) return *must_stop ? 1 : 0;
  auto& self = *static_cast<Demuxer*>(demuxer);
  const Instant now = monotonic_now();
  const Duration step = std::min(now - self.asked_at_.exchange(now), kLongestWait);
  self.waited_ = self.waited() + step;
  if (self.url_.starts_with("rist:")) self.hear_rist(step);
  if (self.on_waiting_) self.on_waiting_();
  if (self.joint_search_ == JointSearch::kFailed) return 1;  // or FFmpeg would wait for the next segment
  if (self.dash_end_) {
    if (self.waited() > self.in_hand_ + kLongestWait) self.dash_end_->look(self.place_);
    if (self.dash_end_->is_reached()) return 1;
  }
  if (self.held_picture_) {
    self.held_picture_->look(*self.context_, step);
    // Not amid packets, since over TCP half of one would be lost.
    if (self.waited() >= kStillTime && self.held_picture_->is_still()) self.flushes_ = true;
  }
  return self.flushes_ || self.is_out_of_patience() || now > self.interrupts_at_.load() ? 1 : 0;
}

// librist does not tell FFmpeg whether its sender is there, but the kernel tells when a datagram last came.
void Demuxer::hear_rist(Duration step) {
  sockets_.close_list();
  const std::int64_t last = sockets_.last_datagram();
  unheard_ = std::exchange(last_datagram_, last) == last && last != 0 && !is_opening_ ? unheard_ + step : 0s;
}

bool Demuxer::is_out_of_patience() const {
  return stop_.stop_requested() || waited() > patience_.load() || std::min(unheard_, waited()) > kRistSilence;
}

tl::expected<Owned<AVPacket>, std::string> Demuxer::read(Duration patience, Duration in_hand) {
  in_hand_ = in_hand;
  first_complaint.clear();
  start_waiting(patience);
  if (!put_back_.empty()) {
    Owned<AVPacket> again = std::move(put_back_.back());
    put_back_.pop_back();
    return again;
  }
  Owned<AVPacket> packet(av_packet_alloc());
  for (must_give_up(this); !is_out_of_patience(); must_give_up(this)) {
    if (beyond_joint_ && read_tail(*packet)) return packet;
    flushes_ = held_picture_ && held_picture_->is_still();
    const int result = av_read_frame(context_.get(), packet.get());
    if (result < 0 && dash_end_ && dash_end_->is_reached()) return nullptr;
    // When a playlist fails, FFmpeg gives up its last packets. So late, they would make the input live again.
    if (result >= 0 && is_live_playlist()) {
      if (is_out_of_patience()) break;
      if (last_opening_ < 0 && waited() > kLongFailure) return tl::unexpected(explain(last_opening_));
    }
    if (result >= 0 && joint_ && joint_->is_reached(*packet, *context_)) {
      if (wait_for_joint()) {
        joint_->begin_tails(*packet, *context_);
        start_waiting(patience);
        av_packet_unref(packet.get());
        continue;
      }
      if (is_live_playlist()) return tl::unexpected<std::string>("its timestamps have started again");
    }
    if (result >= 0 && (gate_.stop() == TsGate::Stop::kNewSender || has_come_before(*packet))) {
      av_packet_unref(packet.get());
      continue;
    }
    if (result >= 0 && held_picture_ &&
        context_->streams[packet->stream_index]->codecpar->codec_type == AVMEDIA_TYPE_VIDEO) {
      held_picture_->restore_stamp(*packet);
    }
    if (result >= 0) return packet;
    if (result == AVERROR(EAGAIN) || flushes_) {
      std::this_thread::sleep_for(2ms);
      continue;
    }
    if (result != AVERROR_EOF) return tl::unexpected(explain(result));
    // To a playlist's demuxer, any failure is the end.
    if (is_out_of_patience()) break;
    if (segments_ && segments_->has_halted()) {
      const bool was_live = is_live_playlist();
      segments_->start_again();
      if (const int opened = open_watched_playlist(); opened < 0) return tl::unexpected(explain(opened));
      // A closed list begins at its first segment, and only the reader's bookmark knows where to go on.
      if (was_live && !is_live_playlist())
        return tl::unexpected<std::string>("it was closed as its codec changed");
      continue;
    }
    if (last_opening_ < 0 && is("hls")) return tl::unexpected(explain(last_opening_));
    const TsGate::Stop stop = gate_.stop();
    if (stop == TsGate::Stop::kNone) return nullptr;
    if (stop == TsGate::Stop::kNewSender) ++new_senders_;
    gate_.go_on();
    io_->eof_reached = 0;
    const int opened = stop == TsGate::Stop::kNewTables ? open_context(context_->iformat, nullptr) : 0;
    if (opened < 0) return tl::unexpected(explain(opened));
  }
  return tl::unexpected(explain(AVERROR_EXIT));
}

// FFmpeg may go back in a live DASH manifest each time that it reads it again.
bool Demuxer::has_come_before(const AVPacket& packet) {
  if (!dash_end_) return false;
  dash_end_->on_packet(packet, *context_);
  const std::size_t hash = hash_of(packet) + static_cast<std::size_t>(packet.stream_index);
  if (std::ranges::find(dash_packets_, hash) != dash_packets_.end()) return true;
  dash_packets_.push_back(hash);
  if (dash_packets_.size() > kRememberedDashPackets) dash_packets_.pop_front();
  return false;
}

std::string Demuxer::explain(int error) const {
  if (error == AVERROR_EXIT) return "nothing came in time";
  if (error == kIndexIsLast)
    return "its index is at its end, so it needs a file or a server that takes ranges";
  if (first_complaint.starts_with("Format not on whitelist")) {
    return "it is DASH or a rare format, so the certificates of its parts cannot be verified";
  }
  if (first_complaint.find("not on whitelist") != std::string::npos) {
    return "it leads to another kind of address, through which a stranger could present";
  }
  // With no URL, FFmpeg's messages hold no secret.
  const bool may_quote = !place_.device.empty() || place_.url.starts_with("file:");
  if (may_quote && !first_complaint.empty()) return first_complaint;
  std::array<char, AV_ERROR_MAX_STRING_SIZE> text{};
  av_strerror(error, text.data(), text.size());
  return text.data();
}

}  // namespace holdfast::inline media
