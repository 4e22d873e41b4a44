#pragma once

#include "core/wire/tagged.h"

// A message is its kType, its plain fields and then its tagged ones.
namespace holdfast::inline core::wire {

template <typename Message>
Writer write(const Message& message) {
  Writer writer;
  writer.fixed(Message::kType);
  Message::fields(writer, message);
  TagWriter tags(writer);
  Message::fields(tags, message);
  tags.finish();
  return writer;
}

// Whether it has the type of one of them. A receiver ignores a type that it does not know.
template <typename... Messages>
bool is_one_of(ByteView bytes) {
  return !bytes.empty() && ((bytes[0] == Messages::kType) || ...);
}

// Calls `handle` with the message, if it is one of `Messages` and is well formed to its last byte.
template <typename... Messages, typename Handler>
bool dispatch(ByteView bytes, Handler handle) {
  if (bytes.empty() || bytes.size() > kMaxMessageBytes) return false;
  const auto read_as = [&]<typename Message>(Message message) {
    Reader reader(bytes.subspan(1));
    Message::fields(reader, message);
    ByteView end;
    reader.rest(end);
    const TagReader tags(end);
    if (!reader.ok() || !tags.is_well_formed()) return false;
    Message::fields(tags, message);
    handle(message);
    return true;
  };
  return ((bytes[0] == Messages::kType && read_as(Messages{})) || ...);
}

}  // namespace holdfast::inline core::wire
