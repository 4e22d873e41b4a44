#pragma once

#include <thread>

namespace holdfast::inline service {

// Each server has one. Every second it works out which limit of its host strains the process, for the log and
// for `holdfast status`, and starts the threads that had to wait. It also raises the limit on open files.
class LimitWatch {
 public:
  LimitWatch();

 private:
  std::jthread thread_;
};

// For a server that streams over UDP. It warns once.
void check_udp_buffers();

}  // namespace holdfast::inline service
