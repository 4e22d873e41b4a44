# A campus behind a proxy started with no secret

**Found by** an independent test of access.

**How it showed.** Anyone could make its caption tokens and presenter keys.

**Cause.** Only a public `listen` called for `fleet.secret`.

**Fix.** On a campus a public `advertise`, `recorder.listen` or `fleet.url` does too.

**Test.** `operations.shutting_out`.
