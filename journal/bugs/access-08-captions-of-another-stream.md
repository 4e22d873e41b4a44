# A relay of another stream captioned this lecture, and took a healthy relay's row

**Found by** an independent test of access and the network.

**How it showed.** Two courses shared a fleet secret and an encoder's address. The other course's relay was rejected, yet its lines reached this class, and `status` showed this class's relay 1 as `restarted` or `rejected`.

**Cause.** Only a request to attach named the stream. Captions and heartbeats travel outside sessions.

**Fix.** Both now depend on a hash of the stream's name. For captions it is part of the answer to [the challenge](k07-captions-lost-or-out-of-order.md). A heartbeat of another stream is shown as `rejected`, and is dropped if a relay of this stream has had that number at another address.

**Test.** `Captions.NoLinePassesBetweenServersOfTwoStreams` and `DiagnosisTest.ARelayOfAnotherStreamIsRejectedButTakesNoOtherRelaysRow`.

**Rejected.** Binding the name into the seal would make a misspelt stream look like a wrong secret. A field of its own took the largest heartbeat past its 240 bytes, so the hash is half of the random `life`.
