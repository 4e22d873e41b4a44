# A relay that died in its drain left members that counted again with no key

**Found by** the fault search, in 2 of its first 400 seeds with drains (31000008 and 31000288).

**How it showed.** A draining relay vouched for a member and was killed. The next relay began to count that viewer 70 to 250 ms later, on the handover alone. Check 4 demands a key.

**Cause.** A handover said how things stood when it was given, and the old relay goes on counting the viewer until the new one does.

**Fix.** A member's handover now only begins a probation. The viewer passes on the old relay's newer handovers, and the probation ends with one that is dated after the promotion, or that says that the old relay has let the viewer go.
Until then the new relay reports no frames, so no declaration counts the viewer. If no handover comes for 1.8 s, the viewer needs a key.

Having the old relay let go first would be simpler, but check 4 also forbids that gap in a healthy viewer's membership.

**Tests.** `relay_dies_in_its_drain` and `cut_off_relay_dies_in_its_drain` among the search's saved findings, which failed `membership.no_key`.

**Cost.** The common frame stands for a few round trips in each drain, and for up to 1.8 s if the draining relay dies. A client that does not pass on newer handovers is sent a key in a drain.

**Since then,** 4,200 seeds of `search --wide` have had no failure of checks 1, 2, 3, 9 or 10, or of who may be counted. The search also drains several relays at once, and relays whose viewers have nowhere to go, which fails checks of timing.
One finding of a single drain is not traced: in seed 31000519 without its other faults, a viewer on a satellite link is told that it is refused while the other relay has room.
