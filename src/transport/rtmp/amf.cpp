#include "transport/rtmp/amf.h"

#include <bit>

#include "transport/rtmp/big_endian.h"

namespace holdfast::inline transport {
namespace {

enum AmfMarker : std::uint8_t {
  kNumber = 0,
  kBoolean = 1,
  kText = 2,
  kObject = 3,
  kNull = 5,
  kUndefined = 6,
  kCountedObject = 8,
  kObjectEnd = 9,
  kArray = 10,
};
constexpr int kDeepest = 8;

AmfValue read_value(BigEndianReader& in, int depth);

AmfObject read_object(BigEndianReader& in, int depth) {
  AmfObject object;
  for (std::string name; !(name = in.text(in.number(2))).empty();) {
    const AmfValue value = read_value(in, depth + 1);
    if (const auto* text = std::get_if<std::string>(&value)) object[name] = *text;
  }
  in.bytes(1);
  return object;
}

AmfValue read_value(BigEndianReader& in, int depth) {
  if (depth > kDeepest) throw CallError("one of its commands is nested too deeply");
  switch (in.number(1)) {
    case kNumber: {
      const std::uint64_t high = in.number(4);
      return std::bit_cast<double>((high << 32) | in.number(4));
    }
    case kText:
      return in.text(in.number(2));
    case kCountedObject:
      in.bytes(4);
      [[fallthrough]];
    case kObject:
      return read_object(in, depth);
    case kArray:
      for (std::uint32_t left = in.number(4); left > 0; --left) read_value(in, depth + 1);
      return {};
    case kBoolean:
      in.bytes(1);
      [[fallthrough]];
    case kNull:
    case kUndefined:
      return {};
    default:
      throw CallError("one of its commands has a value of an unknown type");
  }
}

void write_text(Bytes& out, const std::string& text) {
  append_big_endian(out, text.size(), 2);
  out.insert(out.end(), text.begin(), text.end());
}

void write_value(Bytes& out, const AmfValue& value) {
  if (const auto* number = std::get_if<double>(&value)) {
    out.push_back(kNumber);
    append_big_endian(out, std::bit_cast<std::uint64_t>(*number), 8);
  } else if (const auto* text = std::get_if<std::string>(&value)) {
    out.push_back(kText);
    write_text(out, *text);
  } else if (const auto* object = std::get_if<AmfObject>(&value)) {
    out.push_back(kObject);
    for (const auto& [name, field] : *object) {
      write_text(out, name);
      write_value(out, field);
    }
    append_big_endian(out, kObjectEnd, 3);
  } else {
    out.push_back(kNull);
  }
}

}  // namespace

std::vector<AmfValue> read_amf(ByteView bytes) {
  std::vector<AmfValue> values;
  for (BigEndianReader in(bytes); !in.rest().empty();) values.push_back(read_value(in, 0));
  return values;
}

Bytes write_amf(const std::vector<AmfValue>& values) {
  Bytes out;
  for (const AmfValue& value : values) write_value(out, value);
  return out;
}

}  // namespace holdfast::inline transport
