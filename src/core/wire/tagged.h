#pragma once

#include <bitset>
#include <optional>

#include "core/wire/serial.h"

// A message ends in tagged fields: a tag, a length and a value each. A reader skips the tags that it does not
// know, so a new field needs no new version. To add one, put `io.tagged(TAG, self.field);` anywhere in a
// `fields` function, but not in that of a list's item. A tag, from 1 to 255, has one meaning in a message for
// good.
//
// The value is a number, an enum, a bool, a duration, a frame's id, a text, a struct with `fields`, or a
// vector of one of these. A third argument limits an enum, or a length. A value that is all zero takes no
// bytes, and one that is absent, malformed or past its limit is read as zero.
namespace holdfast::inline core::wire {

inline constexpr std::size_t kMaxTaggedItems = 64;

template <typename Value>
void value_fields(auto& io, Value& value, auto... limit) {
  using Plain = std::remove_const_t<Value>;
  if constexpr (std::is_same_v<Plain, Duration>) {
    io.duration(value);
  } else if constexpr (std::is_same_v<Plain, bool>) {
    io.flags(value);
  } else if constexpr (std::is_scalar_v<Plain>) {
    io.number(value, limit...);
  } else if constexpr (std::is_same_v<Plain, std::string> || std::is_same_v<Plain, Bytes>) {
    io.text(value, limit...);
  } else if constexpr (std::ranges::range<Plain>) {
    io.list(value, std::min<std::size_t>({limit..., kMaxTaggedItems}),
            [&](auto& item) { value_fields(io, item); });
  } else {
    Plain::fields(io, value);
  }
}

// A second walk over a message's fields, which heeds only those at its end.
struct TagWalk {
  static void number(const auto&... /*value*/) {}
  static void fixed(const auto& /*value*/) {}
  static void duration(const auto& /*value*/) {}
  static void flags(const auto&... /*each*/) {}
  static void text(const auto&... /*value*/) {}
  static void list(const auto&... /*values*/) {}
  static void rest(ByteView /*value*/) {}
};

class TagWriter : public TagWalk {
 public:
  explicit TagWriter(Writer& writer) : writer_(writer) {}

  void tagged(std::uint8_t tag, const auto& value, auto... limit) {
    invariant(tag != 0 && !used_[tag], "each field of a message has its own tag");
    used_[tag] = true;
    Writer field;
    value_fields(field, value, limit...);
    if (std::ranges::all_of(field.view(), [](std::uint8_t byte) { return byte == 0; })) return;
    writer_.fixed(tag);
    writer_.text(field.view(), kMaxMessageBytes);
  }

  // It begins with tag 0, which ends the fields.
  void padding(ByteView zeros) { padding_ = zeros; }
  void finish() { writer_.rest(padding_); }

 private:
  Writer& writer_;
  std::bitset<256> used_;
  ByteView padding_;
};

class TagReader : public TagWalk {
 public:
  explicit TagReader(ByteView end) : end_(end) {}

  [[nodiscard]] bool is_well_formed() const { return find(0).has_value(); }

  template <typename Value>
  void tagged(std::uint8_t tag, Value& value, auto... limit) const {
    static constexpr std::array<std::uint8_t, kMaxMessageBytes> kZeros{};
    const auto read = [&](ByteView bytes) {
      Reader reader(bytes);
      value_fields(reader, value, limit...);
      return reader.ok();
    };
    if (!read(find(tag).value_or(kZeros))) read(kZeros);
  }

  void padding(ByteView& zeros) const { zeros = find(0).value_or(ByteView()); }

 private:
  // For tag 0 it gives whatever follows the last field.
  [[nodiscard]] std::optional<ByteView> find(std::uint8_t tag) const {
    ByteView unread = end_;
    while (!unread.empty() && unread[0] != 0) {
      const bool is_wanted = unread[0] == tag;
      ByteView value;
      Reader reader(unread.subspan(1));
      reader.text(value);
      reader.rest(unread);
      if (!reader.ok()) return std::nullopt;
      if (is_wanted) return value;
    }
    return tag == 0 ? std::optional(unread) : std::nullopt;
  }

  ByteView end_;
};

}  // namespace holdfast::inline core::wire
