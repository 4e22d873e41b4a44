#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "core/base/slots.h"
#include "core/base/token_bucket.h"
#include "core/wire/frame.h"

namespace holdfast::inline media {

// Keeps the stream's pictures in a file, for --save-stream. A thread of its own opens and writes the file, so
// one that is slow, full or gone costs only the copy.
class StreamSaver {
 public:
  using Log = std::function<void(const std::string&)>;

  // Throws std::system_error if the path is wrong or forbidden. Neither log is called after its destruction.
  StreamSaver(const std::filesystem::path& wanted, Log notice, Log warn);
  ~StreamSaver();
  StreamSaver(const StreamSaver&) = delete;
  StreamSaver& operator=(const StreamSaver&) = delete;

  // Saves the frame unless the file has it already, or would decode it to another picture than viewers do.
  void keep(const Frame& frame);

 private:
  class Outbox;

  [[nodiscard]] bool holds(std::uint64_t picture) const;

  std::shared_ptr<Outbox> outbox_;  // its thread may hang for good, and so outlive this
  Slots<std::uint64_t> slots_;      // of a decoder at the end of the file
  FrameId newest_{};
  bool has_hole_ = false;
  TokenBucket patience_;
};

}  // namespace holdfast::inline media
