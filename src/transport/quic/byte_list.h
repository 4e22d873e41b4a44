#pragma once

#include <cstddef>
#include <vector>

#include "core/base/bytes.h"

namespace holdfast::inline transport::quic {

// Copies of a few messages or packets, in one buffer that is used again and again.
class ByteList {
 public:
  void add(ByteView head, ByteView body = {}) {
    bytes_.insert(bytes_.end(), head.begin(), head.end());
    bytes_.insert(bytes_.end(), body.begin(), body.end());
    ends_.push_back(bytes_.size());
  }

  void clear() {
    bytes_.clear();
    ends_.clear();
  }

  [[nodiscard]] std::size_t size() const { return ends_.size(); }

  ByteView operator[](std::size_t index) const {
    return ByteView(bytes_).first(ends_[index]).subspan(index == 0 ? 0 : ends_[index - 1]);
  }

 private:
  Bytes bytes_;
  std::vector<std::size_t> ends_;
};

}  // namespace holdfast::inline transport::quic
