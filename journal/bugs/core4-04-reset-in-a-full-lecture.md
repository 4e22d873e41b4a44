# core4/04: one reset of a WebSocket in a full lecture got a watcher "Full"

**Found by** an independent test of the core, with three full relays.

**How it showed.** The viewer froze for 2 to 3.7 s, although its seat was reserved and its relay was dialed again within 100 ms.

**Cause.** With no feeder, it took its spare's refusal as its answer at once, and then asked nobody until its wait was over. Only a viewer with a stalled seat waited to be frozen for 2 s.

**Fix.** No viewer takes a refusal as its answer within 2 s of its last picture.

**Cost.** A watcher for whom there is truly no seat sees "Reconnecting" for 2 s before "Full".

**Test.** `Carriers.ThatAreResetInAFullFleetBringNoRefusal`. On real processes, three resets now refuse nobody, with gaps of 0.07 s at most.
