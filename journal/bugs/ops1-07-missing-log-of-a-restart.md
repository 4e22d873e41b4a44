# `check` blamed the fleet when one log of a restarted relay was missing

**Found by** an independent test of the operator's tools.

**How it showed.** It exited 1, with hundreds of false violations.

**Cause.** It needed only one log for each relay.

**Fix.** Both ends of a session record it before they act. So a session in which a parent heard reports must be in some relay's log, and one in which a relay attached must be granted in some parent's. This needs no notes.

**Test.** `StoredRun.IsRefusedWithoutAnyOneOfItsLogs`.
