#pragma once

#include "control/bulletin/revocations.h"
#include "control/store/database.h"

namespace holdfast::inline control {

// The catalogue's revocations.
class RevocationTable {
 public:
  explicit RevocationTable(Database& database) : database_(database) {}

  void create();
  // Stamps and stores those that change anything, all or none, and gives them. Throws std::length_error if
  // there would be over kMaxRevocations.
  std::vector<NamedRevocation> change(std::chrono::system_clock::time_point now,
                                      std::vector<NamedRevocation> wanted);
  // Merges a host's copy in.
  void take_back(const Revocations& copy);
  // As Catalogue::take_rows().
  void take_rows(const std::vector<Database::Row>& rows);

  [[nodiscard]] Revocations words();
  // Zero if there is none.
  [[nodiscard]] std::uint64_t newest_stamp(std::chrono::sys_seconds now);
  // Those after that stamp that shut someone out, oldest first.
  [[nodiscard]] std::vector<NamedRevocation> in_force(std::uint64_t after, std::size_t most);

 private:
  // At least those of these ids.
  Revocations words_on(const std::vector<NamedRevocation>& wanted);
  void store(const std::vector<NamedRevocation>& changes);

  Database& database_;
};

}  // namespace holdfast::inline control
