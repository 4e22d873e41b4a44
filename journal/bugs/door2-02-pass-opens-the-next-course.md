# A platform's pass opened the next course

**Found by** an independent test of the fix of [access/11](access-11-revoking-ends-platform-passes.md), which caused it. It was never released.

**How it showed.** The keys and `platform_audience` were replaced for another course, and a student's old pass still got 200. 0.4.0 gave 403.

**Cause.** The key of such passes had come to depend on `fleet.secret` alone, and a pass carries no audience.

**Fix.** That key is derived from the issuer and the audience too.

**Test.** `TicketVerifierTest.APlatformsPassDoesNotOpenTheNextCourse`.

**Cost.** A change of either setting ends the platform's passes.
