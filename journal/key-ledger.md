# The viewer keeps the ledger of its keys

**Problem.** Check 4 demands a key of a viewer that was lost with its relay, and check 5 forbids one otherwise. In 0.5.0 each relay kept the fact that a viewer had earned membership,
and passed it on in a handover that was good for 1.8 s. Three faults let a viewer count again with no key: `counted-for-a-moment`, `early-key`, and seed 91002382 of `search --wide`.
All three have one cause. The fact lived at a relay that could be lost, so timers had to guess when it still held. The attendee had one enum, three flags and six instants for it, and the viewer three tenures.

**The design** is in [Architecture](../src/core/README.md#the-key-account). Four choices made it small.

- **One tenure is one membership.** A relay never promotes a viewer twice on one credit. A demotion ends the tenure, and the release pays for the next. So nothing can be promoted again while another relay's claim is open, which was 91002382.
  It also replaced the 605 ms that a demoted viewer had to rest: the release waits for the root, which is what that rest guessed at.
- **The viewer grants the lease,** in the relay's own clock, counted from when it last heard that relay. It so knows when a dead counter has let go. In 0.5.0 it waited 1.5 s to give up, and then 1.65 s more.
- **Only the viewer holds a key back.** The relay's three rates for a held key, and its own wait, are gone. `early-key` was a page that did not know of the hold, and went with the old protocol.
- **A debt falls due only at a gap.** While some relay has counted the viewer all along, a lost release costs nothing.

## What was tried

| option | result | verdict |
|---|---|---|
| A probation that ends only with the old relay's release | The next relay reports no frame for two round trips and three reports. In a rolling restart those waits joined up, and the common frame stood for 3.1 s. 3 of 640 wide seeds then left a far viewer out that 0.5.0 did not. | No. A handover that is dated after the promotion ends it too. The release is still what clears the ledger. |
| A lease that each report renews from now | Reasoned only. A viewer back from an outage would have to hold its key for 1.8 s, since it had gone on granting to a relay that it could not hear. | No |
| An unsigned credit | Reasoned only. It is as safe against honest faults, and saves one MAC for each key. But a dropped client could count again by setting one bit. | No |
| Holding only join keys | A viewer whose newest key was the shared one verified it too soon, and needed a third. Two unit tests showed it. | All keys are held. |
| Keeping a release for 10 s after a silent seat was freed | 200 viewers behind one uplink came back from 12 s clean, so they replayed in place of taking a key. 92 caught up late (`ABuildingThatReturns`). | No. A record lasts 10 s from the viewer's last word. |
| Asking for a key after 1.5 s of silence, as 0.5.0 gave up | After a relay's pause of 1.28 s, a far browser's window stayed shut for 0.6 s more. The release came 0.13 s after the request (`going_back_to_a_dead_relay`). We first blamed the relay's `cut_off`, twice. | It waits 0.3 s more, and as long as the relay answers. |
| Taking the request back when the relay seemed able again | A new connection to a restarted relay looks able for a moment. The key was cancelled, and the next began 2 s later: four saved findings left a viewer out. | A request stands. |
| Dating a release by the root's echo, where the parent is the root | It comes in about 150 ms, and not 600. | Kept. A hub's children still wait the 500 ms. |

**Wrong guess.** We took the probation's length for harmless, since it only holds the common frame back. Drains come in runs, and each relay's wait stops the whole fleet's common frame.

**What got weaker.** A credit has no expiry, so a client that lies can show an old one to a relay that has not seen it. It could always lie about what it holds. A handover still begins no probation after 1.63 s, since that would let a liar hold the common frame back.

## Figures

By itself, on 644 seeds of `search --wide` from 200,000, the ledger took the failures from 89 to 83, and `membership.no_key` from 1 to none. That was with the first option above.
With [catching up unseen](catch-up-unseen.md) and the dated handover, 427 of those seeds went from 51 failures to 40, and `membership.left_out` from 4 to 1. Those runs are far too few to show that `no_key` never fails: the argument for that is the invariant.
The `Handover` tests force the orders of events of 71004071 and 91002382, and fail if the ledger keeps a spent credit or overlooks a tenure that was never released.

With the round's other changes, 60 of 529 fresh wide seeds from 320,000 failed, and none by checks 1, 2, 3 or 10 or by `no_key`.

## A change of address

`Simulation.TheModelOfQuicIsNoKinderToAChangeOfAddress` began to fail on its one seed, with 41 freezes in the model and 57 on real QUIC. These are its freezes over more seeds. One seed varies by about 8.

| build | seeds | model | real QUIC |
|---|---|---|---|
| 0.5.0 | 1 to 20 | 1,261 | 832 |
| the last cores | 1 to 20 | 1,100 | 936 |
| 0.5.0 | 1 to 8 | 513 | 335 |
| other changes of the round, without this one | 1 to 8 | 496 | 339 |
| an early form of this one, with catching up unseen | 1 to 8 | 460 | 355 |
| the last cores | 1 to 8 | 419 | 395 |

The model is still the harsher, but by 18% and not 52%. The figures lean to this change, and real QUIC may have become a little worse. The cause is not traced.
Reports and notices grew by some bytes, which may change what a relay is allowed to send to an address that it has not yet validated.

## Not built

The links between servers keep their three leases, of 1.5, 1.7 and 1.8 s. One lease of 1.63 s there would spare the key after a block of just under 1.5 s, which was 2 of 1,800 everyday faults. A relay that stood still also still demotes at once.

## A counter beyond a split

A viewer that was fed on one side of a split and counted on the other trailed at its counter, was let go after 1.35 s, and counted nowhere for about 300 ms until its release.
A relay now hands over a member that is fed elsewhere and confirms another run's frames, as if it were draining. On six fresh seeds each, `clean-splits` went from 5 with a viewer left out to none, and `one-way-splits` from 4 to none.
The second build also had other changes of that hour. Letting the counter always follow the feeder was not built, since viewers would then never go back to their first relay.
