# K3: a viewer counted again on a key from just before its old relay was lost

**Found by** the fault search, in seeds 9404325 and 6001832. We replayed the first on the cores of efd09fd.

**How it showed.** Relay 1 lost 85% of its packets. A viewer gave it up, and verified a key at relay 0 at 16.147 s. Relay 1 heard of that only at 16.223 s, and lost its session at 16.229 s. Relay 0 counted the viewer from 16.277 s.

**Cause.** The viewer began its next tenure at the moment that it gave up the last. The old relay might count it for 1.5 s more, and could be lost between the key and the promotion.

**Fix.** A viewer that leaves a counter with no handover first tells it so. It begins the next tenure 150 ms after that relay has answered that it does not count it, or else after 1.65 s, by when the relay has dropped it for trailing.

**Test.** `Handover.ThatNeverCameIsFollowedByAKeyOnlyOnceTheOldRelayHasLetGo`. The key came 1.2 s before the old relay let go.

**Cost.** The viewers of a dead relay are guests for 1.65 s longer. Their picture does not wait for that.

**The same race with a key for the picture.** A viewer that had lost its decoder took a key at once from another relay, and counted by it, while its old relay could not hear it and still counted it.
A second key would close that, but check 5 forbids one wherever the old relay died before the first. So the first key waits: a relay sends none to a viewer with no picture that says that it is a member elsewhere, for up to 1.6 s, by when the old relay has dropped it for trailing.
A counter that hears the viewer lets it go within a round trip, so only a viewer whose counter is silent waits that long.

Our first try had no time limit, and the viewer got no key at all: it leaves a silent counter only once another relay feeds it.
`LostDecoder.IsSentItsKeyOnlyOnceARelayThatCannotHearItHasLetGo` shows it. It replaces a test that asked for the second key.

**A viewer with a picture of another run** did not wait. Making it wait at each seat failed: five viewers of `two_starved_relays_take_turns` changed seats every 0.4 to 0.8 s, and were stuck for 12 s.
Now the viewer keeps the time. A relay sends a member of another relay only the first pieces of a join key. They make it leave its counter, and it says `is_held` until that one has let go, or has not answered for 1.65 s. The rest of the key waits for that.
A relay also drops a member that is silent for 1.5 s while there are no new frames to trail.

Our first try held the key only while the counter was silent. A counter that answered could then still hear of the move after a quick key had arrived.

**Tests.** The two `ViewerOfAnotherRun` cases, and `Members.OneThatIsSilentIsDemotedEvenIfThereIsNothingToTrail`.

**Cost.** A viewer that moves across a split freezes for 0.2 s and two round trips longer, or up to 1.65 s from its counter's last answer. On 200 seeds of `--split` no gap grew and no return became late.

**A regression, found by `played.guest_is_handed_to_a_dying_relay`.** If an outage took all of the first pieces, the next left only after seconds, and the viewer stayed behind for 5 s.
A piece now follows about every 0.1 s until the viewer has seen one. On 24 other seeds of that scenario, late catch-ups were 1 before the hold, 5 with it and 3 now.

**A small key.** One of under 9 kB, as of a blank screen, was whole with its first pieces, and so was one of up to 26 kB if the viewer's uplink was dead. The viewer now keeps such a key until its hold ends, so it waits as long as for a large one.
`ViewerOfAnotherRun.WaitsAsLongForAKeyOfAFewPieces` fails without that. Of 500 seeds of `search --encoders 2 --split --no-tree`, from 61,000,000, the same 128 break the same rules with it and without.
So do the same 8 of 80 such scenarios whose keys we cut to 4 kB, in which viewers showed 31 frames fewer of 846,000.

**Probes, found by an independent test of the core** (core9/03). If the viewer's uplink is down, its relay's probes carry a held key at 250 kB/s, so one of 45 kB was whole too. The viewer's wait cures that as well, as `probes_carry_a_held_key` shows.
For a page of 0.4.0, probes now keep to the held key's pace too (`AHeldKey.LeavesNoFasterAsProbes`). With no wait at the viewer, that took the find from 9 seeds of 20 to none, and one with a small key from 12 to 3.
Repeating only the first piece during the hold cured those 3 as well. It was not kept, since a viewer of `played.guest_is_handed_to_a_dying_relay` then caught up late.

[The key ledger](../key-ledger.md) has since replaced the relay's part of this hold, and closed what follows.

**Still open** (`early-key`). A page of 0.4.0 neither says `is_held` nor waits. `ViewerOfAnotherRun.WaitsAsLongIfItsPageIsOfAnOlderRelease` shows it, by clearing that flag on the wire.
A relay cannot tell such a page from a new one whose hold is over. It could hold every such key for 1.65 s unless a further flag released it, which would lengthen each of an old page's freezes at a move. We did not try that.

A shared key is not held either, for a viewer that has a picture. We have not built a case in which that breaks check 4.
