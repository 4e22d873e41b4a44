#pragma once

#include "core/wire/message.h"

namespace holdfast::inline core::wire {

struct Versions {
  std::uint8_t oldest = 0;
  std::uint8_t newest = 0;
};

// Whether `bytes` is a Hello or an Attach that offers none of the versions that this program speaks. Its
// second byte is the newest on offer, whatever the layout of the rest.
template <typename Request>
bool offers_no_shared_version(ByteView bytes) {
  if (bytes.size() < 2 || bytes[0] != Request::kType) return false;
  if (bytes[1] <= Request::kVersions.newest) return bytes[1] < Request::kVersions.oldest;
  bool is_shared = false;
  dispatch<Request>(bytes, [&](const Request& request) {
    is_shared = request.version - request.older_versions <= Request::kVersions.newest;
  });
  return !is_shared;
}

}  // namespace holdfast::inline core::wire
