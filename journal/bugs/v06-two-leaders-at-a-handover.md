# Retiring a leader's host could stop the picture for 1.2 s

**Found by** `operations.pool`, once, on a machine whose longest gap before was 51 ms.

**Wrong guesses.** We suspected our own `Timeline::on_paused`, but 40 runs with stalls of the encoders of 100 to 350 ms had no gap over 104 ms. Overload told nothing: with 14 runs at once on four cores, the worst gaps were 274 to 720 ms, and 198 to 958 ms with 0.6.0. Fifty calm runs had none.

**How it showed.** With a random wait before `host retire`, and stalls of 100 to 150 ms, two runs of 13 had 1,268 and 1,032 ms. The records of the first show the cause.

**Cause.** The successor takes the leader's slot, and the fleet elects a leader. The tie between it and the standby is broken only if they hear each other, which they do not yet. So both led, and the loser went on with a line of its own for the second that an election lasts. If the winner stalled for 110 ms in that second, the relays turned to that line, and the class waited for a key. The rule is the same in 0.6.0.

**Fix.** For 600 ms after a living leader's slot has changed hands, the successor goes first and the standby waits 150 ms. Forty runs with the same stalls then had no gap over 179 ms.

**Test.** `relay.MovedOneOfAPair.ThatLeadsIsFollowedByOnlyOne`.

**Cost.** If the successor fails just then, the takeover is 150 ms later.
