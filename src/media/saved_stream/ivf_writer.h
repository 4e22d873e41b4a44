#pragma once

#include <filesystem>
#include <optional>

#include "core/base/bytes.h"
#include "core/base/ids.h"
#include "transport/net/descriptor.h"

namespace holdfast::inline media {

// Saves AV1 frames as an IVF file, with ids for timestamps. The file is whole after each call. A call may
// block, and throws std::system_error if it fails.
class IvfWriter {
 public:
  // It overwrites nothing: if talk.ivf is taken, it writes talk-2.ivf, and so on.
  explicit IvfWriter(const std::filesystem::path& wanted);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  void write(FrameId id, ByteView frame);

 private:
  bool claim();
  void append(ByteView record);

  std::filesystem::path path_;
  std::optional<Descriptor> file_;
};

}  // namespace holdfast::inline media
