# Plain text in the JSON logs

**Found by** an independent test of a campus's record (`tests/finds/almanac/06`).

**How it showed.** A recorder with a full disk, and control after PostgreSQL had ended its session, each logged a line that was not JSON.

**Cause.** The program that makes a copy shares the recorder's standard error, and reported as a command does. libpq prints a server's notices there by itself.

**Fix.** `replay --follow` logs its failure and FFmpeg's errors as the event `copy`. libpq's notices are dropped, since a lost session also fails the next command, which is logged.

**Tests.** `CopyTest` in `operations.commands`, and `test_a_host_that_stops_within_a_transaction…` in `operations.failing_database`. The latter failed in two runs of three without the fix, since the notice comes only if libpq reads it between commands.
