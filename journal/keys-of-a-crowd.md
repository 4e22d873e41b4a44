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

## Lines that end together

After all that, `site-lost` held on 4 seeds of 10. On seed 501 the six relays' lines ended from 4.9 to 7.8 s after the loss, and the last viewers were ordinary ones at the fullest relay.
A frame takes 3.15 Mbit/s of the 425 that are left for pieces. So each viewer too many costs its relay's line about 0.25 s, and the even split, which ends at 6.0 to 6.3 s, has room for three.

| cause | cure |
|---|---|
| A key was weighed as if all were sent in 2 s, and they take 3.7. | A relay compares its own line's time with the fleet's, which follows from the sums that reports already carry. |
| Offers were drawn by free seats, so a viewer that was sent on met relays that were as short. | A relay's row says that its line is long, and it is then not offered. |
| Nobody moved once the leases were out, so an error of the first 2 s stayed. | Those who still lack most of their key move too. The notice says `key_waits`, and the next relay sends the rest. |
| The keys were guessed from arrivals, and for 0.3 s between lease and key there seemed to be none. | Each seat says how much of a key it is owed. |
| The last eight keys went at 8 Mbit/s each, with the link half idle. | With no queue they go at up to 16. |

| `site-lost`, as the changes were added | seeds | hold | worst rejoin, s | mean of each seed's worst, s |
|---|---|---|---|---|
| before | 501 to 504 | 1 of 4 | 7.8 | |
| the first four cures | 501 to 508 | 8 of 8 | 7.0 | 6.6 |
| the new pace below; a viewer stays asked for 0.7 s; lossy viewers go earlier | 511 to 518 | 5 of 8 | 7.2 | 6.8 |
| lines may differ by 0.06 s, and not 0.3 | the same | 7 of 8 | 7.2 | 6.6 |
| 16 Mbit/s | the same | 8 of 8 | 6.8 | 6.3 |

We did not measure staying asked, or the lossy viewers' place, by themselves.

## Behind a building's link

The building's last freezes came every 3 s, and that gave them away. A seat that has been cut several times holds back to a quarter of its rate at a moment that the whole fleet shares, so that all see the empty link.
The cuts came from the keys: after 2.8 s their pace had a floor of 192 Mbit/s for the crowd, whatever the queue. That constant happened to be this scenario's spare room, and is three times that of a building of 150.

With the floor at 16 Mbit/s nobody froze, and half were left out. Frames alone keep a mean queue of about 20 ms in that link, so no pace that aims at a mean queue can tell whether there is room.
And the keys need 93% of that room to be in time: the least is about 18.7 s of the 20, if no frame is left out.

So a key now goes by the queue of the moment. It has its full pace under 15 ms, and stops at 30. That pace is at least one and a half times what the viewer's frames take, and grows while the link is seen idle.
Those who share a link all see its queue, so they stop and go on together, at whichever relays they sit. No relay needs a list of who shares what, which is where [the lanes](crowd.md#lanes-which-lost) failed.
Meanwhile a seat keeps a rate of 1.25 times its frames', if it had that. So does one whose building has mostly gone to another relay: those strays had all the freezes that were left.

| a building of 150, seeds 501 to 504 | hold | freezes, mean | worst rejoin, s |
|---|---|---|---|
| before | 4 | 3 | 18.3 |
| the frames' rate is kept, at 1.5 times; at 2.5 times | 4; 0 | 2; 26 | 18.6; over 22 |
| at 1.5 times, with the floor at 16 Mbit/s | 0 | 0 | over 22 |
| keys stop at 30 ms, and their pace aims at being stopped 60% of the time | 0 | 0 | over 22 |
| their pace aims at an idle link 5% of the time | 0 | 0 | over 22 |
| and is at least 1 Mbit/s | 4 | 0 | 19.7 |
| at least 1.5 times the frames, which keep 1.25 times; stop at 32 ms | 4 | 0 | 17.6 |

Both paces that only adapted starved the same viewers. Those who are served last always find their frame at the end of the burst, so they never saw the idle link. The least pace is what cures that.

A queue of 20 ms never stops the keys, and overflows. Such a building still has about 6 freezes, as before. Under 16 keys at a relay the old pace still holds, and a building of 12 has about 4.

## What is next

- Keys cannot begin until 2.1 s after the loss, though the root has dropped the relay at 1.5 s. The fleet could tell the viewer so.
- Small relays are still late. With a quarter or a third of the class, `relay-turn` and `site-lost` hold on four seeds of four. With a ninth and an eighth they hold on two and one, and are up to 1.7 s late.
  One viewer is then a tenth of a relay's line, and the keys are too few for the crowd's pace. Those runs are not traced.
- In `thin-uplinks` the late keys are those of one site, whose uplink is full with the frames of viewers from abroad. Three seeds of 16 fail.
  With the crowd's pace from 5 keys on, three fail too, but with 26 late viewers for 129. Sending those viewers home failed, since their own site is still slow, and they went to a third.
