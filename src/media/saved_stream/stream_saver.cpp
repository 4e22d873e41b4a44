#include "media/saved_stream/stream_saver.h"

#include <algorithm>
#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <system_error>
#include <thread>
#include <utility>

#include "media/av1/dav1d_decoder.h"
#include "media/av1/join_key_coder.h"
#include "media/av1/obu.h"
#include "media/saved_stream/ivf_writer.h"
#include "transport/net/clock.h"

namespace holdfast::inline media {
namespace {

// Two minutes of the stream at its default cap.
constexpr std::size_t kMostWaitingBytes = std::size_t{128} << 20;
constexpr Duration kPatienceAtStart = 1s;
constexpr Duration kPatienceAtEnd = 3s;
// A frame is written before it is sent where that is quick, so that a crash loses none that viewers showed.
constexpr Duration kPatiencePerSecond = 100ms;
constexpr Duration kPatienceWithFrame = 30ms;

bool is_fault_of_path(const std::error_code& error) {
  constexpr std::array kFaults{ENOENT, ENOTDIR, EISDIR, ENAMETOOLONG, ELOOP, EACCES, EPERM, EROFS};
  return std::ranges::count(kFaults, error.value()) > 0;
}

// A viewer shows only the last picture of a join key that has several, and a player would show them all.
void write_frame(IvfWriter& file, const Frame& frame) {
  const ByteView payload = frame.payload();
  const std::vector<ByteView> units = temporal_units(payload);
  if (std::optional<Picture> last = units.size() > 1 ? Dav1dDecoder().decode(payload) : std::nullopt) {
    const auto key =
        JoinKeyCoder().encode({.decoded = {.picture = std::make_shared<Picture>(*std::move(last))}});
    if (key && std::ranges::equal(sequence_header(*key), sequence_header(payload))) {
      file.write(frame.header().id, *key);
      return;
    }
  }
  for (const ByteView unit : units) file.write(frame.header().id, unit);
}

}  // namespace

class StreamSaver::Outbox {
 public:
  Outbox(Log notice, Log warn) : notice_(std::move(notice)), warn_(std::move(warn)) {}

  void write_all(const std::filesystem::path& wanted) {
    try {
      IvfWriter file(wanted);
      on_opened(wanted, file.path());
      while (const Frame* frame = next()) {
        write_frame(file, *frame);
        on_written();
      }
    } catch (const std::system_error& error) {
      on_failed(error);
    }
  }

  void wait_until_open() {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, kPatienceAtStart, [this] { return is_open_ || is_stopped_; });
    has_begun_ = true;
    if (bad_path_) std::rethrow_exception(bad_path_);
  }

  // Waits for at most `patience` until it is written, unless others are waiting too.
  void add(const Frame& frame, Duration patience) {
    std::unique_lock lock(mutex_);
    if (!is_stopped_ && bytes_ > kMostWaitingBytes) stop("its file takes it too slowly");
    if (is_stopped_) return;
    bytes_ += frames_.emplace_back(frame).payload().size();
    changed_.notify_all();
    if (frames_.size() == 1) changed_.wait_for(lock, patience, [this] { return frames_.empty(); });
  }

  void warn(const std::string& text) {
    const std::scoped_lock lock(mutex_);
    if (!is_stopped_) warn_(text);
  }

  void close() {
    std::unique_lock lock(mutex_);
    is_stopped_ = true;
    changed_.notify_all();
    if (!changed_.wait_for(lock, kPatienceAtEnd, [this] { return frames_.empty(); }))
      warn_("the end of the stream is not saved: its file takes it too slowly");
    notice_ = warn_ = [](const std::string&) {};
  }

 private:
  void on_opened(const std::filesystem::path& wanted, const std::filesystem::path& path) {
    const std::scoped_lock lock(mutex_);
    if (path != wanted)
      notice_(wanted.string() + " exists and is kept, so the stream is saved to " + path.string());
    is_open_ = true;
    changed_.notify_all();
  }

  // Null once no more will come.
  const Frame* next() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return !frames_.empty() || is_stopped_; });
    return frames_.empty() ? nullptr : &frames_.front();
  }

  void on_written() {
    const std::scoped_lock lock(mutex_);
    bytes_ -= frames_.front().payload().size();
    frames_.pop_front();
    changed_.notify_all();
  }

  void on_failed(const std::system_error& error) {
    const std::scoped_lock lock(mutex_);
    if (!has_begun_ && !is_open_ && is_fault_of_path(error.code())) {
      bad_path_ = std::current_exception();
      is_stopped_ = true;
    } else {
      stop(error.what());
    }
    frames_.clear();
    changed_.notify_all();
  }

  void stop(const std::string& cause) {
    warn_("the stream is no longer being saved: " + cause);
    is_stopped_ = true;
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  Log notice_;
  Log warn_;
  std::deque<Frame> frames_;  // the first stays until it is written
  std::size_t bytes_ = 0;
  std::exception_ptr bad_path_;
  bool has_begun_ = false;  // the encoder has gone on, so no fault can keep it from starting
  bool is_open_ = false;
  bool is_stopped_ = false;  // it takes no more frames
};

StreamSaver::StreamSaver(const std::filesystem::path& wanted, Log notice, Log warn)
    : outbox_(std::make_shared<Outbox>(std::move(notice), std::move(warn))),
      patience_(to_seconds(kPatiencePerSecond), to_seconds(kPatienceWithFrame)) {
  std::thread([outbox = outbox_, wanted] { outbox->write_all(wanted); }).detach();
  outbox_->wait_until_open();
}

StreamSaver::~StreamSaver() {
  outbox_->close();
}

void StreamSaver::keep(const Frame& frame) {
  const FrameHeader& header = frame.header();
  if (holds(frame.picture_checksum())) return;  // a leader follows its own spine too
  if (!is_key(header.kind) && slots_[header.read_slot] != header.reference_checksum) {
    if (header.id > newest_ && !std::exchange(has_hole_, true))
      outbox_->warn("the saved stream leaves out frames, since it lacks the one that they go on from");
    return;
  }
  slots_.store(header.kind, header.refresh_slot, frame.picture_checksum());
  newest_ = header.id;
  has_hole_ = has_hole_ && !is_key(header.kind);
  const Instant began_at = monotonic_now();
  outbox_->add(frame, from_seconds(patience_.tokens(began_at)));
  patience_.spend(began_at, to_seconds(monotonic_now() - began_at));
}

bool StreamSaver::holds(std::uint64_t picture) const {
  for (std::uint8_t slot = 0; slot < kSlotCount; ++slot) {
    if (slots_[slot] == picture) return true;
  }
  return false;
}

}  // namespace holdfast::inline media
