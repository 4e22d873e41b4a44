# The encoder that can make no key keeps the lead

**Found by** the fault search (`search --full --first 53000380 --seeds 1`, `join.evicted`). 83e4f6d fails it too.

**How it shows.** Twelve watchers freeze for over 12 s and are told `no_key`, although one encoder reaches every relay.

**Cause.** The leader restarts just as a cut-off encoder returns, and a split then leaves one of the two with one relay of four. Both begin to lead within 0.3 s, from the same old picture.
Viewers take the first one's frames. The relays then follow the second, through its one relay, and the first steps down. The viewers need a key for the second's run, for which it can get no majority.
Why the second ranks higher at that moment was not traced.

**Open** (`minority-keeps-the-lead`). No cure was tried. Relays would have to take a blocked fence as a need for another leader, which changes who leads in every split.

**Test.** `Leadership.IsNotYieldedToAnEncoderThatReachesOnlyOneRelay`. It shows only if the split begins within some 20 ms, so it is marked as showing sometimes.
