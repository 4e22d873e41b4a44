#pragma once

#include "service/access/public_keys.h"

namespace holdfast::inline service {

// A learning platform's public keys. It blocks, and throws std::exception with the cause.
std::vector<PublicKey> fetch_key_set(const std::string& url);

}  // namespace holdfast::inline service
