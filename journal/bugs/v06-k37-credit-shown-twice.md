# A client that lies can pay with one credit at several relays (open)

**Found by** reading the [key ledger](../key-ledger.md).

**A wrong argument.** This file first said that an honest viewer shows a credit twice too. It does not: the ledger gives a credit up when it accepts an invitation.

**Why no relay can prevent it.** Take two runs in which relay A gives a viewer a credit, dies, and the viewer shows that to relay B. In the first, A had not yet invited it, and B must count it with no further key. In the second, A had counted it, and the viewer lies. B can tell them apart in only two ways.

- A tells others of each credit that it takes, before it counts the viewer. What it sends upward would then grow with the audience, which the design and check 10 rule out. No relay on the far side of a split would hear it either.
- A credit names the one relay that takes it. Then the honest viewer of the first run needs a second key, which is promised against.

An expiry would only make the liar quicker.

**What it gains.** A place among the members, which it would also get by asking for a key and not checking it. It is shown nothing more, and is dropped like any member if it trails.
Likewise one that leaves and joins under a new id, for a new reserve of 12 MB, sends just what a crowd of joiners does.

**Test.** `Members.ACreditThatOneRelayHasTakenPaysAtNoOther`, marked `credit-shown-twice`.
