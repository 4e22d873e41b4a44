# A viewer that a dying relay had counted for 6 ms counts again with no key

**Found by** the fault search, in seed 71004071 of `--wide`. It is the only `membership.no_key` in 15,000 seeds, and a11951b fails it too.

**How it shows.** Relay 0 drains, and hands a viewer over. Relay 2 counts it at 14.463 s, and is killed at 14.469 s. Relay 1 seats it at 14.748 s, and counts it from 17.904 s with no key. Every picture is right.

**Cause.** We read the records, and did not trace the code. Relay 0 goes on offering the handover until 16.5 s. The viewer probably never hears that relay 2 had counted it, and so still shows that handover to relay 1.

**Since fixed** by [the key ledger](../key-ledger.md). What follows is as it stood in 0.5.0.

**Not fixed.** It was found after the cores were final, so no cure was tried. A handover could be good for one relay only, at the cost of a key that check 5 may forbid whenever the first relay had not yet counted the viewer.

**Test.** `played.counted-for-a-moment`, which is expected to fail.
