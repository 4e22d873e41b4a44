# `revoke` did not wait for relays that only another control host heard

**Found by** `tools/campus_check`, seed 1: `access.revoked_at_relay` and `access.unseated`.

**How it showed.** The first of two control hosts reached its database and the operator, and no other host. `revoke` returned after 49 ms. A relay admitted the student 31 ms later, and another sent frames for 0.36 s more.
Nothing false was confirmed: the command exited 1, and called all nine hosts unheard. But they were up and reported to the second control host, and the manual says that it returns when every relay that is up has closed their connections.

**Cause.** The command asked only the first control host that answered, and waits for no host which that one takes for lost.

**Fix.** While a host is lost, it asks the next control host too, and waits for the hosts that this one hears.
A host counts only if it is in an answer's new list `confirmed`. Its absence from the other lists would not do: a control host of 0.6.0 lists no ingest hosts, and one may not know of a new host.

**Test.** `test_revoke_takes_the_word_of_the_host_that_hears_the_relays` in `operations.control_hosts`.

**Cost.** If a host is lost and another control host is silent, the command takes 5 s more to exit 1.

## The same run's `timetable.answers`

A `POST /lectures/ID/remove` to the second control host had no answer in the check's 2 s. It was sent 0.1 s after the first, which steered, had been cut off from everything.
The database was not held: two later changes at the second host took 27 and 25 ms, and the next read had the lecture removed.
A removal is confirmed only once a host keeps it, which takes a new bulletin, and [another host steers only after 3 s](../../docs/control.md#the-database). The API allows that answer 10 s, or half of a stated timeout, and the check states none.
So this wait is as documented. The rule is unchanged, and fails whenever a removal meets a change of the helm.
With the steering host paused, a removal got 200 after 2.9 s, and 202 after 1 s with a stated timeout of 2 s.
