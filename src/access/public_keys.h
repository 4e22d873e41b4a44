#pragma once

#include <string>
#include <vector>

namespace holdfast {

// Reads one PEM public key, or the RSA and P-256 keys of a JWKS document if `file` ends in .json or .jwks.
// Gives each as PEM. Throws std::runtime_error that names the file and the cause.
std::vector<std::string> read_public_keys(const std::string& file);

}  // namespace holdfast
