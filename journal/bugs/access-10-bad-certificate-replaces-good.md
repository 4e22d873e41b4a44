# A certificate that no student accepts replaced the good one

**Found by** an independent test of access and the network, and an independent test of the operator's tools (operator/05).

**How it showed.** A renewal that lacked the relay's name, or began tomorrow, was in use within a second, and no new connection succeeded. With an RSA key, HTTPS also agreed to key transport with no forward secrecy.

**Cause.** Only the key and the end date were checked. OpenSSL's default ciphers were left on.

**Fix.** A new certificate must pass each test that the one in use passes: its start, the hosts of `advertise` and `fleet.url`, its purpose, a key that browsers take, its intermediate, and the host's own CAs.
Comparing the two keeps private CAs and self-signed files working. One that is held back is tried again when it begins, and when the old one ends. TLS 1.2 takes only ECDHE with AES-GCM or ChaCha20.

**Test.** `Renewal.*`, `Servers.KeepTheOldCertificateIfTheNewOneLacksTheirName`, `TakeACertificateThatWasTooEarlyOnceItIsValid`, and `HttpServerTest.AgreesToNoKeyExchangeWithoutForwardSecrecy`.

**Cost.** Dropping a name on purpose, or moving to a CA that the host does not know, takes a restart. At a start there is nothing to compare with, and `doctor` is the check.
