#include "kits/av1_kit/source_driver.h"

#include <utility>

#include "core/base/invariant.h"
#include "transport/net/clock.h"
#include "transport/net/wait.h"

namespace holdfast {

std::string SourceDriver::open(InputOptions options) {
  options.wake = [this] {
    const std::scoped_lock lock(mutex_);
    has_news_ = true;
    woken_.notify_one();
  };
  options.notice = [this](const std::string& line) {
    const std::scoped_lock lock(mutex_);
    notices_ += line + '\n';
  };
  auto opened = open_input(options);
  if (!opened) return opened.error();
  source_ = std::move(*opened);
  return {};
}

std::string SourceDriver::notices() {
  const std::scoped_lock lock(mutex_);
  return notices_;
}

bool SourceDriver::run_until(const std::function<bool()>& done, Duration limit) {
  const Instant end = monotonic_now() + limit;
  while (!done()) {
    std::unique_lock lock(mutex_);
    const bool woken =
        woken_.wait_until(lock, to_steady(end), [this] { return std::exchange(has_news_, false); });
    lock.unlock();
    if (woken) poll();
    if (monotonic_now() >= end) return false;
  }
  return true;
}

bool SourceDriver::run_until(SourceState state) {
  return run_until([&] { return source_->state() == state; });
}

void SourceDriver::ask_for_join_key() {
  join_key_begun_ = monotonic_now();
  source_->encode_join_key(join_key_begun_, spine_);
}

void SourceDriver::poll() {
  const Instant now = monotonic_now();
  while (auto packet = source_->take_audio(now)) audio.push_back(std::move(*packet));
  while (auto encoded = source_->take_encoded(now)) {
    invariant(!encoded->is_wrong, "every frame passes its check");
    if (encoded->is_put_off) {
      invariant(++put_off_ <= 3, "three captures in a row are put off at most");
      planning_.on_made(0);
      unfinished_.reset();
      continue;
    }
    Frame frame = encoded->is_join_key
                      ? Frame{.request = {encoded->id, FrameKind::kJoinKey}, .begun = join_key_begun_}
                      : *std::exchange(unfinished_, std::nullopt);
    frame.payload = std::move(encoded->payload);
    frame.finished = now;
    if (!encoded->is_join_key) put_off_ = 0;
    if (!encoded->is_join_key) source_->keep(sealing_.seal(frame.request, frame.payload));
    if (!encoded->is_join_key) planning_.on_made(frame.payload.size());
    if (!encoded->is_join_key && frame.request.kind != FrameKind::kInner) spine_ = encoded->id;
    (encoded->is_join_key ? join_keys : frames).push_back(std::move(frame));
  }
  if (unfinished_) return;

  const std::size_t before = captures.size();
  std::uint32_t change_bytes = 0;
  while (const auto capture = source_->take_capture(now)) {
    captures.push_back(*capture);
    change_bytes += capture->change_bytes;
  }
  if (captures.size() == before) return;
  Capture last = captures.back();
  last.change_bytes = change_bytes;
  unfinished_ = Frame{.capture = last, .request = planning_.next(last), .begun = now};
  source_->encode(now, unfinished_->request);
}

}  // namespace holdfast
