# The manual's move to PostgreSQL dropped attendance

**Found by** an independent test of control and the operator's tools.

**How it showed.** A student who watched while control was stopped had no row afterwards.

**Cause.** The start that made the tables also took the relays' reports, and the copy then replaced them.

**Fix.** That start is a line of the steps, and listens where no host calls.

**Test.** The move in `operations.control_hosts` runs the manual's whole block.

**Cost.** Control is down for 10 s more. The script of the find began by starting control as the old steps said, and now follows the new ones.
