#pragma once

#include "service/recorder/file_transfer.h"
#include "service/recorder/recording.h"

namespace holdfast::inline service {

// The other recorders, by their numbers.
using TwinPorts = std::map<std::uint32_t, TwinPort>;

// On a thread of its own, it asks a recording's other recorders about their copies. While one of them codes,
// it fetches that copy and has it served.
class CopyCourier {
 public:
  enum class Verdict : std::uint8_t { kAwaited, kCode, kFetch };

  CopyCourier(std::shared_ptr<Recording> recording, std::uint32_t self, TwinPorts twins);
  ~CopyCourier();
  CopyCourier(const CopyCourier&) = delete;
  CopyCourier& operator=(const CopyCourier&) = delete;

  Verdict poll(TwinPorts twins);

 private:
  struct Shared;

  std::shared_ptr<Shared> shared_;  // its thread may wait for a disk, and so outlive this
};

}  // namespace holdfast::inline service
