# Requests that follow the standards were refused

**Found by** an independent test of access and the network.

**How it showed.** `bearer` in lower case got 401, `Expect: 100-continue` no answer, a target in absolute form 404, and a token with `"sub": null` was called damaged.

**Cause.** Each was parsed only as our own clients write it.

**Fix.** The scheme is compared without case, in one place. The server sends `100 Continue`, and takes the absolute form. A null claim is an absent one.
Two looser readings are closed too: an `aud` that is an object, and a JWK whose `key_ops` lack `verify`.

**Test.** `HttpRequest.ACredentialsSchemeMayHaveAnyCase`, `HttpServerTest.AnswersAClientThatWaitsForLeaveToSendItsBody`, `TakesATargetInAbsoluteForm`, and `TicketVerifierTest.TakesANullClaimForAnAbsentOne`.

Left as they are: a platform's secret is tried whatever `kid` says, and `=` after a link is taken as padding. Both still need a right signature.
