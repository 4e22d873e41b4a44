# A few far students closed a healthy relay

**Found by** an independent test of the operator's tools. [The fix of K35](k35-unseen-slow-link.md) caused it, and it was never released.

**How it showed.** A relay's only viewers were four to six students 400 ms away, on clean links. It logged `slow link`, kept none of its 86 seats, and refused the campus.

**Cause.** A viewer that lacks frames with no queue counted as a sign of a policer. At that distance the gate itself holds frames back.

**Fix.** A viewer over 200 ms away is no such sign. It can still clear the relay by having every frame.

**Cost.** A relay does not find a policer on its own link while most of its viewers are that far.

**Test.** `FarViewers.CostTheirRelayNoSeats`.
