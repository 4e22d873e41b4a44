# encoders/05: hiccups of the leader froze the class for up to 9 s

**Found by** an independent test of the encoders.

**How it showed.** With a standby that had no source, four pauses of 200 ms cost 7 s, where a lone encoder lost 0.1 s.

**Cause.** The standby led after 110 ms whatever it had to show. The leader could get its relays back only in a new term, and rationed those as it does a lying viewer's demands.

**Fix.** One rule, in `encoder/leadership/inputs.cpp`: an encoder does not start to lead while the other has, or may have, a better input, nor for 3 s after.

| what it knows of the other encoder | that one's input |
|---|---|
| It hears its hellos. | what those say |
| It does not, and misses some of the relays that the fleet had then. | may be live |
| It does not, and hears every relay, or the operator has declared it dead. | that of the leader which feeds those relays, if any |

A standby with a live source is never held back by it. And a relay whose own run is later gets a new term with no back-off.

**Test.** The `WorseStandby` cases in `tests/lab/sim/sources_test.cpp`. On the unfixed encoder, `search --wide --encoders 2 --no-masked --no-tree` finds this bug in seed 6, which now holds. Of its first 200 seeds 69 failed, 39 of them by showing a stale picture.
With the first version of the fix 18 did, and six of those fail in 0.4.0 with no source event.

**What went wrong first.**

- A relay with no leader ends its session every 1.85 s, and is back 50 ms later. Each such moment restarted the 3 s, so a still image never appeared. The count of relays now has a memory of 0.5 s.
- A leader that woke from a pause of over 1 s said that it could make no keys, and joiners were refused. A live standby had hidden that. Its own pause no longer counts as silence of the voters.

**Cost.** A still image appears 3 s after the presenter is missed, or 4.2 s after the leader dies. If relays are lost with the leader, it does not appear until `declare-dead`, since that looks just like a split.

**Open: `first-key-waits-for-votes`.** An encoder that has just started may have voted for the other's key, so with a standby its first key waits 2.36 s, against 2.03 s alone. A live standby hides that by taking over.
With any other, a joiner can be up to 0.33 s late for check 7. Only a shorter wait of the fence would cure it on every link.
The encoder now asks for its votes at the moment when they are free, and not every 60 ms. That took the test's joiners from 77 ms late to 47. The rest is the way of a key of 720 kB: 130 ms to the relay, and 260 to the screen.
