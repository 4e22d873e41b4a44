#include "core/relay/admission/signature.h"

#include <gnutls/crypto.h>

#include <array>
#include <cstring>

#include "core/base/invariant.h"

namespace holdfast::inline core {

std::uint64_t sign(std::string_view secret, std::string_view text) {
  std::array<std::uint8_t, 32> digest{};
  invariant(gnutls_hmac_fast(GNUTLS_MAC_SHA256, secret.data(), secret.size(), text.data(), text.size(),
                             digest.data()) == 0,
            "GnuTLS signs a text");
  std::uint64_t proof = 0;
  std::memcpy(&proof, digest.data(), sizeof(proof));
  return proof;
}

}  // namespace holdfast::inline core
