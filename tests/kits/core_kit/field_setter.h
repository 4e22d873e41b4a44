#pragma once

#include <functional>
#include <utility>

#include "core/wire/peer_hello.h"
#include "core/wire/server_messages.h"
#include "core/wire/slot_news.h"
#include "core/wire/viewer_messages.h"

namespace holdfast {

// Calls `Use<Messages...>` with every message of the protocol.
template <template <typename...> typename Use>
using EveryMessage =
    Use<wire::Hello, wire::Refusal, wire::Piece, wire::Sound, wire::Notice, wire::Feedback, wire::Goodbye,
        wire::WaitAck, wire::Attach, wire::Rejection, wire::Grant, wire::Referral, wire::Dismissal,
        wire::Beacon, wire::Report, wire::Receipt, wire::MapPage, wire::VoteRequest, wire::KeyConsent,
        wire::SlotNews, wire::PeerHello, wire::VoterNews>;

// Walks a message as a Writer does, and sets each field to what `change` makes of it, within its limit.
class FieldSetter {
 public:
  static constexpr std::uint64_t kLargestNumber = (std::uint64_t{1} << 63) - 1;

  explicit FieldSetter(std::function<std::uint64_t(std::uint64_t)> change) : change_(std::move(change)) {}

  template <typename T>
  void number(T& value) {
    value = static_cast<T>(change_(static_cast<std::uint64_t>(value)) & kLargestNumber);
  }

  template <typename T>
  void number(T& value, T limit) {
    value =
        static_cast<T>(change_(static_cast<std::uint64_t>(value)) % (static_cast<std::uint64_t>(limit) + 1));
  }

  template <typename T>
  void fixed(T& value) {
    value = static_cast<T>(change_(static_cast<std::uint64_t>(value)));
  }

  template <typename T, std::size_t Size>
  void fixed(std::array<T, Size>& values) {
    for (T& value : values) fixed(value);
  }

  void duration(Duration& value) {
    auto count = static_cast<std::uint64_t>(value.count());
    count = std::min(change_(count), wire::kMaxMicroseconds);
    value = Duration{static_cast<std::int64_t>(count)};
  }

  template <typename... Flags>
  void flags(Flags&... each) {
    (number(each, true), ...);
  }

  template <typename Text>
  void text(Text& value, std::size_t limit) {
    value.resize(change_(value.size()) % (limit + 1), '1');
  }

  template <typename List, typename Each>
  void list(List& values, std::size_t limit, Each each) {
    // A page of the map is filled by its bytes, so its lists are never all at their limits.
    if constexpr (std::is_same_v<typename List::value_type, wire::MapRow>) limit = 6;
    if constexpr (std::is_same_v<typename List::value_type, wire::MapCard>) limit = 2;
    values.resize(change_(values.size()) % (limit + 1));
    for (auto& value : values) each(value);
  }

  void tagged(std::uint8_t /*tag*/, auto& value, auto... limit) {
    wire::value_fields(*this, value, limit...);
  }

  void rest(ByteView& /*value*/) {}
  void padding(ByteView& /*zeros*/) {}

 private:
  std::function<std::uint64_t(std::uint64_t)> change_;
};

template <typename Message>
Bytes bytes_of(const Message& message) {
  const wire::Writer writer = wire::write(message);
  return {writer.view().begin(), writer.view().end()};
}

// Has `edit` change the message in `bytes`, if it is one of `Messages`.
template <typename... Messages, typename Edit>
bool rewrite(Bytes& bytes, Edit edit) {
  const Bytes original = bytes;
  return wire::dispatch<Messages...>(original, [&](auto& message) {
    edit(message);
    bytes = bytes_of(message);
  });
}

}  // namespace holdfast
