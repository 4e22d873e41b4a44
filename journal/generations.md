# Moving an encoder by generation

## The problem

In 0.5.0 an encoder was moved by pointing its DNS name at a new host. Relays' records change at different times, so the relays ran an agreement protocol of their own, ordered by their clocks.
It had four known issues. The worst was a wrong answer: a relay that started in the middle took [a second stream](bugs/second-stream-in-a-move.md) from the new host, whose keys came 25 ms after the old one's.
A move also cost a key and a freeze of 2.5 s, since the new host had no relay to fetch the picture from until it led.

The cause of all four was that nothing told two hosts of one slot apart but the order in which relays happened to see them.

## What we chose

The operator numbers the hosts. Every server keeps the highest number that has held the slot, which is a maximum, and so needs no agreement. The name is only a hint at an address.

The new host is given the old one's address. It introduces itself there, the old one names it to its relays, and they attach to it as they would to a standby. It takes the slot only when it has the picture, the relays and an input.
The old one then stops, and what follows is an ordinary takeover. The relay that copies the presenter's stream sends it to both meanwhile, or the new host would wait for an input that comes only after the move.

| in `move_test.cpp`, and on real processes in `names_test.py` | 0.5.0 | now |
|---|---|---|
| a move 90 s after the last key | a key for everyone | no key, no freeze |
| a relay starts in the middle | two streams | one |
| the move is undone while the relays are stopped | not undone | undone by the next generation |
| the new host is lost, and one relay of three is left | dark until the old host and the relays restart | dark until the old host restarts with the next generation |

**The price.** The fleet no longer falls back by itself when the new host is lost. 0.5.0 did after about 5 s, if most records still named the old host. That fallback was what let two hosts serve at once. A standby is the way to survive a lost host.

## Options that we reasoned about, and did not build

- **The time of day at the start as the generation.** It needs no setting. But a retired host that its unit restarts would take the slot back, and a clock that steps back would lock out a plain restart.
- **A new generation begins only with most voters,** in place of naming the old host. After a power cut, a fleet of two relays with one dead could then never start, for ever after its first move.
- **The assignment in every relay's file, with a reload.** A relay that starts with the new file still knows nothing of the old host, so the second stream stays.

## Keys

A generation cannot reach a side that is cut off. With both encoders and one relay cut off, and a replacement on the other side, the two old ones give each other their votes. In `ReplaceablePair` keys then come 0.27 s apart.
With only most voters counted they stay over 2 s apart. That is `fleet.key_consent = "voters"`. It is off by default, since it refuses joiners whenever most voters are down, even with both encoders well, and a person can see that the old host is stopped.

Without it, a new host makes no key for 2.5 s after any sign of the old one. Our first version looked for such signs only until it had taken the slot. A host that had taken it unopposed, behind a cut, made a key 0.8 s after the old one's last.
We had dropped the old tests of that along with the old mechanism. They failed as soon as they were carried over.

A term now has two bits of the generation. Two hosts of one slot that lose one leader would otherwise give one id to two pictures. 0.5.0 put the new host's terms up to 3.6 s ahead of the clock, which only made that unlikely.

## Two hosts of one generation

An operator may follow the old manual. The older process then keeps the slot, and the other refers its relays there. An encoder finds its twin by asking its own name at its start, and a relay by asking both when its record changes.
One order is left: the name is changed first, the host starts with the same generation, and a relay starts before any running server has seen the change. No server then knows both addresses.

So the encoder also asks the listed relays whom they follow, and then asks that host. We weighed having the relay that starts ask its neighbours. But a twin that has waited alone makes its first key 60 ms after a relay attaches,
so the relay would have had to wait for the answers, and every start after a power cut would be slower. The encoder's first key waits 2 s anyway.

What is left of `unseen-twin` is a new host that reaches no running relay. Behind a split, nothing can do better without giving up something else. Compare a fleet after a power cut, in which only the encoder, on a new address, and one relay
come back. Both servers get the same messages in both cases, so they serve in both or in neither, and the promises demand that they serve after the power cut. `fleet.key_consent = "voters"` chooses neither.
That argument does not cover a file whose relays have no fixed `fleet_listen`. The encoder [asks those for it](bugs/v06-k16-unseen-twin.md) at their viewers' port.

The argument also overlooked that a relay has a disk. It now notes where it last found each encoder, and after a restart asks both hosts, as a running relay does. That needs no fixed port, and costs 1.2 s only if the name has changed and the old host is gone.
So what is left needs a relay with an empty disk as well.

## Changing the voters

Two sets of voters need share no member: of 1, 2, 3 and 1, 2, 4, the majorities 1, 3 and 2, 4 do not. So a plan numbers its sets in *rounds*. A relay consents only within its own round, and sits out 2.36 s when that changes.
The control service first makes a round with no voters, and names the next set once most of the old one has that on disk. `PooledLectures` has the cases.

## Wrong guesses

- A lone standby "heard enough relays to be elected" when it heard none of none. A new host that no relay could reach took the slot after 10 s, and the class went dark.
- A relay's memory of generations ended with its core, and so with each lecture. It is now handed to the next.

## Voters that are far away

A consent was good for 330 ms from its request, so with a round trip over 250 ms no key was ever made. Raising that for all would delay every first key and every key after a takeover.
So the request says how long it needs, and the voter is bound for so much longer. Up to 230 ms nothing changes. A voter that restarts still sits out only 2.36 s. That covers a longer consent of its last life as long as the way *from* it is under 230 ms.

## The minority that kept the lead

Two encoders were elected within 0.3 s, and one then heard a single relay. It was the later, so it alone still called itself elected, and the fleet followed it through that relay. Hearing the voters now ranks above being elected.
We first cleared that flag only once keys had been blocked for 1 s, and the test still failed: the fleet had gone over by then. Clearing it at once made a fleet that stood still for 1 s change its leader, so a leader that has just woken keeps it for 0.5 s.
