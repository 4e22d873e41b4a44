#pragma once

#include <stdexcept>

namespace holdfast::inline transport {

// A server did not answer, or said no. Bad input is std::invalid_argument instead.
class ServerError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace holdfast::inline transport
