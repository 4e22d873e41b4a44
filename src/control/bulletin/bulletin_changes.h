#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

// Changes lead from the signed text of one bulletin to that of a later one, byte for byte. So a host checks,
// stores and passes on the same as if it had been sent the whole. Each step is a zstd frame that has the text
// before as its prefix.
namespace holdfast::inline control {

// The status of an answer that holds changes (RFC 3229).
inline constexpr int kChangesFollow = 226;

// The first line of a signed bulletin.
inline std::string_view signature_of(std::string_view signed_text) {
  return signed_text.substr(0, signed_text.find('\n'));
}

// The last steps to a control host's newest bulletin. Copies share them.
class BulletinChanges {
 public:
  void add(std::string_view last, std::string_view next);
  // Nothing if it does not know the way from there.
  [[nodiscard]] std::optional<std::string> since(std::string_view signature) const;

 private:
  struct Step {
    std::string from;
    std::string frame;
  };

  std::deque<std::shared_ptr<const Step>> steps_;
};

// Nothing if they are damaged, or are changes to another text.
std::optional<std::string> apply_changes(std::string text, std::string_view changes);

}  // namespace holdfast::inline control
