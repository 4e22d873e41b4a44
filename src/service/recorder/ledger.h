#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "core/base/ids.h"

namespace holdfast::inline service {

// A file beside the recordings, which says what this recorder itself last left in each folder. By that it
// tells a backup that has been put there from a recording whose deletion it has missed.
class Ledger {
 public:
  struct Mark {
    std::uint64_t life = 0;
    bool is_deleted = false;
    std::string stream;  // for when the note is lost

    friend bool operator==(const Mark&, const Mark&) = default;
  };
  using Marks = std::map<LectureId, Mark>;

  explicit Ledger(std::filesystem::path file) : file_(std::move(file)) {}

  // Nothing if there is no file. A folder whose mark cannot be read counts as restored, which loses nothing.
  [[nodiscard]] std::optional<Marks> read() const;
  // These two throw std::runtime_error.
  void replace(const Marks& marks) const;
  void add(LectureId lecture, const Mark& mark) const;

 private:
  std::filesystem::path file_;
};

}  // namespace holdfast::inline service
