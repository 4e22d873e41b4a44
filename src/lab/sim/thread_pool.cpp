#include "lab/sim/thread_pool.h"

#include <system_error>

namespace holdfast::inline lab::sim {
namespace {

// A round takes well under a millisecond, which is too short to sleep through.
constexpr int kYieldsBeforeSleep = 2000;

}  // namespace

ThreadPool::ThreadPool(unsigned threads, std::uint32_t jobs, std::function<void(std::uint32_t)> job)
    : job_(std::move(job)), shares_(threads) {
  for (unsigned thread = 0; thread < threads; ++thread) {
    shares_[thread].begin = jobs * thread / threads;
    shares_[thread].next = shares_[thread].end = jobs * (thread + 1) / threads;
  }
  try {
    for (unsigned thread = 1; thread < threads; ++thread)
      threads_.emplace_back([this, thread] { serve(thread); });
  } catch (const std::system_error& error) {
    dismiss();
    throw std::system_error(error.code(), "out of memory or of threads; lower --threads");
  }
}

ThreadPool::~ThreadPool() {
  dismiss();
}

void ThreadPool::dismiss() {
  stopping_ = true;
  ++round_;
  round_.notify_all();
}

void ThreadPool::run_round() {
  if (threads_.empty()) {
    for (std::uint32_t job = 0; job < shares_.front().end; ++job) job_(job);
    return;
  }
  unfinished_ = shares_.back().end;
  for (Share& share : shares_) share.next.store(share.begin, std::memory_order_release);
  ++round_;
  round_.notify_all();
  work(0);
  while (unfinished_ != 0) std::this_thread::yield();
  if (failure_) std::rethrow_exception(failure_);
}

void ThreadPool::serve(std::size_t own) {
  for (std::uint32_t seen = 0; !stopping_;) {
    for (int yields = 0; round_ == seen && yields < kYieldsBeforeSleep; ++yields) std::this_thread::yield();
    round_.wait(seen);
    seen = round_;
    work(own);
  }
}

void ThreadPool::work(std::size_t own) {
  std::uint32_t done = 0;
  for (std::size_t step = 0; step < shares_.size(); ++step) {
    Share& share = shares_[(own + step) % shares_.size()];
    while (share.next < share.end) {
      const std::uint32_t job = share.next++;
      if (job >= share.end) break;
      attempt(job);
      ++done;
    }
  }
  if (done > 0) unfinished_ -= done;
}

void ThreadPool::attempt(std::uint32_t job) try { job_(job); } catch (...) {
  const std::scoped_lock lock(failure_mutex_);
  failure_ = std::current_exception();
}

}  // namespace holdfast::inline lab::sim
