# The keys of a crowd

**Problem.** When a relay of a full fleet dies, each of its viewers owes a whole key of 720 kB. In four scenarios of `scenarios/crowd/` they were members again seconds late on every seed.

**The limit.** A link of 1,008 Mbit/s carries 890 of pieces, and a viewer's frames take 3.1. In `relay-turn` three relays have 463 Mbit/s left for about 180 keys of 6 Mbit, which takes 2.4 s.
No key begins until the lease is out, at 2.3 s, and the promotion takes up to 0.3 s more. So the least is 5.0 s against the 6 that are allowed, if all three links end together. For `site-lost` it is 5.9 against 7.

## What each change gains

These are the worst times to rejoin, in seconds, by `bench/simulated/crowd.py` on seeds from 301, as the changes were added. The last two rows have three seeds, and the others two.

| change | `relay-storm`, of 6 | `relay-turn`, of 6 | `site-lost`, of 7 | `two-faults`, of 7 |
|---|---|---|---|---|
| 0.7.0, on seed 101 | 7.1 | 7.6 | 9.6 | 7.4 |
| Keys take only the room that frames leave, at a pace that goes by the crowd's queue. Spares feed first. | 6.4 | 7.3 | 8.2 | 8.3 |
| Far viewers' keys go first. | 5.7 | 6.6 | 8.0 | 8.0 |
| Relays even out the room for keys, and send newcomers to those with more. One that is asked to move dials after 0.3 s, and not 1.4. | 6.3 | 6.1 | 7.7 | 7.5 |
| The viewer's new failover, with one sender at a time. | 5.5 | 5.7 | 6.8 | 7.1 |

On five fresh seeds from 501, all checks then held on 5, 4, 3 and 3, and the worst times were 5.4, 6.3, 7.7 and 7.7 s.

**Far first.** A crowd's keys all begin together, and the far ones a little later, so those were last in line. Their repairs then took a second more, with the link idle.

**Evening out.** Seats were even, but keys were not: the relay that takes the most viewers has the most keys and the least room. `KeyRoom` weighs a rescued viewer as its seat and its key over 2 s,
and the reports sum that weight. A relay whose keys do not fit, and which is worse off than the average, asks its newest to move before their keys begin. One that is short takes none.
That replaced the rule that kept an eighth of the seats for keys.

**Counted once.** A dead relay's viewers were summed there and at their spares, so the fleet held seats for both. When a relay is missed, a rise of 16 or more in the last 0.6 to 1.2 s is now taken back.
At first every rise counted only after 600 ms. That also left real newcomers out of the seats that are owed, and changed four saved runs for the worse.

## Behind thin uplinks

In `thin-uplinks` two viewers changed their seat in mid-key. The pace's floor began again there, and they were members 32 and 195 ms late. A key that was begun elsewhere now starts 1.5 s up that floor.
They were then in time, but a viewer who was still fed across the uplink had a gap of 521 ms at the next slide. That slide has 18 kB, just under what began a spine step, so it was paid for several times.
Under a cap below 3.2 Mbit/s a smaller change now begins one.

That cures the saved seed, and shows no gain on ten fresh ones: one fails before, and two after. On the second a key stands still for 1.9 s at its first relay, and is 38 ms late.

## What went wrong

- We first took all who were seated since the first rescue as owing a key. One false alarm in a join ramp then made every relay send newcomers on, and 44 were refused.
  Now arrivals are counted one by one, and the relay with the most open seats never sends a newcomer on.
- A key from another site was paced by its own viewer's queue. On a weak radio that is jitter, and the key stood still for a second.
- The stream's first key is a third of a join key's size, and would pass the checker. It would be a token key, so we did not use it.

## What is next

The links still end up to 1.5 s apart, since a viewer that is asked to move often knows only full relays. An offer should name the relay with the most room for keys, and not draw one by its free seats.
The pace's slow start leaves the link idle for 0.3 s.
