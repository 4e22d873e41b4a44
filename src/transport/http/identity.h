#pragma once

#include <memory>

#include "transport/net/certificate.h"

struct ssl_ctx_st;

namespace holdfast::inline transport {

// A certificate and its key, ready for HTTPS.
using HttpsIdentity = std::shared_ptr<ssl_ctx_st>;

// Any thread may call it. Throws std::runtime_error, since OpenSSL refuses some texts that GnuTLS takes.
HttpsIdentity make_https_identity(const Certificate& certificate);

// Lets the sessions of `former` resume under `next`, if both have the same certificate. Either may be null.
void carry_sessions_over(const HttpsIdentity& former, const HttpsIdentity& next);

}  // namespace holdfast::inline transport
