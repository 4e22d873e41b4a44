# Three ways in which the next presenter is withheld

**Closed in 0.8.0,** which [guesses no more](../lecture-end.md#no-more-guesses).

**Found by** an independent test of [the fixes for herald/05 and 07](v06-ledger-01-source-of-the-last-lecture.md), which made all three. They are open.

**How it showed.** A hall's presenter had stayed on after `lecture end`. The next one was shown to nobody, and `status` said that the last had never hung up.

| find | trigger | cause | a fix to try |
|---|---|---|---|
| beadle/01, `dead-backup` | Of two outputs at two addresses, the last to go is killed or unplugged. | The backup counts as from the first address with port 0, so the encoder probes no port for a crash. | Keep its own address for the probe. But one output's crash must not pass for the goodbye of both. |
| beadle/03, `stale-last-presenter` | The encoders restart in turn, and the presenter hangs up while the first is down. | The first restores its note of the stayer. The second saw the goodbye, but after any restart it takes the other's word. | Store the goodbye. |
| beadle/04, `anyone-for-the-last-presenter` | The standby missed the end, and the next presenter calls from elsewhere within 5 s of the leader's loss. | A heartbeat says only that there is a stayer, so any caller is taken for them. | Send the stayer's address. |

**What was tried.** No fix. They were found at the end of the work on 0.7.0, with no time left to test one independently.

**Why the fixes stay.** Without them the last presenter is shown to the next class, which cannot be taken back. These only make a class wait, and `status` says why. On real processes `lecture start` put the next presenter on the air in each case (once each).

**Tests.** These are expected to fail: `ingest.AnSrtCall.OfABackupNamesAPortAtWhichItsCrashShows`, `plan.AStayer.StaysGoneThough…` and `plan.AStayer.KeepsNobodyElseOff…`. The first shows only the missing port. The other two demand that a second call is shown.
