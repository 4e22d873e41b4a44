# An ingest host with a presenter was said to be free

**Found by** independent tests of control (05), the connectors (04) and the operator's tools (08).

**How it showed.** `host retire` said "It can be stopped now" in mid-lecture. With over 12 hosts, `status` left out the row that names the presenters.

**Cause.** Only plans and encoders were counted, and no plan names an ingest host. Good rows past the twelfth were folded away.

**Fix.** An ingest host's calls count as its lectures. Its row names them in every state, and a row with a text is always printed.

**Test.** `test_an_ingest_hosts_call_counts_and_its_loss_is_named_until_the_booked_end` in `operations.hosts_health`.

**Cost.** None.
