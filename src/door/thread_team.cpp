#include "door/thread_team.h"

namespace holdfast {

ThreadTeam::ThreadTeam(std::size_t size) {
  for (std::size_t index = 1; index < size; ++index) threads_.emplace_back([this, index] { serve(index); });
}

ThreadTeam::~ThreadTeam() {
  work_ = nullptr;
  ++rounds_;
  rounds_.notify_all();
}

void ThreadTeam::run(const Work& work) {
  if (threads_.empty()) return work(0);
  work_ = &work;
  working_ = threads_.size();
  ++rounds_;
  rounds_.notify_all();
  work(0);
  for (std::uint32_t left = working_; left > 0; left = working_) working_.wait(left);
}

void ThreadTeam::serve(std::size_t index) {
  for (std::uint32_t done = 0;; ++done) {
    rounds_.wait(done);
    if (work_ == nullptr) return;
    (*work_)(index);
    if (--working_ == 0) working_.notify_one();
  }
}

}  // namespace holdfast
