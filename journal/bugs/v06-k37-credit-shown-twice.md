# A client that lies can pay with one credit at several relays (open)

**Found by** reading the [key ledger](../key-ledger.md).

**Why no relay can prevent it.** An honest viewer whose relay dies shows the next one its last credit. Whether the dead relay had counted it on that credit is known only to that relay and the viewer.
A list of spent credits for the whole fleet would cost a message for each viewer, which check 10 forbids. An expiry would only make the liar quicker.

**What it gains.** A place among the members, which it would also get by asking for a key. It is shown nothing more, and is dropped like any member if it trails.
Likewise one that leaves and joins under a new id, for a new reserve of 12 MB, sends just what a crowd of joiners does.

**Test.** `Members.ACreditThatOneRelayHasTakenPaysAtNoOther`, marked `credit-shown-twice`.
