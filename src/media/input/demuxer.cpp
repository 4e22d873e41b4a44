#include "media/input/demuxer.h"

#include <dlfcn.h>

#include <array>
#include <cstdio>
#include <mutex>
#include <thread>
#include <utility>

#include "media/input/jpeg_feed.h"
#include "media/input/mp4_file.h"
#include "media/input/plain_streams.h"
#include "media/input/rtp_feed.h"
#include "transport/net/clock.h"

namespace holdfast::inline media {
namespace {

constexpr Duration kOpenTime = 10s;
// FFmpeg asks whether to give up at least every 100 ms, so the rest of a longer time was no wait for the
// input.
constexpr Duration kLongestWait = 250ms;
// For so long, the host of a live input may answer no keep-alive. A download is not opened again, so it has
// longer.
constexpr Duration kSendersAbsence = 5s;
constexpr Duration kServersAbsence = 30s;
constexpr Duration kRistSilence = 3s;
// Less than a segment, since a live list may have only one.
constexpr Duration kLookAtARun = 400ms;
constexpr Duration kLeastWaitForSound = 2s;
constexpr const char* kNothingCame = "nothing came in time";
constexpr int kRefused = FFERRTAG('N', 'O', 'P', 'E');
// Differences of smaller ones cannot overflow.
constexpr std::int64_t kLargestStamp = std::int64_t{1} << 56;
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

bool begins_as_playlist(AVIOContext& io) {
  avio_r8(&io);
  return avio_seek(&io, 0, SEEK_SET) == 0 &&
         is_playlist_text(
             {reinterpret_cast<const char*>(io.buf_ptr), static_cast<std::size_t>(io.buf_end - io.buf_ptr)});
}

std::string text_of(int error) {
  std::array<char, AV_ERROR_MAX_STRING_SIZE> text{};
  av_strerror(error, text.data(), text.size());
  return text.data();
}

}  // namespace

bool is_time_out(const std::string& error) {
  return error == kNothingCame || error == text_of(AVERROR(ETIMEDOUT));
}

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
  if (!place_.url.starts_with("rist:")) return;
  if (void* unset = dlsym(RTLD_DEFAULT, "rist_logging_unset_global")) reinterpret_cast<void (*)()>(unset)();
}

bool Demuxer::is_web_camera() const {
  return is("mpjpeg") && has_no_size_;
}

bool Demuxer::is_run_of_images() const {
  return std::string_view(context().iformat->name).ends_with("_pipe") || is("mjpeg");
}

// An MP4 may go on in fragments, whatever length its header states.
bool Demuxer::may_be_endless() const {
  if (!has_no_size_ || is_web_camera() || is_run_of_images() || is_animation() || is("image2")) return false;
  return context_->duration <= 0 || std::string_view(context_->iformat->name).starts_with("mov,");
}

bool Demuxer::may_be_live() const {
  return place_.kind != InputKind::kRecording || place_.is_pipe || is_live_playlist_;
}

// Options for the input would not reach the files that it names.
int Demuxer::open_part(AVFormatContext* input, AVIOContext** opened, const char* url, int flags,
                       AVDictionary** options) {
  static const auto open_plainly = Owned<AVFormatContext>(avformat_alloc_context())->io_open;
  auto& self = *static_cast<Demuxer*>(input->interrupt_callback.opaque);
  const bool is_first = self.is_opening_ && url == self.place_.url;
  Options own;
  AVDictionary** given = options == nullptr ? own.get() : options;
  av_dict_set(given, "tls_verify", "1", 0);  // left alone, FFmpeg trusts any certificate
  av_dict_set(given, "reconnect", "1", 0);   // a download that breaks goes on where it broke
  const int result = open_plainly(input, opened, url, flags, given);
  av_dict_set(given, "tls_verify", nullptr, 0);  // left over, unless there was TLS
  const bool may_be_playlist =
      self.place_.kind == InputKind::kRecording || self.place_.url.starts_with("http");
  if (result < 0 || !is_first || !may_be_playlist || !begins_as_playlist(**opened)) return result;
  self.playlist_text_.reset(std::exchange(*opened, nullptr));
  return AVERROR_EXIT;
}

int Demuxer::refuse(std::string cause) {
  refusal_ = std::move(cause);
  return kRefused;
}

