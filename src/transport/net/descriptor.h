#pragma once

#include <unistd.h>

#include <cerrno>
#include <string>
#include <system_error>

namespace holdfast::inline transport {

// Passes on the result of a system call, or throws its error.
inline int check_system(int result, const std::string& what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
  return result;
}

// Owns an open file descriptor.
class Descriptor {
 public:
  explicit Descriptor(int number) : number_(number) {}
  ~Descriptor() { ::close(number_); }
  Descriptor(const Descriptor&) = delete;
  Descriptor& operator=(const Descriptor&) = delete;

  [[nodiscard]] int get() const { return number_; }

 private:
  int number_;
};

}  // namespace holdfast::inline transport
