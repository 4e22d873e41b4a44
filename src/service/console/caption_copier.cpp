#include "service/console/caption_copier.h"

#include "transport/net/clock.h"

namespace holdfast::inline service {
namespace {

constexpr Duration kRetryPause = 1s;

}  // namespace

void CaptionCopier::copy(const CaptionPost& post) {
  const std::scoped_lock lock(mutex_);
  copies_.push_back({post, monotonic_now() + CaptionCaller::kPatienceWithLine});
  copied_.notify_one();
}

void CaptionCopier::run(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (copied_.wait(lock, stop, [this] { return !copies_.empty(); })) {
    const CaptionPost post = copies_.front().post;
    lock.unlock();
    const CaptionCaller::Outcome outcome = caller_.post(url_, post);
    lock.lock();
    if (outcome.status == 202 || outcome.is_final()) {
      copies_.pop_front();
    } else {
      if (stop.stop_requested()) return;
      std::erase_if(copies_, [](const Copy& copy) { return monotonic_now() > copy.until; });
      copied_.wait_for(lock, stop, kRetryPause, [] { return false; });
    }
  }
}

}  // namespace holdfast::inline service
