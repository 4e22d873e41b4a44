#pragma once

#include <optional>
#include <string>
#include <vector>

#include "transport/net/certificate.h"

namespace holdfast::inline transport {

// Why browsers would refuse it, whoever signed it. Nothing if they would not.
std::optional<std::string> find_leaf_fault(const Certificate& certificate);

// Why browsers that accept `current` would refuse `next` now, at one of `hosts`. Nothing if they would not.
// `ca_file` holds the CAs that they are taken to trust; if it is empty, the system's. It reads files.
std::optional<std::string> find_setback(const Certificate& current, const Certificate& next,
                                        const std::vector<std::string>& hosts,
                                        const std::string& ca_file = "");

}  // namespace holdfast::inline transport
