# Who leads

This replaces "Who decides" and "When both lead" of [the standby encoder](standby-encoder.md). It landed in c0f8d9b.

## The problem

In 0.3.0 the higher term always won, and terms were counted up from a survey of whichever relays answered. Four faults came from that.

| case | what happened |
|---|---|
| `lost-term` | The standby led for 3 s behind a cut, and then it and its relays restarted. Their viewers had seen term 1, no server remembered it, and the leader went on in term 0. Half the class was frozen for good. |
| `old-epoch-returns` | A restarted encoder ranked two epochs by frame number, and went on with the one that every viewer had retired. All were frozen for good. |
| `bridge-flap` | One relay reached both encoders, and each deposed the other twice a second. |
| `empty-site-wins` | A site with no viewers had the higher term at a heal, and everyone else needed a key. |

One number was doing two jobs. It ordered the runs for viewers, who must never go back, and it chose the leader.

## Options

| option | verdict |
|---|---|
| one leader, elected by the voters that fence keys | Rejected on paper, and not built. In `first-site-is-lost` no quorum is left and the lecture must go on. The rule for that case is a second leader again, so the election would only have been added to what follows. |
| leaders compare their audiences, and the smaller steps down | Rejected on paper. If the loser's relays cannot reach the winner they starve, it leads again, and the flapping is back with a period of 2 s. |
| terms from the wall clock, so that epochs compare | Rejected. A clock that steps puts runs in the wrong order, and the cores read no wall clock. |
| **relays choose, and an encoder leads while relays need it** | Chosen. |

## The rule

- A relay stays with its run while that delivers. It moves to a live run if it is starved, or if that run's *standing* is greater: it has input, it was elected in the last second, and then its viewers and its relays.
- An encoder starts to lead when most relays that it hears need a leader. It stops when the other encoder serves every relay that it hears. Both use one predicate.
- A term is the source's time when the run began. It decides nothing but the order. Whoever cannot follow a run, because it has seen a later one, asks for a higher term, and the leader takes one from its own picture. That costs one spine frame.
- An encoder names a *bridge*, a relay with a better stream, to the relays that it cannot serve as well.

Two leaders are now a stable state. Neither can take the other's relays unless those can hear it.

A viewer orders the runs of different epochs by their ages on its own clock, so it keeps no list of retired epochs. A standby follows the run that some relay heard last.

"Elected in the last second" is there because a new leader has no audience yet. Without it, a leader that wakes from a pause of 200 ms would win its relays back with the counts that it had before.

## Results

In `sim`, seeds 1 and 2, before the playout budget:

| case | 0.3.0 | now |
|---|---|---|
| `lost-term` | 9 to 12 of 20 frozen for 107 s | all live; worst raw gap 4.9 s, of which the faults are 2 s |
| `old-epoch-returns` | all frozen for 105 s | all live; worst net gap 468 ms |
| `bridge-flap` | the lead changes twice a second | one leader; worst raw gap 136 to 155 ms |
| `empty-site-wins`, at the heal | 2,438 ms | 131 ms |
| `even-split`, at the heal | half freeze | 6 to 9 of 32 need a key, and freeze for 1.4 to 1.5 s |

## What went wrong first

- **The bridge was named to relays that were themselves bridges.** At a heal the leader's relays attached to themselves, starved, and went to the empty side. A relay now takes a bridge only from its own leader, or when starved.
- **A relay that changed sides lacked the winner's frames.** Its parent had filled its cache once, when it still had the loser's higher ids. Parents now fill it again when its run changes, and a cache drops the spine frames that a new term has bypassed.
- **A restarted relay behind a cut said "not started", and viewers believed it for good.** Only a relay that hears a leader now ends a viewer's search.
- **That relay's clock read zero,** which made every hello that quoted it look minutes old to the healthy relays.
- We first had the leader record every frame that it decodes, so that a new term could cite one. Its replay of older frames then ran on past its own first key, and the records showed slots that it never had.

## The fence

| fault | cause | cure |
|---|---|---|
| keys 9 ms apart | the two encoders' files named different voters | Each encoder tells the other and every relay of its voters, and a voter passes the other's set back. A key needs most of each set. Comparing a hash was not enough, since an encoder may start behind a cut and never hear the other. |
| keys 0.7 s apart | the wait ran from when a key was made, and a pause came before it was sent | The wait runs from when a relay has the key. With two encoders a key must keep its votes until then, and is dropped if they lapse. |
| no key for 28 s | a replayed request bound the standby's vote | A request must return a recent stamp of the standby's. |
| one old picture for ever | most voters were lost with the leader | The leader knows whom it can reach, so joiners are refused within 2 s and the operator is alerted before anyone asks. |

We thought of detecting pauses instead of waiting for a relay. A pause of 10 ms cannot be told from scheduling, and if it ends 200 ms after the key was made, the promise counts from there.

Waiting for a relay lengthens the spacing by the key's transfer, which took 340 ms at the paced rate. So one relay is sent the key unpaced, and the spacing is about 2.13 s where it was 2.03.

One case cannot be closed. If the leader is paused after its last packet has left and before a relay has it, the promise counts the key at the pause's end, which nobody can know in time. That window is half a round trip.

A standby whose replay would take over 4.5 s asks for a join key instead. A fixed limit of 1.5 s made needless keys two minutes into a lecture.

## What a second reader found

| fault | cure |
|---|---|
| A viewer's demand for a higher term outlived its epoch, and drove up the terms of the next. | The demand names its epoch, and a relay drops it once the run that it saw is old. |
| Demands could make the leader take a new term with every frame. | New terms come from a token bucket. |
| A relay's estimate of the source's clock could step back, which reordered two runs. | It never goes back. |
| A consent could arrive after a long delay and still be counted. | It lives for 330 ms, which bounds a vote at 2.36 s. |
| A standby on a slow link counted its key's transfer as replay, and asked for key after key. | The replay is timed from when the key is held. |

The wider search then found one more, in 1 of 600 seeds with splits. A fresh encoder takes its term about 2 s before the fence lets its first key out. A viewer dated that run from its term, and went on to another
epoch's run that had begun in between, which is the earlier one by its first frame. A viewer now dates its run from when it first saw it. That is simpler, and no definition of a run's start can be later.
