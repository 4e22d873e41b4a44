# The campus's check excused too much

**Found by** a review of the tests.

| what it hid | now |
|---|---|
| Any two faults, however brief or far off, excused any refusal and a gap of 8.5 s. | The second checker gets the faults, and judges each simulated viewer by those on its own route. A joiner's refusal, and a gap in the page, whose route is not known, need two severe faults. |
| A server that crashed at its start was launched until it ran. | Only a control host that exits for want of PostgreSQL is, as that of 0.6.0 does. Any other fails `operator.no_crash`. |
| Neither check 8 nor a healthy viewer's membership was judged. | Both are, with checks 5 and 6. |

**One run,** of seed 31 on 0.6.0's programs, had three cores of an overloaded machine and 61 stalls. No rule of safety broke. The new rules failed where the old ones were silent: viewers were no members, and eight had under 20 frames a second.
Its timing is void, so whether a healthy campus passes the new rules has not been seen. CI still only lints the check.

**Two more runs,** of seeds 1 and 2 on 0.7.0's programs, with 96 and 24 viewers and 50 faults, were as starved: each had about 140 stalls. Their rules of timing, membership, seats and `status` failed, so neither finished its upgrade. Those of references, checksums, keys' spacing, captions, recording, ends and kept bookings held.
`access.unseated` failed once. A cut-off control host answered `revoke`, which exited 1, and the student watched for 0.36 s more, where the rule allows 0.25. The rule takes that exit for a confirmation, and was left as it is.
