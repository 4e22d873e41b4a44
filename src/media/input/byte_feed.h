#pragma once

#include <atomic>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <tl/expected.hpp>

#include "core/base/bytes.h"
#include "core/base/time.h"
#include "media/input/ffmpeg.h"
#include "transport/srt/srt_listener.h"

namespace holdfast::inline media {

inline constexpr int kFeedWaitMs = 50;
inline constexpr std::size_t kMaxDatagramRead = 1 << 16;

// The bytes of an input, in order. Unlike FFmpeg's own reading, it can tell that nothing has come.
class ByteFeed {
 public:
  ByteFeed() = default;
  ByteFeed(const ByteFeed&) = delete;
  ByteFeed& operator=(const ByteFeed&) = delete;
  virtual ~ByteFeed() = default;

  // Returns how many bytes it read, which is 0 if none came in about kFeedWaitMs, or an AVERROR.
  virtual int read(std::span<std::uint8_t> into) = 0;
  // If it can tell what has arrived beyond what it has given, a time since which something has.
  [[nodiscard]] virtual std::optional<Instant> heard_until() const { return std::nullopt; }
  [[nodiscard]] virtual bool has_had_goodbye() const { return false; }
  [[nodiscard]] virtual bool is_from_room() const { return false; }
  // These four are as in SrtCall.
  [[nodiscard]] virtual Duration latency() const { return {}; }
  [[nodiscard]] virtual bool is_copy() const { return false; }
  [[nodiscard]] virtual Instant backlog_since() const { return kLongAgo; }
  [[nodiscard]] virtual std::optional<Instant> called_at() const { return std::nullopt; }
  // Each read then gives one PagePiece, and the page can be replied to.
  [[nodiscard]] virtual bool is_from_page() const { return false; }
  virtual void reply(ByteView /*message*/) {}
};

// The error is an AVERROR.
tl::expected<std::unique_ptr<ByteFeed>, int> open_pipe_feed(const std::string& path);
// Takes over what FFmpeg has opened. With `interrupts_at`, which that connection's interrupt callback must
// heed, a read returns in time. Without, it waits for bytes.
std::unique_ptr<ByteFeed> adopt_feed(AVIOContext* io, std::atomic<Instant>* interrupts_at);
// The same, for a connection whose reads must not be interrupted, as HTTP's. It is read on a thread of its
// own.
std::unique_ptr<ByteFeed> adopt_feed_on_thread(AVIOContext* io);
// For that connection's interrupt callback: whether to give up, if it is called on such a thread.
std::optional<bool> must_feed_thread_stop();
// Null for a null call.
std::unique_ptr<ByteFeed> adopt_feed(std::unique_ptr<SrtCall> call);

// From the front of `from`, as many as fit. Returns how many.
int move_bytes(Bytes& from, std::span<std::uint8_t> into);

}  // namespace holdfast::inline media
