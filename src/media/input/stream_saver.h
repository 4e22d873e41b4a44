#pragma once

#include <functional>
#include <optional>
#include <string>

#include "media/input/ivf_writer.h"

namespace holdfast::inline media {

// Keeps the stream's pictures in a file, for --save-stream.
class StreamSaver {
 public:
  using Notice = std::function<void(const std::string&)>;

  // Throws std::system_error if the file cannot be made.
  StreamSaver(const std::filesystem::path& wanted, Notice notice);

  void save(FrameId id, ByteView frame);
  void save_followed(FrameId id, ByteView payload);

 private:
  Notice notice_;
  FrameId newest_{};
  std::optional<IvfWriter> file_;
};

}  // namespace holdfast::inline media
