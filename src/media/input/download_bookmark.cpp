#include "media/input/download_bookmark.h"

#include <algorithm>
#include <deque>
#include <utility>

#include "media/input/playlist_bookmark.h"
#include "transport/net/clock.h"

namespace holdfast::inline media {
namespace {

// Of each stream, which is over 9 hours at 60 a second.
constexpr std::size_t kRememberedPackets = 1 << 21;
constexpr std::size_t kMaxLeadInPackets = 2048;
constexpr Duration kLongRepeat = 5s;
// Sound never pauses, and a still screen may.
constexpr Duration kLongestSilence = 30s;
constexpr Duration kLongestStill = 24h;
// A reset loses what was on its way.
constexpr std::size_t kLostTailPackets = 30;

const AVStream& stream_of(const AVPacket& packet, const Demuxer& demuxer) {
  return *demuxer.context().streams[packet.stream_index];
}

bool is_a(AVMediaType type, const AVPacket& packet, const Demuxer& demuxer) {
  return stream_of(packet, demuxer).codecpar->codec_type == type;
}

bool is_played(const AVPacket& packet, const Demuxer& demuxer) {
  return (packet.flags & AV_PKT_FLAG_DISCARD) == 0 &&
         (is_a(AVMEDIA_TYPE_VIDEO, packet, demuxer) || is_a(AVMEDIA_TYPE_AUDIO, packet, demuxer));
}

std::uint32_t short_hash_of(const AVPacket& packet) {
  return static_cast<std::uint32_t>(hash_of(packet));
}

// The pictures since the last key, which the first new one is predicted from.
class LeadIn {
 public:
  explicit LeadIn(Demuxer& demuxer) : demuxer_(demuxer), generation_(demuxer.generation()) {}

  void add(Owned<AVPacket> packet) {
    forget_old_streams();
    if (!is_a(AVMEDIA_TYPE_VIDEO, *packet, demuxer_)) return;
    if ((packet->flags & AV_PKT_FLAG_KEY) != 0)
      std::erase_if(pictures_, [&](const auto& old) { return old->stream_index == packet->stream_index; });
    if (pictures_.size() == kMaxLeadInPackets) return;
    packet->flags |= AV_PKT_FLAG_DISCARD;
    pictures_.push_back(std::move(packet));
  }

  void go_on_with(Owned<AVPacket> next) {
    forget_old_streams();
    // If only the sound is new, a still screen may send no further picture.
    if (!pictures_.empty() && is_a(AVMEDIA_TYPE_AUDIO, *next, demuxer_)) show_last_beside(*next);
    demuxer_.put_back(std::move(next));
    for (; !pictures_.empty(); pictures_.pop_back()) demuxer_.put_back(std::move(pictures_.back()));
  }

 private:
  void forget_old_streams() {
    if (std::exchange(generation_, demuxer_.generation()) != demuxer_.generation()) pictures_.clear();
  }

  void show_last_beside(const AVPacket& sound) {
    AVPacket& last = *pictures_.back();
    last.flags &= ~AV_PKT_FLAG_DISCARD;
    if (sound.pts == AV_NOPTS_VALUE) return;
    const std::int64_t then =
        av_rescale_q(sound.pts, stream_of(sound, demuxer_).time_base, stream_of(last, demuxer_).time_base);
    if (last.pts < then) last.pts = last.dts = then;
  }

  Demuxer& demuxer_;
  int generation_;
  std::deque<Owned<AVPacket>> pictures_;
};

}  // namespace

void DownloadBookmark::on_played(const AVPacket& packet, const Demuxer& demuxer) {
  if (!is_played(packet, demuxer)) return;
  std::vector<std::uint32_t>& played = played_[packet.stream_index];
  if (played.size() < kRememberedPackets) played.push_back(short_hash_of(packet));
}

void DownloadBookmark::on_change() {
  if (changed_at_) return;
  changed_at_ = 0;
  for (const auto& [stream, hashes] : played_) *changed_at_ += hashes.size();
}

bool DownloadBookmark::is_all(Counts& repeated) const {
  return std::ranges::all_of(played_, [&](const auto& stream) {
    return repeated[stream.first] + std::min(kLostTailPackets, stream.second.size() / 10) >=
           stream.second.size();
  });
}

// The streams are counted apart, since their order depends on when their bytes came.
DownloadBookmark::Found DownloadBookmark::pass_over_played(Demuxer& demuxer,
                                                           const std::function<void()>& on_long_repeat) {
  if (!changed_at_) played_.clear();
  if (played_.empty()) return Found::kMore;
  const Duration patience =
      played_.size() == 1 && demuxer.tells_of_leaving() ? kLongestStill : kLongestSilence;
  Counts repeated;
  std::size_t in_all = 0;
  LeadIn lead_in(demuxer);
  for (const Instant began = monotonic_now();;) {
    auto packet = demuxer.read(patience);
    if (!packet || *packet == nullptr) return is_all(repeated) ? Found::kAllOfIt : Found::kPartOfIt;
    if (!is_played(**packet, demuxer)) {
      lead_in.add(std::move(*packet));
      continue;
    }
    const std::vector<std::uint32_t>& played = played_[(*packet)->stream_index];
    std::size_t& count = repeated[(*packet)->stream_index];
    // The last packets of an answer that broke off may be cut short.
    const bool may_be_cut = count > 0 && demuxer.has_broken_off();
    if (count < played.size() && (played[count] == short_hash_of(**packet) || may_be_cut)) {
      ++count;
      lead_in.add(std::move(*packet));
      if (++in_all >= changed_at_ && monotonic_now() > began + kLongRepeat) on_long_repeat();
      continue;
    }
    for (auto& [stream, hashes] : played_) hashes.resize(repeated[stream]);
    if (in_all < changed_at_) changed_at_.reset();
    lead_in.go_on_with(std::move(*packet));
    return Found::kMore;
  }
}

}  // namespace holdfast::inline media
