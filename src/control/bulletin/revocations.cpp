#include "control/bulletin/revocations.h"

#include <algorithm>
#include <array>
#include <charconv>
#include <tuple>

namespace holdfast::inline control {
namespace {

constexpr int kHexadecimal = 16;
using Numbers = std::array<std::uint64_t, 4>;

bool comes_before(const Revocation& one, const Revocation& other) {
  return std::tie(one.id, other.stamp, one.is_undone) < std::tie(other.id, one.stamp, other.is_undone);
}

}  // namespace

Revocations::Revocations(std::vector<Revocation> words) : words_(std::move(words)) {
  std::ranges::sort(words_, comes_before);
  keep_last_words();
}

void Revocations::keep_last_words() {
  words_.erase(std::ranges::unique(words_, {}, &Revocation::id).begin(), words_.end());
}

void Revocations::merge(const Revocations& other) {
  const auto added = words_.insert(words_.end(), other.words_.begin(), other.words_.end());
  std::ranges::inplace_merge(words_, added, comes_before);
  keep_last_words();
}

void Revocations::forget_lapsed(std::chrono::sys_seconds now) {
  std::erase_if(words_, [now](const Revocation& word) { return word.has_lapsed(now); });
}

const Revocation* Revocations::find(RevocationId id) const {
  const auto found = std::ranges::lower_bound(words_, id, {}, &Revocation::id);
  return found != words_.end() && found->id == id ? &*found : nullptr;
}

bool Revocations::shuts_out(RevocationId id) const {
  const Revocation* word = find(id);
  return word != nullptr && !word->is_undone;
}

std::vector<Revocation> Revocations::news_to(const Revocations& other, std::chrono::sys_seconds now) const {
  std::vector<Revocation> news;
  std::ranges::copy_if(words_, std::back_inserter(news), [&](const Revocation& word) {
    const Revocation* known = other.find(word.id);
    return !word.has_lapsed(now) && (known == nullptr || known->stamp < word.stamp);
  });
  return news;
}

std::uint64_t Revocations::newest_stamp() const {
  return words_.empty() ? 0 : std::ranges::max(words_, {}, &Revocation::stamp).stamp;
}

std::string format_revocations(const Revocations& revocations) {
  std::string text;
  std::array<char, 16> digits{};
  for (const auto& [id, stamp, until, is_undone] : revocations.words()) {
    const Numbers numbers{static_cast<std::uint64_t>(id), stamp, until, is_undone ? 1U : 0U};
    for (const std::uint64_t number : numbers) {
      text.append(digits.data(), std::to_chars(digits.begin(), digits.end(), number, kHexadecimal).ptr);
      text += ' ';
    }
  }
  return text;
}

std::optional<Revocations> parse_revocations(std::string_view text) {
  std::vector<Revocation> words;
  while (!text.empty()) {
    Numbers numbers{};
    for (std::uint64_t& number : numbers) {
      const auto [end, error] = std::from_chars(text.begin(), text.end(), number, kHexadecimal);
      if (error != std::errc{} || end == text.end() || *end != ' ') return std::nullopt;
      text = {end + 1, text.end()};
    }
    const auto [id, stamp, until, is_undone] = numbers;
    if (stamp > INT64_MAX || until > UINT32_MAX || is_undone > 1) return std::nullopt;
    words.push_back({RevocationId{id}, stamp, static_cast<std::uint32_t>(until), is_undone == 1});
  }
  return Revocations(std::move(words));
}

}  // namespace holdfast::inline control
