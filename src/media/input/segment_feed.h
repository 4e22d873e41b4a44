#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <tl/expected.hpp>

#include "media/input/byte_feed.h"
#include "media/input/input_place.h"
#include "media/input/playlist_place.h"

namespace holdfast::inline media {

// Fetches a playlist and its parts, by the rules of the input that named it. Errors are AVERRORs.
class Fetcher {
 public:
  Fetcher(const InputPlace& place, AVIOInterruptCB interrupt) : place_(place), interrupt_(interrupt) {}

  tl::expected<Opened, int> open(const Playlist::Part& part);
  // Reads all of it, and keeps its cookies.
  tl::expected<std::string, int> read_all(AVIOContext& io);
  // The inner error is of the text.
  tl::expected<tl::expected<Playlist, std::string>, int> read_list(AVIOContext& io, const std::string& url);

  AVIOInterruptCB& interrupt() { return interrupt_; }

 private:
  InputPlace place_;
  AVIOInterruptCB interrupt_;
  std::string cookies_;
  std::string key_url_;
  std::string key_;  // in hex
};

// The segments of one media playlist, as runs of bytes. A run ends wherever its demuxer must start afresh: at
// a discontinuity, a new header, or a segment that was lost. FFmpeg's own reader of HLS cannot start afresh.
class SegmentFeed final : public ByteFeed {
 public:
  SegmentFeed(Fetcher fetcher, std::string url, PlaylistPlace place)
      : fetcher_(std::move(fetcher)), url_(std::move(url)), place_(std::move(place)) {}

  int read(std::span<std::uint8_t> into) override;
  // False if the list is closed and has no more.
  bool begin_next_run();

  // While it is not awaited, a live list ends wherever it has no more for now.
  void set_awaited(bool is_awaited) { is_awaited_ = is_awaited; }
  [[nodiscard]] bool is_awaited() const { return is_awaited_; }
  // After such an end. It reads the list again now and then.
  bool has_more();

  // A closed list's segment that fails is tried again while so much is still to be played.
  void set_in_hand(Duration in_hand) { in_hand_ = in_hand; }
  // Why a list could not be read or a segment was left out, as an AVERROR, or zero.
  int take_failure() { return std::exchange(failure_, 0); }
  [[nodiscard]] Duration longest() const { return place_.list().target; }
  // The timestamp at which a run of bare sound begins, in ticks of 90 kHz. Other runs have their own.
  [[nodiscard]] std::int64_t packed_stamp() const { return packed_stamp_; }

 private:
  [[nodiscard]] bool is_at_end() const;
  int open_next();
  int read_list_again();
  int pass_over(int error);

  Fetcher fetcher_;
  const std::string url_;
  PlaylistPlace place_;
  Opened part_;
  std::optional<std::int64_t> bytes_left_;
  std::optional<Playlist::Part> header_;  // of the run, once it has begun
  std::size_t given_ = 0;                 // in this run
  bool has_segment_ = false;              // likewise
  bool is_run_over_ = false;
  bool is_awaited_ = true;
  bool is_first_run_ = true;
  std::int64_t packed_stamp_ = 0;
  Duration in_hand_{};
  Instant ask_at_ = kLongAgo;
  Instant gives_up_at_ = kNever;
  int failure_ = 0;
};

}  // namespace holdfast::inline media
