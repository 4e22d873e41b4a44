#include "media/input/segment_feed.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <string_view>
#include <thread>

#include "transport/net/clock.h"

namespace holdfast::inline media {
namespace {

// A day of segments of one second, with long URLs.
constexpr std::size_t kMaxListBytes = 32 << 20;
constexpr const char* kLongestSilenceUs = "10000000";
constexpr Duration kAskingPause = 500ms;
constexpr int kPausesToAnAsking = 20;
// A server that is in trouble gets so long, even if the class has to wait.
constexpr Duration kLeastRetrying = 11s;
constexpr Duration kTimeForNextSegment = 5s;

std::string option_of(AVIOContext& io, const char* name) {
  std::uint8_t* value = nullptr;
  av_opt_get(&io, name, AV_OPT_SEARCH_CHILDREN, &value);
  std::string text = value == nullptr ? "" : reinterpret_cast<const char*>(value);
  av_free(value);
  return text;
}

bool is_missing(int error) {
  return error == AVERROR_HTTP_NOT_FOUND || error == AVERROR_HTTP_FORBIDDEN ||
         error == AVERROR_HTTP_OTHER_4XX || error == AVERROR(ENOENT) || error == AVERROR(EINVAL);
}

// RFC 8216, section 3.4.
std::int64_t packed_stamp_in(ByteView first) {
  constexpr std::string_view kOwner = "com.apple.streaming.transportStreamTimestamp";
  constexpr std::size_t kStampBytes = 8;
  const std::string_view text(reinterpret_cast<const char*>(first.data()), first.size());
  const std::size_t at = text.starts_with("ID3") ? text.find(kOwner) : std::string_view::npos;
  if (at == std::string_view::npos || at + kOwner.size() + 1 + kStampBytes > text.size()) return 0;
  std::uint64_t stamp = 0;
  for (const std::uint8_t byte : first.subspan(at + kOwner.size() + 1, kStampBytes))
    stamp = (stamp << 8) | byte;
  return static_cast<std::int64_t>(stamp % (std::uint64_t{1} << 33));
}

}  // namespace

tl::expected<Opened, int> Fetcher::open(const Playlist::Part& part) {
  if (!part.key_url.empty() && part.key_url != key_url_) {
    const auto key = open({.url = part.key_url}).and_then([&](Opened io) { return read_all(*io); });
    if (!key) return tl::unexpected(key.error());
    key_url_ = part.key_url;
    key_.clear();
    for (const char byte : *key) key_ += fmt::format("{:02x}", static_cast<std::uint8_t>(byte));
  }
  Options options(place_.options);
  options.set("protocol_whitelist", place_.protocols);
  options.set("tls_verify", "1");
  options.set("reconnect", "1");
  options.set("reconnect_delay_max", "7");
  options.set("rw_timeout", kLongestSilenceUs);
  if (!cookies_.empty()) options.set("cookies", cookies_);
  if (part.bytes) {
    options.set("offset", std::to_string(part.offset));
    options.set("end_offset", std::to_string(part.offset + *part.bytes));
  }
  if (!part.key_url.empty()) {
    options.set("key", key_);
    options.set("iv", part.iv);
  }
  const std::string url = part.key_url.empty() ? part.url : "crypto:" + part.url;
  AVIOContext* io = nullptr;
  const int result = avio_open2(&io, url.c_str(), AVIO_FLAG_READ, &interrupt_, options.get());
  Opened opened(io);
  if (result < 0) return tl::unexpected(result);
  if (part.offset > 0 && !part.url.starts_with("http")) avio_seek(io, part.offset, SEEK_SET);
  return opened;
}

tl::expected<std::string, int> Fetcher::read_all(AVIOContext& io) {
  std::string text;
  std::array<std::uint8_t, 4096> block{};
  for (int bytes = 0; (bytes = avio_read(&io, block.data(), block.size())) > 0;) {
    text.append(block.begin(), block.begin() + bytes);
    if (text.size() > kMaxListBytes) return tl::unexpected(AVERROR(EFBIG));
  }
  // An answer with no length ends in an error however it ends.
  if (io.error == AVERROR_EXIT || (io.error < 0 && avio_size(&io) > 0)) return tl::unexpected(io.error);
  if (std::string cookies = option_of(io, "cookies"); !cookies.empty()) cookies_ = std::move(cookies);
  return text;
}

tl::expected<tl::expected<Playlist, std::string>, int> Fetcher::read_list(AVIOContext& io,
                                                                          const std::string& url) {
  const std::string redirected = option_of(io, "location");
  return read_all(io).map(
      [&](const std::string& text) { return parse_playlist(text, redirected.empty() ? url : redirected); });
}

int SegmentFeed::read(std::span<std::uint8_t> into) {
  if (!part_) return is_run_over_ ? AVERROR_EOF : open_next();
  const auto wanted = static_cast<int>(std::min(std::ssize(into), bytes_left_.value_or(INT_MAX)));
  const int bytes = wanted == 0 ? AVERROR_EOF : avio_read(part_.get(), into.data(), wanted);
  if (bytes < 0) {
    const bool is_whole = bytes == AVERROR_EOF || avio_size(part_.get()) <= 0;
    part_.reset();
    return is_whole ? 0 : pass_over(bytes);
  }
  if (given_ == 0) packed_stamp_ = packed_stamp_in(into.first(static_cast<std::size_t>(bytes)));
  given_ += static_cast<std::size_t>(bytes);
  if (bytes_left_) *bytes_left_ -= bytes;
  return bytes;
}

int SegmentFeed::open_next() {
  const Playlist::Segment* next = place_.next();
  is_run_over_ = is_at_end();
  if (is_run_over_) return AVERROR_EOF;
  if (next != nullptr && has_segment_ && (next->follows_joint || !next->header.is_same_as(*header_)))
    return AVERROR_EOF;
  if (next != nullptr && next->is_gap) {
    place_.advance();
    return 0;
  }
  const Instant now = monotonic_now();
  if (now < ask_at_) {
    std::this_thread::sleep_for(std::chrono::milliseconds(kFeedWaitMs));
    return 0;
  }
  if (next == nullptr) return read_list_again();

  const bool is_header = !header_ && !next->header.url.empty();
  const Playlist::Part& part = is_header ? next->header : next->media;
  auto opened = fetcher_.open(part);
  if (!opened) {
    // While the input is being opened, the operator would rather know at once.
    if ((is_first_run_ && !has_segment_) || opened.error() == AVERROR_EXIT) return opened.error();
    const Duration least = is_missing(opened.error()) ? 0s : kLeastRetrying;
    gives_up_at_ = std::min(gives_up_at_, now + std::max(least, in_hand_ - kTimeForNextSegment));
    if (now < gives_up_at_) {
      ask_at_ = now + kAskingPause;
      return 0;
    }
    place_.advance();
    return pass_over(opened.error());
  }
  gives_up_at_ = kNever;
  part_ = std::move(*opened);
  bytes_left_ = part.bytes;
  header_ = next->header;
  if (is_header) return 0;
  has_segment_ = true;
  place_.advance();
  return 0;
}

int SegmentFeed::pass_over(int error) {
  if (error == AVERROR_EXIT) return error;
  failure_ = error;
  gives_up_at_ = kNever;
  is_run_over_ = true;
  return AVERROR_EOF;
}

// A live list is never given up, since its server or its presenter may come back.
int SegmentFeed::read_list_again() {
  auto fresh =
      fetcher_.open({.url = url_}).and_then([&](Opened io) { return fetcher_.read_list(*io, url_); });
  if (!fresh && fresh.error() == AVERROR_EXIT) return AVERROR_EXIT;
  if (!fresh || !*fresh) {
    failure_ = fresh ? AVERROR_INVALIDDATA : fresh.error();
  } else if (!place_.update(monotonic_now(), std::move(**fresh))) {
    failure_ = AVERROR(ETIME);
  }
  if (place_.next() == nullptr) ask_at_ = monotonic_now() + kAskingPause;
  return 0;
}

bool SegmentFeed::begin_next_run() {
  part_.reset();
  header_.reset();
  given_ = 0;
  has_segment_ = is_first_run_ = false;
  is_run_over_ = is_at_end();
  return !is_run_over_;
}

bool SegmentFeed::is_at_end() const {
  return place_.next() == nullptr && (place_.list().is_closed || !is_awaited_);
}

bool SegmentFeed::has_more() {
  if (!place_.list().is_closed && monotonic_now() >= ask_at_) {
    // The pictures wait meanwhile, so a server that hangs is asked seldom.
    const Instant before = monotonic_now();
    read_list_again();
    if (is_at_end()) ask_at_ += kPausesToAnAsking * (monotonic_now() - before);
  }
  return !is_at_end();
}

}  // namespace holdfast::inline media
