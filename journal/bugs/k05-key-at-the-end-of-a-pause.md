# K5: a key counts as too close to the end of the other encoder's pause

**Found by** the fault search, in seeds 8607482 and 14004724.

**How it shows.** The leader is paused while its key is on the way to the first relay. Check 9 then counts that key at the pause's end too. The standby makes a key for a joiner, and the pause happens to end within 2 s of it.
The keys themselves are over 2 s apart, both as made and as relays and viewers get them.

**Why no fix is possible.** Take two runs in which the leader stops at the same instant, with its key on the way. In one it is killed. In the other it is paused, and wakes 1 s after the standby's next key.
Until it wakes, the two look the same to every other node. Check 7 demands that key in the first run, so the standby makes it in the second too, where it breaks check 9. The leader cannot close the window either, since a key has to travel.

**What was tried.** Having the woken leader tell the other of its key mends only the keys *after* the pause, and is in place. Refusing joiners until the leader is back would refuse them for good after a kill.

**Test.** `Leadership.KeepsKeysApartFromTheEndOfAPauseThatBeganWithAKeyOnItsWay`, marked `key-at-the-end-of-a-pause`.

A second reader [tried to refute this](../conflicts.md), and could not.
