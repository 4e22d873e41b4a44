#pragma once

#include "transport/net/certificate.h"
#include "transport/net/gnutls_support.h"

namespace holdfast::inline transport::quic {

// With RSA, OpenSSL makes their signatures, three times as fast as GnuTLS does. With ECDSA it is slower.
TlsCredentials make_server_credentials(const Certificate& certificate);

}  // namespace holdfast::inline transport::quic
