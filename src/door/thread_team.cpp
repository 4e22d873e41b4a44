#include "door/thread_team.h"

namespace holdfast {

ThreadTeam::ThreadTeam(std::size_t size) : taken_in_(size) {
  for (std::size_t part = 1; part < size; ++part) threads_.emplace_back([this, part] { serve(part); });
}

ThreadTeam::~ThreadTeam() {
  stopping_ = true;
  ++round_;
  round_.notify_all();
}

void ThreadTeam::run(const Work& work) {
  if (threads_.empty()) return work(0);
  work_ = &work;
  unfinished_ = taken_in_.size();
  const std::uint32_t round = ++round_;
  round_.notify_all();
  take_parts(0, round);
  for (std::uint32_t left = unfinished_; left > 0; left = unfinished_) unfinished_.wait(left);
}

void ThreadTeam::serve(std::size_t own_part) {
  for (std::uint32_t round = 0;;) {
    round_.wait(round);
    round = round_;
    if (stopping_) return;
    take_parts(own_part, round);
  }
}

// A thread that comes after its round has ended finds every part taken.
void ThreadTeam::take_parts(std::size_t own_part, std::uint32_t round) {
  for (std::size_t step = 0; step < taken_in_.size(); ++step) {
    const std::size_t part = (own_part + step) % taken_in_.size();
    if (std::uint32_t last = round - 1; !taken_in_[part].compare_exchange_strong(last, round)) continue;
    (*work_)(part);
    if (--unfinished_ == 0) unfinished_.notify_one();
  }
}

}  // namespace holdfast
