# A caption that had waited 60 s could never be delivered

**Found by** an independent test of the inputs and captions.

**How it showed.** A post was repeated while no encoder ran. Once one did, the post got 202 for ever, and all others at that relay got 503.

**Cause.** The desk forgot the post after 60 s and took it as new, but the relay's log of posts still knew its expired copy and dropped it.

**Fix.** The log of posts takes all that the desk gives it. An encoder had the same fault toward a relay that had restarted, so servers now drop a copy only of a line that they still pass on. Viewers remember every id that they have shown.

**Test.** `Captions.APostThatIsRepeatedAfterItHasExpiredGetsThrough` and `ARepeatAtARestartedRelayComesBackHoweverOldAndIsShownOnce`. Without the fix neither line comes back.
