#pragma once

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "core/base/bytes.h"

// As much of Adobe's AMF 0 as a publisher's commands need.
namespace holdfast::inline transport {

// Only its texts.
using AmfObject = std::map<std::string, std::string>;
// A value of any other type is read as null.
using AmfValue = std::variant<std::monostate, double, std::string, AmfObject>;

// Throws CallError.
std::vector<AmfValue> read_amf(ByteView bytes);
Bytes write_amf(const std::vector<AmfValue>& values);

}  // namespace holdfast::inline transport
