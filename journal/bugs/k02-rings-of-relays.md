# K2: relays formed rings

**Found by** the fault search, in seed 10059922 on the cores of efd09fd.

**How it showed.** After three kills of the encoder and a one-way cut, a declaration cited reports more than 16 deep, which the checker could not trace. On 0.4.0 the seed passes check 3, but still forms rings.
Of its 571 changes of parent, 88 ended in or under a ring, and the tree was 9 deep.

**Cause.** We rebuilt the tree from the `attached` records. The first ring is relay 55, which counts 60, attaching to 60. The root takes every session that it has granted for a child that can adopt others, also one whose grant was lost in the cut,
or that its relay has just left. So a referral can name any relay, wherever it now is. A relay took whatever parent answered, and only afterwards asked its own children to move, which closed the next ring.

**Fix.** No referral can be known to be fresh, so the relay that moves now decides. Its rank is its depth, but never grows while it counts others. While it does, it accepts only a parent of lower rank, or one that an encoder counts and that asks for no other parent.
Ranks never rise along a path to the root, so a ring would have only edges of the second kind. Each of those is granted before its parent begins to ask, which cannot hold all the way round. A relay that declines asks its children to move, and asks again.

The same scenario now has no ring in 475 changes of parent, and is 4 deep.

**Test.** `Uplink.ThatIsReferredToItsOwnChildClosesNoRing`, in which the hub attached to its child.

**Cost.** In a tree three deep, a relay with children that is referred to one of its own depth must wait for them to leave.
