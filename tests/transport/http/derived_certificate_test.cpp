#include "transport/http/derived_certificate.h"

#include <gtest/gtest.h>

#include "transport/http/identity.h"

namespace holdfast {
namespace {

// Operators keep a copy for Prometheus, which takes no other.
TEST(DerivedCertificate, IsTheSameInEveryRelease) {
  const DerivedCertificate derived = derive_certificate("a secret", "holdfast-admin");
  EXPECT_EQ(derived.certificate.chain_pem, R"(-----BEGIN CERTIFICATE-----
MIIBbTCCAROgAwIBAgIQAcQql6ZWNfdFc4Ma/9JvFjAKBggqhkjOPQQDAjAZMRcw
FQYDVQQDEw5ob2xkZmFzdC1hZG1pbjAgFw0yMDAxMDEwMDAwMDBaGA85OTk5MTIz
MTIzNTk1OVowGTEXMBUGA1UEAxMOaG9sZGZhc3QtYWRtaW4wWTATBgcqhkjOPQIB
BggqhkjOPQMBBwNCAAQFpJytm0708RpNffZx9FPJ3nZHXmOZJzEgbwwRIKWcNupY
5G36cIQYvCFIaSKp6k4GejW8CX26zLA5OkdjsEjcozswOTAMBgNVHRMBAf8EAjAA
MA4GA1UdDwEB/wQEAwIHgDAZBgNVHREEEjAQgg5ob2xkZmFzdC1hZG1pbjAKBggq
hkjOPQQDAgNIADBFAiEAj161evWliKKneoaEvsZXI5qMoIKaF61bVidpO+z16awC
IBR7qpwQNFteU1U5BDNSWlJ4v6DGCwIA+Z+uSvi93tsD
-----END CERTIFICATE-----
)");
  EXPECT_NO_THROW(make_https_identity(derived.certificate));
  EXPECT_NE(derive_certificate("another secret", "holdfast-admin").key_pin, derived.key_pin);
}

}  // namespace
}  // namespace holdfast
