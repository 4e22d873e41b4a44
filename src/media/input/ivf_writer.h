#pragma once

#include <filesystem>
#include <fstream>

#include "core/base/bytes.h"
#include "core/base/ids.h"

namespace holdfast::inline media {

// Saves AV1 frames as an IVF file, with ids for timestamps. The file is whole after each call.
class IvfWriter {
 public:
  // It overwrites nothing: if talk.ivf is taken, it writes talk-2.ivf, and so on.
  explicit IvfWriter(const std::filesystem::path& wanted);

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] bool good() const { return file_.good(); }
  void write(FrameId id, ByteView frame);

 private:
  void put(std::uint64_t number, int bytes);

  std::filesystem::path path_;
  std::ofstream file_;
};

}  // namespace holdfast::inline media
