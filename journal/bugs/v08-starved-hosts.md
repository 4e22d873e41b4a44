# What starved hosts and fresh seeds showed of membership

**Found by** [the campus on real hosts](../lecture-on-real-hosts.md) and [the independent check](../check-of-0.8.0.md). Each was repeated in `sim`, or traced in its own records.

| find | in 0.7.0 too | verdict |
|---|---|---|
| A deposed leader declared a frame by 1 relay of 22. | yes, at the same microsecond of `sim` | cured |
| An overloaded relay counted viewers whom it had not fed for 60 s. | yes: 35 to 49 of 60, for the whole run | no wrong answer, and open |
| Handshakes rose to 1,300 a second. | it has the same rule, and records no dials | a cost, and open |
| `membership.key` | | the second checker was wrong, in two ways |
| `lecture.stays_ended` | it has the same timer | cured |

## The deposed leader

**Cause.** A relay that follows a new leader ends its old session 210 ms later. The old leader steps down only when the last has gone. If that last one has no members it abstains, and so the newest frame became common.
With a delay of 500 ms the class was still showing that leader's frames, and check 4 found them left out. No viewer was sent anything by that declaration.

**Fix.** When a relay with members says goodbye, and has asked for a spare session as one that the other encoder feeds, the leader declares nothing for 1 s. A common frame that is 3.3 s old ends the wait.
Four relays whose hosts stall for 130 to 200 ms broke check 4 on 4 seeds of 30, and now on none.

**What failed.** At first the wait outlasted a step down. An encoder that led again at once then held back a common frame that was already old, and broke check 3 on one seed.

**Test.** `Leadership.ADeposedLeaderDeclaresNothingByTheRelaysThatAreLeft`.

**What remains.** A new leader does not wait for a relay that stands still just then. With stalls of 0.2 to 1.4 s on every host, most seeds leave such a relay's members out of a declaration or two. To wait would hold back the common frame after every loss of a site.

## Counted and not fed

**Cause.** Those who leave an overloaded relay [stay counted there](v06-k18-counter-that-sends-nothing.md), so that they come back. That had no end. They did hold every frame that was declared, but a stall of that relay cost them a key.

**What failed.** [This patch](../starved-counter-hands-over.patch) hands them over after 20 s, and its test shows the keys that this saves. But a relay whose link was slow tries it again only after a minute, and then got none of its viewers back.
Two saved scenarios turned red, so it was taken out. A cure must let a viewer go back to a relay that no longer counts it.

## The handshakes

We had blamed a full fleet. In `sim`, 200 viewers on 210 seats open 858 connections as they join, and one more in 45 s. With 240 who ask it is the same.
It takes seats that come and go. With three relays of ten slowed in turn, they open 1,548 more in those 45 s. A viewer that lacks a ready spare dials at least every 8 s, which for 10,000 is the 1,300 a second that we saw.
It was left alone, since a spare is what hides the next fault, and the campus's wavering seats had a cause of their own.

## `membership.key`

The second checker took any promotion after a relay's loss for a return. But a viewer that is handed over by a relay which is cut off is only on probation, and no declaration counts it. It is then let go, and takes a key.
That was 5 of 60 seeds with long stalls, kills and cuts, and `holdfast check` passed them all. A rule that judged the first later membership which a declaration counts passed all 60. It also gave the key a later deadline, so the stricter rule was put back, and can still raise this false alarm.

The four cases of the campus's check were the tool's clock. On the starved machine two relays recorded promotions 9 and 160 ms after the noted time of their deaths. One of those memberships so never ended, and was "lost" again 150 s later.

## `lecture.stays_ended`

**Cause.** A relay came back with an old disk. It holds its door until another relay or control has given it the newest bulletin, or until 2 s have passed with no answer.
It then needed 2.4 s to attach, and answered `/join` for a lecture that had ended, 0.3 s before it heard control. That lecture had no stream any more. The relay logs no turn, so this is read from the times.

**Fix.** Only time in which it ran counts as the others' silence.

**Test.** `AStartingRelay.TakesNoStallOfItsOwnForTheOthersSilence`.

**What remains.** It still goes by its disk if all whom it asks stand still for 2 s, and one of them then answers about revocations before its bulletin has come.

## A release that went to the wrong viewer

**Found by** the fault search, on seed 9400749 of 1,900 fresh ones: `membership.no_key`. 0.7.0 leaves no releases with the fleet, and passes.

**Cause.** A release names its viewer by 32 bits, which were the two halves of the id joined by xor. The lab counts its ids, so the second life of viewer 1 had the mark of viewer 2's first. It took that one's release, and counted again with no key.
A page draws its id, so two students share a mark once in four thousand million pairs.

**Fix.** The upper half is multiplied first. **Test.** `played.reloaded_viewer_takes_anothers_release`, of whose ten seeds three failed.
