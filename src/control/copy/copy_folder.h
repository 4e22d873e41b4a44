#pragma once

#include <filesystem>

#include "control/copy/copy_messages.h"

namespace holdfast::inline control {

// The files of a copy, at control or at a keeper. Every method throws std::runtime_error if the disk fails.
class CopyFolder {
 public:
  explicit CopyFolder(std::filesystem::path path) : path_(std::move(path)) {}

  [[nodiscard]] CopyFiles files() const;
  // At most kCopyPieceBytes.
  [[nodiscard]] CopyPiece read(const std::string& file, std::uint64_t offset) const;
  // With `syncs` it outlasts a power cut. If it fails, the file ends before the piece.
  void write(const CopyPiece& piece, bool syncs) const;
  void remove(const std::string& file) const { std::filesystem::remove(path_ / file); }

 private:
  std::filesystem::path path_;
};

}  // namespace holdfast::inline control
