#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace holdfast::inline service {

// The name in the certificate of every admin port, which follows from the admin token.
inline constexpr const char* kAdminCertificateName = "holdfast-admin";

// 256 random bits, in hexadecimal.
std::string make_secret();

// What a relay demands before it drains. The admin token only reads, since every scraper holds
// it. `life` is drawn at each start, so a proof that was overheard is good for nothing later.
std::string drain_proof(std::string_view fleet_secret, std::string_view life);
// What an encoder demands before it takes the other for dead. Each `challenge` is good once.
std::string death_proof(std::string_view fleet_secret, std::string_view challenge);
// What an encoder demands before it starts or ends a lecture. No id is reused, so neither is a proof.
std::string lecture_proof(std::string_view fleet_secret, std::string_view verb, std::string_view lecture);

// Signs the passes of a platform's students.
std::string platform_pass_key(std::string_view secret);

// 64 bits that tell texts apart, though someone chooses them.
std::uint64_t fingerprint(std::string_view key, const std::string& text);

// Takes the same time wherever the two differ.
bool same_secret(std::string_view one, std::string_view other);

}  // namespace holdfast::inline service
