#pragma once

#include <algorithm>
#include <array>
#include <cstring>
#include <limits>
#include <string>
#include <type_traits>
#include <vector>

#include "core/base/bytes.h"
#include "core/base/ids.h"
#include "core/base/invariant.h"
#include "core/base/terms.h"
#include "core/base/time.h"

// Writer and Reader have the same methods, so one `fields` function describes a message for both.
namespace holdfast::inline core::wire {

// No duration on the wire is longer, so sums of a few cannot overflow.
inline constexpr std::uint64_t kMaxMicroseconds = std::uint64_t{1} << 56;

class Writer {
 public:
  template <typename T>
  void number(T value, T /*limit*/ = T{}) {
    auto rest = static_cast<std::uint64_t>(value);
    for (; rest >= 0x80; rest >>= 7) put(static_cast<std::uint8_t>(rest | 0x80));
    put(static_cast<std::uint8_t>(rest));
  }

  // In two halves, since each is far smaller than its field.
  void number(FrameId id) {
    number(term_of(id));
    number(capture_of(id));
  }

  template <typename T>
  void fixed(const T& value) {
    append({reinterpret_cast<const std::uint8_t*>(&value), sizeof value});
  }

  void duration(Duration value) { number(std::max(value, Duration{}).count()); }

  template <typename... Flags>
  void flags(Flags... each) {
    unsigned bits = 0;
    unsigned place = 0;
    ((bits |= (each ? 1U : 0U) << place++), ...);
    put(static_cast<std::uint8_t>(bits));
  }

  template <typename Text>
  void text(const Text& value, std::size_t limit) {
    invariant(value.size() <= limit, "a text fits its field");
    number(value.size());
    append({reinterpret_cast<const std::uint8_t*>(value.data()), value.size()});
  }

  template <typename List, typename Each>
  void list(const List& values, std::size_t limit, Each each) {
    invariant(values.size() <= limit, "a list fits its field");
    number(values.size());
    ++lists_;
    for (const auto& value : values) each(value);
    --lists_;
  }

  void rest(ByteView value) { append(value); }

  // These follow all other fields, so a TagWriter writes them.
  void tagged(std::uint8_t /*tag*/, const auto&... /*value*/) const {
    invariant(lists_ == 0, "a list's items have no tagged fields");
  }
  static void padding(ByteView /*zeros*/) {}

  [[nodiscard]] ByteView view() const { return {buffer_.data(), size_}; }

 private:
  void put(std::uint8_t byte) { append({&byte, 1}); }

  void append(ByteView bytes) {
    invariant(bytes.size() <= buffer_.size() - size_, "a message fits a datagram");
    std::copy(bytes.begin(), bytes.end(), buffer_.data() + size_);
    size_ += bytes.size();
  }

  std::array<std::uint8_t, kMaxMessageBytes> buffer_;  // NOLINT(*-member-init): written before it is read
  std::size_t size_ = 0;
  int lists_ = 0;  // that are being written
};

// After any error, ok() is false and every read gives zero or nothing.
class Reader {
 public:
  explicit Reader(ByteView bytes) : unread_(bytes) {}

  template <typename T>
  void number(T& value, T limit = largest<T>()) {
    std::uint64_t sum = 0;
    for (unsigned shift = 0;; shift += 7) {
      const ByteView next = take(1);
      if (next.empty() || shift > 56) ok_ = false;
      if (!ok_) break;
      sum |= std::uint64_t{next[0] & 0x7fU} << shift;
      if (next[0] < 0x80) break;
    }
    if (sum > static_cast<std::uint64_t>(limit)) ok_ = false;
    value = static_cast<T>(ok_ ? sum : 0);
  }

  void number(FrameId& id) {
    Term term{};
    std::uint32_t capture = 0;
    number(term);
    number(capture);
    id = frame_id(term, capture);
  }

  template <typename T>
  void fixed(T& value) {
    value = T{};
    const ByteView bytes = take(sizeof value);
    if (ok_) std::memcpy(&value, bytes.data(), sizeof value);
  }

  void duration(Duration& value) {
    std::uint64_t count = 0;
    number(count, kMaxMicroseconds);
    value = Duration{static_cast<std::int64_t>(count)};
  }

  template <typename... Flags>
  void flags(Flags&... each) {
    std::uint8_t bits = 0;
    fixed(bits);
    unsigned place = 0;
    ((each = ((bits >> place++) & 1U) != 0), ...);
  }

  template <typename Text>
  void text(Text& value, std::size_t limit) {
    std::size_t size = 0;
    number(size, limit);
    const ByteView bytes = take(size);
    value.assign(bytes.begin(), bytes.end());
  }

  template <typename List, typename Each>
  void list(List& values, std::size_t limit, Each each) {
    std::size_t size = 0;
    number(size, limit);
    values.resize(size);
    for (auto& value : values) each(value);
  }

  void text(ByteView& value) {
    std::size_t size = 0;
    number(size);
    value = take(size);
  }

  void rest(ByteView& value) { value = take(unread_.size()); }

  // These follow all other fields, so a TagReader reads them.
  static void tagged(std::uint8_t /*tag*/, const auto&... /*value*/) {}
  static void padding(ByteView /*zeros*/) {}

  [[nodiscard]] bool ok() const { return ok_; }
  [[nodiscard]] bool finished() const { return ok_ && unread_.empty(); }

 private:
  template <typename T>
  static constexpr T largest() {
    if constexpr (std::is_enum_v<T>) {
      return static_cast<T>(std::numeric_limits<std::underlying_type_t<T>>::max());
    } else {
      return std::numeric_limits<T>::max();
    }
  }

  ByteView take(std::size_t size) {
    if (size > unread_.size()) ok_ = false;
    if (!ok_) return {};
    const ByteView taken = unread_.first(size);
    unread_ = unread_.subspan(size);
    return taken;
  }

  ByteView unread_;
  bool ok_ = true;
};

}  // namespace holdfast::inline core::wire
