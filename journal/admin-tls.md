# TLS on the admin ports

**Problem.** An admin port beyond loopback sent the token [in the clear](bugs/k26-tickets-in-the-clear.md) at every scrape. An encoder has no certificate, and a relay's is for its public name.

| option | verdict |
|---|---|
| Certificate files for each admin port | Forty more files to issue and renew, and no safe default. |
| A certificate made at each start | Prometheus could not check it. |
| A CA derived from a secret | An operator who trusted it in a browser would let any holder of the secret pass for any site. |
| One self-signed leaf derived from the admin token | Chosen. There is nothing to copy to servers, and a command that has the token can check it. |

Whoever has the token can pass for an admin port. That gains false status, but no drain: those need `fleet.secret` and a fresh challenge.

Prometheus takes a leaf as a root only if the bytes are equal, so the signature follows RFC 6979 and a test holds the text.

One port speaks both, by its first byte. A separate rule for the listener would have broken SSH tunnels and load balancers' health checks, which carry no token over a network.

**Renewals after a lone leaf.** The files cannot tell the CA's next intermediate from another CA, so any rule [gets one wrong](bugs/ops8-02-full-chain-refused-after-a-lone-leaf.md). Taking a bad chain shuts every student out.
Holding back a good one costs a restart, is logged, fails `doctor`, and ends by itself when the old one does. So it is now held back.
