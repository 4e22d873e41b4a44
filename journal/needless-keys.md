# Needless keys, and viewers who are left out

**Problem.** `recovery.key_sent` and `membership.left_out` were the commonest reasons why a change of timing turned a saved seed red.
We read the timelines of 38 needless keys: 30 from the saved findings on ten seeds each, and 8 from the search's 500 seeds from 710000000. The classes are model-labelled.

| class | cases | what happens | verdict |
|---|---|---|---|
| Its relay dies between the viewer's acceptance and its promotion. | 17 | The viewer must assume that it was counted. | No protocol can cure it. See below. |
| The same, but the relay only stops hearing it. | 3 | The invitation stood for ever. | Cured: an invitation ends after 1 s of silence. |
| It is let go during a stall or a sleep, and its relay dies before it is back. | 6 | Nobody is left to tell it of its release. | Cured: the release is left with the fleet. |
| An old key stands in, and a new one follows. | 5 | The viewer's deadline passes while a restarted encoder waits 2 s for a key. | Partly cured: time between two notices of starvation now counts as a block. |
| Others | 7 | Mostly a session that ends after several faults, none of which lasts 1.5 s. | Open. |

## The release is left with the fleet

| option | verdict |
|---|---|
| Take the key before the first picture after the stall, when check 5 allows it. | No. It holds a picture back to excuse a key. |
| The root says until when it heard the relay, and the viewer infers its release from its lease. | Too weak. After a stall of 2 s the lease ends 0.1 s after the relay's death, though the release came 0.5 s before. |
| **The relay lists the release in its reports, and the root in its beacons.** | Chosen. Any relay then signs the same membership token that the first would have given. |

A report has room for two releases and a beacon for eight, so this serves single viewers and not a crowd's outage. One that is lost costs only the key.

**A wrong first version** passed a release on to any viewer. One whose relay could not reach it then counted again with no key, since that relay had let it go in good order.
The checker allows that, but the promise speaks of an unreachable relay, and two tests of the viewer said so. Now only a viewer that was itself away takes such a release.

## Why the first class stays

Check 4 demands a key if the relay promoted the viewer, and check 5 forbids one if it did not. The viewer sees the same in two runs: the relay dies before the acceptance arrives,
or it promotes the viewer, its last messages are lost, and it dies. So it must take the key, and the window is a round trip for each tenure.
If a relay promoted only while the root had just heard it, the root's word could bound that time. But that bound is two intervals of 50 ms, which is no shorter than most round trips.

## Left out

| class | cure |
|---|---|
| A report comes on time and names a member that has just passed the limit. The parent left out that whole subtree: 104 viewers in `distant-campus`. | The parent waits for the next report, as it did for an overdue one. |
| A key from another site is paced by the viewer's own queue, which on a weak radio is jitter. It stood still for up to 1 s in `three-hosts` and `small-fleet-full`. | [The pace goes by the crowd's queue](keys-of-a-crowd.md). |
| A relay that had once asked anyone to leave never again handed over a member that was fed elsewhere. In `big-hall` one stayed so for 18 s. | That now holds only if it asked members to leave. |
| A viewer is fed by one relay and counted at another, which is cut off from it within the 4.3 s before its handover. | Open. |

For the last we built [a standing handover](needless-keys-standing-handover.patch). The counter gives every member that it does not feed a handover in advance, which the viewer uses when the counter falls silent.
The feeder then counts it on probation within 0.4 s, and the release is to come through the fleet. That needed a slightly later give-up, which we did not add, because the design has a worse fault.
If the counter has died, the viewer is promoted on probation after its relay's loss and before any key. No declaration counts it, so our checker is content, but `tools/outside_check` would rightly call it a return with no key.
So it would trade a rare miss of timing for a regular breach of a promise.

## On fresh seeds

These are the seeds that fail with 0.7.0, and with all of this version's changes to the cores but riding sound. Both had the same seeds, from 720000000, 721000000 and 722000000.

| search | any rule | `recovery.key_sent` | `membership.left_out` |
|---|---|---|---|
| 600 plain | 35; 32 | 12; 12 | 0; 0 |
| 200 with `--wide` | 25; 26 | 6; 3 | 0; 1 |
| 200 with `--lectures` | 15; 12 | 2; 2 | 1; 1 |

So the cures, each of which holds in its own scenario, hardly show in the totals. The saved findings over-represent the classes that were cured.

## What is next

A viewer waits for a live frame before it accepts, even when it has just verified its key. Accepting at once would not shorten the doubt, but would count it about 30 ms sooner.
Hand a viewer over sooner than after 4.3 s, while both relays are well, in place of sending it back. That shortens the time in which its counter's fault goes unnoticed, and needs no new rule.
It costs a probation for each viewer that a hiccup moves, and the load then stays where the hiccup put it.

## A relay that dies just after a handover

In `felled-tree` a relay was killed 0.4 s after it had let a viewer go whom the next already counted. Its release never came, so that tenure stayed open. After a stall 13 s later the viewer asked for a key on its account.
A viewer that was a member elsewhere is not dropped with a relay. So it now forgets such a tenure once it gives that relay up. It still waits for the release of one that lives, which a drain needs.