tl::expected<void, std::string> Demuxer::connect() {
  first_complaint.clear();
  if (feed_ && feed_->is_from_page()) {
    page_.emplace();
    context_ = PageInput::make_context();
    ++generation_;
    return {};
  }
  if (place_.is_pipe) {
    auto pipe = open_pipe_feed(place_.url);
    if (!pipe) return tl::unexpected(explain(pipe.error()));
    feed_ = std::move(*pipe);
  }
  Options options;
  // Otherwise the %20d in "my%20deck.png" would stand for the numbers of a series of images.
  if (place_.is_file) options.set("pattern_type", "none");
  // An animated image repeats as its header says.
  if (place_.device.empty()) options.set("ignore_loop", "0");
  for (const auto& [name, value] : place_.options) options.set(name.c_str(), value);
  const AVInputFormat* device = place_.device.empty() ? nullptr : av_find_input_format(place_.device.c_str());
  int opened = place_.url.starts_with("rtp:") ? await_rtp() : 0;
  const bool is_unpacked = feed_ && place_.takes_any_sender;
  if (opened >= 0)
    opened = open_context(is_unpacked ? av_find_input_format("mpegts") : device, options.get());
  if (playlist_text_) {
    opened = open_playlist(std::move(playlist_text_));
  } else if (opened >= 0) {
    opened = follow_fragments();
    if (opened >= 0) opened = adjust();
  }
  if (opened == AVERROR(EIO) && place_.url.starts_with("srt:") && !place_.listens) {
    return tl::unexpected<std::string>(
        "no answer, or a wrong passphrase (to wait for a sender, add mode=listener)");
  }
  if (opened == AVERROR_HTTP_NOT_FOUND && place_.kind == InputKind::kNetwork)
    return tl::unexpected(std::string(kNobodyPublishes) + " (404)");
  // Any other such error, as of a name or a certificate, comes with a complaint.
  if (opened == AVERROR(EIO) && place_.url.starts_with("rtmp") && !place_.listens && first_complaint.empty())
    return tl::unexpected(std::string(kNobodyPublishes) + " (the server hangs up)");
  if (opened < 0) return tl::unexpected(explain(opened));
  // Only a device's options are the user's own words.
  const AVDictionaryEntry* unused = av_dict_get(*options.get(), "", nullptr, AV_DICT_IGNORE_SUFFIX);
  if (unused != nullptr && device != nullptr)
    return tl::unexpected(std::string("it has no option ") + unused->key);
  return {};
}

// If it can seek, FFmpeg lists a file's fragments as it opens it, and never looks for more.
int Demuxer::follow_fragments() {
  constexpr std::string_view kScheme = "file:";
  if (!place_.is_file || !place_.url.starts_with(kScheme) ||
      !may_get_more_fragments(*context_, place_.url.substr(kScheme.size()))) {
    return 0;
  }
  Options options;
  options.set("seekable", "0");
  const int opened = open_context(context_->iformat, options.get());
  context_->duration = AV_NOPTS_VALUE;  // or the lecture would count as no longer than its first fragment
  return opened;
}

