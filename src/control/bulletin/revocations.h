#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace holdfast::inline control {

inline constexpr std::size_t kMaxRevocations = 100'000;

// Stands for one link, one student, or one student in one stream.
enum class RevocationId : std::uint64_t {};

// The last word on one id.
struct Revocation {
  RevocationId id{};
  std::uint64_t stamp = 0;  // microseconds since 1970, and higher than any that control knew of
  std::uint32_t until = 0;  // seconds since 1970, after which it is forgotten; zero for never
  bool is_undone = false;

  friend bool operator==(const Revocation&, const Revocation&) = default;

  [[nodiscard]] bool has_lapsed(std::chrono::sys_seconds now) const {
    return until != 0 && until <= now.time_since_epoch().count();
  }
};

// Only the catalogue has the names. One that hosts have handed back after a restore has none.
struct NamedRevocation {
  Revocation word;
  std::string kind;  // "link" or "student"
  std::string student;
  std::string stream;
};

// Of two words on one id the later holds. So copies of any age can be merged in any order, and none is lost.
class Revocations {
 public:
  Revocations() = default;
  explicit Revocations(std::vector<Revocation> words);

  friend bool operator==(const Revocations&, const Revocations&) = default;

  void merge(const Revocations& other);
  void forget_lapsed(std::chrono::sys_seconds now);

  [[nodiscard]] bool shuts_out(RevocationId id) const;
  // Those of its words that would change `other`.
  [[nodiscard]] std::vector<Revocation> news_to(const Revocations& other, std::chrono::sys_seconds now) const;
  [[nodiscard]] std::uint64_t newest_stamp() const;
  // By id.
  [[nodiscard]] const std::vector<Revocation>& words() const { return words_; }

 private:
  [[nodiscard]] const Revocation* find(RevocationId id) const;
  void keep_last_words();

  std::vector<Revocation> words_;
};

// One text, which is far quicker to read than as many JSON objects.
std::string format_revocations(const Revocations& revocations);
std::optional<Revocations> parse_revocations(std::string_view text);

}  // namespace holdfast::inline control
