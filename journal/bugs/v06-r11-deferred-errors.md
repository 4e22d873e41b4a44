# An error in a deferred answer ended the process

**Found by** a review of the design. No request is known that causes one.

**Cause.** A handler's exception became status 500, but not that of an answer which had waited, as for a slow database.

**Fix.** Both go through one guard.

**Test.** `HttpServerTest.AnAnswerThatFailsAfterItsWaitEndsNoServer`.