// FFmpeg's own demuxer of RTP would keep MPEG-TS from the gate. Any other payload is left to it.
int Demuxer::await_rtp() {
  Options options(place_.options);
  options.set("protocol_whitelist", place_.protocols);
  const AVIOInterruptCB interrupt{must_give_up, this};
  AVIOContext* io = nullptr;
  const int opened = avio_open2(&io, place_.url.c_str(), AVIO_FLAG_READ, &interrupt, options.get());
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

int Demuxer::open_playlist(Opened first) {
  Fetcher fetcher(place_, {must_give_up, this});
  const auto fetch = [&](const std::string& url) {
    return fetcher.open({.url = url}).and_then([&](Opened io) { return fetcher.read_list(*io, url); });
  };
  const auto named = fetcher.read_list(*first, place_.url);
  if (!named || !*named) return named ? refuse(named->error()) : named.error();
  std::vector<std::pair<std::string, PlaylistPlace>> lists;
  if ((*named)->variant_url.empty()) lists.emplace_back(place_.url, **named);
  for (const std::string& url : {(*named)->variant_url, (*named)->sound_url}) {
    if (url.empty()) continue;
    auto list = fetch(url);
    if (!list || !*list) return list ? refuse(list->error()) : list.error();
    lists.emplace_back(url, std::move(**list));
  }
  lists.front().second.begin_beside(lists.back().second);
  lists.back().second.begin_beside(lists.front().second);
  is_live_playlist_ = !lists.front().second.list().is_closed;
  if (lists.size() > 1) {
    sound_.reset(new Demuxer(place_, stop_));  // NOLINT(*-owning-memory)
    sound_->on_waiting([this] { must_give_up(this); });
    sound_->start_waiting(kOpenTime);
  }
  for (Demuxer* reader = this; auto& [url, list] : lists) {
    fetcher.interrupt().opaque = reader;
    auto feed = std::make_unique<SegmentFeed>(fetcher, url, std::move(list));
    reader->segments_ = feed.get();
    reader->feed_ = std::move(feed);
    if (const int opened = std::exchange(reader, sound_.get())->open_run(); opened < 0) return opened;
  }
  return 0;
}

int Demuxer::open_run() {
  gate_ = TsGate();
  const int opened = open_context(nullptr, nullptr);
  if (opened >= 0) context_->duration = AV_NOPTS_VALUE;  // or it would count as the whole list's
  return opened;
}

int Demuxer::adjust() {
  if (is("dash") && context_->duration <= 0) {
    return refuse(
        "it is live DASH, which FFmpeg cannot follow without losing or repeating parts; give the stream's "
        "HLS "
        "playlist, or else run: ffmpeg -re -i URL -c copy -f mpegts - | holdfast encoder --input - ...");
  }
  if (may_be_endless() && place_.kind == InputKind::kRecording && !place_.is_said_to_end) {
    return refuse(
        "its server states no length, so only you know whether it ends; give it as live:URL or as "
        "recorded:URL");
  }
  sockets_.close_list();
  if (is_web_camera() || (place_.kind == InputKind::kNetwork && place_.protocols.ends_with("tcp"))) {
    is_kept_alive_ = sockets_.keep_alive(kSendersAbsence);
  } else if (has_no_size_ || (place_.kind == InputKind::kNetwork && place_.url.starts_with("http"))) {
    is_kept_alive_ = sockets_.keep_alive(kServersAbsence);
  }
  if (!is("rtsp")) return 0;
  for (const AVStream* stream : std::span(context_->streams, context_->nb_streams)) {
    if (stream->codecpar->codec_type != AVMEDIA_TYPE_VIDEO) continue;
    if (stream->codecpar->codec_id != AV_CODEC_ID_NONE) break;
    return refuse(std::string(kForeignCodec));
  }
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
  // A playlist's name would have its segments taken for playlists.
  int result = avformat_open_input(&context, is_playlist() ? "" : place_.url.c_str(), format, options);
  // The old one stays until then, since it is looked at during the wait and after a failure.
  if (result >= 0) context_.reset(context);
  if (result >= 0 && !feed_) {
    connection_ = context->pb;
    has_no_size_ = place_.url.starts_with("http") && avio_size(connection_) <= 0;
  }
  if (result >= 0 && !feed_ && is_transport_stream()) {
    // The header's reader has gone back to the first byte, so the same connection can start again, through
    // the gate.
    context->flags |= AVFMT_FLAG_CUSTOM_IO;
    feed_ = has_no_size_ || (place_.kind == InputKind::kNetwork && place_.url.starts_with("http"))
                ? adopt_feed_on_thread(std::exchange(connection_, nullptr))
                : adopt_feed(connection_, place_.kind == InputKind::kNetwork ? &interrupts_at_ : nullptr);
    return open_context(context->iformat, nullptr);
  }
  if (result >= 0 && !is_transport_stream()) gate_.open_wide();
  if (result >= 0 && is_transport_stream()) name_plain_sound(*context);
  if (result >= 0 && !feed_ && is_web_camera() &&
      parts_state_no_length({connection_->buf_ptr, connection_->buf_end})) {
    context->flags |= AVFMT_FLAG_CUSTOM_IO;
    feed_ = measure_jpegs(adopt_feed(connection_, nullptr));
    return open_context(context->iformat, nullptr);
  }
  if (result >= 0 && has_passed_its_frames(*context))
    result = refuse("its index is at its end, so it needs a file or a server that takes ranges");
  // On a live input this would hold back the first seconds, and the decoders find out all that it does.
  const bool is_streamed = result >= 0 && (place_.is_pipe || has_no_size_) && is_transport_stream();
  if (result >= 0 &&
      (is_playlist() || (place_.kind == InputKind::kRecording && !is_streamed && !is_web_camera()))) {
    if (is_playlist()) context->max_analyze_duration = kLookAtARun.count();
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
  if (self.place_.url.starts_with("rist:")) self.hear_rist(step);
  if (self.on_waiting_) self.on_waiting_();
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
  if (!sound_) return read_own(patience, in_hand);
  giver_ = this;
  start_waiting(patience);
  return look_ahead(AVMEDIA_TYPE_VIDEO, patience, in_hand)
      .and_then([&] { return look_ahead_for_sound(patience, in_hand); })
      .map([&] {
        const bool is_sound =
            sound_->next_ && (!next_ || turns_.takes_sound(next_stamp_, sound_->next_stamp_));
        if (is_sound) giver_ = sound_.get();
        return std::move(is_sound ? sound_->next_ : next_);
      });
}

void Demuxer::stop_waiting_for_sound() {
  if (sound_ && is_live_playlist_ && next_ && !sound_->next_ && sound_->waited() > kLeastWaitForSound)
    sound_->segments_->set_awaited(false);
}

tl::expected<void, std::string> Demuxer::look_ahead_for_sound(Duration patience, Duration in_hand) {
  SegmentFeed& list = *sound_->segments_;
  if (sound_->has_ended_ && !list.is_awaited()) sound_->has_ended_ = !list.has_more();
  while (true) {
    auto looked = sound_->look_ahead(AVMEDIA_TYPE_AUDIO, patience, in_hand);
    if (!sound_->next_ || list.is_awaited()) return looked;
    // The pictures of older sound have been shown without it.
    list.set_awaited(sound_->next_stamp_ >= next_stamp_ - in_hand);
    if (!list.is_awaited()) sound_->next_.reset();
  }
}

tl::expected<void, std::string> Demuxer::look_ahead(AVMediaType type, Duration patience, Duration in_hand) {
  while (!next_ && !has_ended_) {
    auto packet = read_own(patience, in_hand);
    if (!packet) return tl::unexpected(packet.error());
    has_ended_ = *packet == nullptr;
    if (has_ended_) break;
    const AVStream& stream = *context_->streams[(*packet)->stream_index];
    if (stream.codecpar->codec_type != type) continue;
    next_ = std::move(*packet);
    if (next_->dts == AV_NOPTS_VALUE) continue;
    const std::int64_t start = av_rescale_q(segments_->packed_stamp(), {1, 90'000}, stream.time_base);
    next_->dts = av_sat_add64(next_->dts, start);
    if (next_->pts != AV_NOPTS_VALUE) next_->pts = av_sat_add64(next_->pts, start);
    next_stamp_ = Duration{av_rescale_q(next_->dts, stream.time_base, {1, AV_TIME_BASE}) % kLargestStamp};
  }
  return {};
}

tl::expected<Owned<AVPacket>, std::string> Demuxer::read_own(Duration patience, Duration in_hand) {
  if (is_playlist()) segments_->set_in_hand(in_hand);
  first_complaint.clear();
  start_waiting(patience);
  Owned<AVPacket> packet(av_packet_alloc());
  for (must_give_up(this); !is_out_of_patience(); must_give_up(this)) {
    flushes_ = held_picture_ && held_picture_->is_still();
    int result = page_ ? page_->read(*feed_, *packet) : av_read_frame(context_.get(), packet.get());
    if (result >= 0 && gate_.stop() == TsGate::Stop::kNewSender) {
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
    if (is_out_of_patience()) break;
    // That is how FFmpeg reports the orderly close of an answer with no length.
    if (result == AVERROR_EOF || (result == AVERROR(EIO) && has_no_size_) || is_playlist()) result = go_on();
    if (result == AVERROR_EOF) return nullptr;
    if (result < 0) return tl::unexpected(explain(result));
  }
  return tl::unexpected(explain(AVERROR_EXIT));
}

// FFmpeg has come to what it takes for the end.
int Demuxer::go_on() {
  if (const TsGate::Stop stop = gate_.stop(); stop != TsGate::Stop::kNone) {
    if (stop == TsGate::Stop::kNewSender) ++new_senders_;
    gate_.go_on();
    io_->eof_reached = 0;
    return stop == TsGate::Stop::kNewTables ? open_context(context_->iformat, nullptr) : 0;
  }
  while (is_playlist() && segments_->begin_next_run()) {
    const int opened = open_run();
    if (opened >= 0 || is_out_of_patience()) return opened >= 0 ? 0 : AVERROR_EXIT;
    lost_run_ = opened;
  }
  return AVERROR_EOF;
}

std::string Demuxer::take_lost_part() {
  if (!is_playlist()) return {};
  const int run = std::exchange(lost_run_, 0);
  const int fetch = segments_->take_failure();
  if (fetch == AVERROR(ETIME)) return "they had left the list before they were asked for";
  if (fetch != 0 || run != 0) return explain(fetch != 0 ? fetch : run);
  return sound_ ? sound_->take_lost_part() : "";
}

std::string Demuxer::explain(int error) const {
  if (error == AVERROR_EXIT) return kNothingCame;
  if (error == kRefused) return refusal_;
  if (first_complaint.starts_with("Format not on whitelist")) {
    return "it is DASH or a rare format, so the certificates of its parts cannot be verified";
  }
  if (first_complaint.find("not on whitelist") != std::string::npos) {
    return "it leads to another kind of address, through which a stranger could present";
  }
  // With no URL, FFmpeg's messages hold no secret.
  const bool may_quote = !place_.device.empty() || place_.url.starts_with("file:");
  if (may_quote && !first_complaint.empty()) return first_complaint;
  return text_of(error);
}

}  // namespace holdfast::inline media
