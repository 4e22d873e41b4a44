# A standby encoder

## The problem

An encoder's restart froze everyone for its downtime plus 2.3 s, and a lost host ended the lecture. `rough-day.json` froze every
student for up to 5.4 s. The codec can go on from a decoded picture, so the work was in naming, agreeing and fencing.

## Naming frames

A deposed leader goes on making frames until it hears of its successor, and may never hear. Confirmations are by frame id, so two
frames with one id would open the gate for a reference that the viewer does not hold.

| option | verdict |
|---|---|
| a new epoch at each takeover, with a bridging frame | rejected on paper. Caches, clocks, sound and the viewer's slots all hang on the epoch, and a relay that is a moment behind would see a viewer with no picture and send it a key |
| the successor skips some ids | wrong. A leader that is cut off is not bounded |
| the term in the id's high half | chosen. Every comparison of ids then does the right thing, and the first frame of a term is just an anchor. The viewer needed one rule: ignore earlier terms |

The two encoders take even and odd terms, and capture numbers follow the clock. So ids are unique with no agreement at all.

## Who decides

The standby never judges by its own view of the leader. It takes over when most relays tell it that they have heard no new frame or
beat for 110 ms, or that no leader has heard them for 500 ms. So a partition between the encoders is no event, and a standby that is
cut off does nothing. It gets the spine from a relay and not from the leader, which is also how a lone encoder catches up after a restart.

The encoders' events of `rough-day.json` with a fifth of its viewers, in `sim`, seeds 11 and 12:

| silence before a takeover | worst raw gap | viewers over 250 ms |
|---|---|---|
| 70 ms | 183, 188 ms | 0, 0 |
| **110 ms** | 221, 188 ms | 0, 0 |
| 200 ms | 282, 285 ms | 2.2%, 1.2% |

Neither 70 nor 110 ms caused a needless takeover in 100 s on an encoder link of 30 ms and 5% loss. We kept 110, since a real host's
scheduler can stop a process for 70 ms, and the gain was within the noise.

## The fence

The first plan was a leader's lease from a majority of voters. But frames must not wait for a lease, and relays can order terms
by themselves. A declaration cites its reports, so it is true whoever makes it. Only the 2 s between keys needs agreement.

So votes are for keys alone. An encoder holds a finished key until it has its own vote, and either the other encoder's or most
voters'. A vote binds its giver for 2.28 s, and a voter that starts is bound for as long. This costs each key one round trip to the
other encoder. With a lease, every takeover would have been followed by 2 s with no key; here the wait runs from the last key.
The other encoder's vote is there so that a fleet which loses most of its voters can still seat joiners.

Relays take frames of an old term only from a parent that knows of the new one. Rejecting them outright was wrong: the successor's first
frame predicts from one, and a relay may still lack it.

## What went wrong first

- **Three of five relays restarted, and deposed a healthy leader.** They reached the standby before the leader's first beacon had
  reached them. A relay is now a witness only after 300 ms of session.
- **Members were dropped 1.35 s after a takeover.** A viewer's bitmap forgets the old term, so it seemed to lack frames that it had
  confirmed. Only frames of the newest term are asked of it now.
- **A deaf leader kept its place.** It still sent frames, so nobody was starved, and after 1.5 s every member needed a key.
- **The standby's cache dropped frames before it had decoded them,** as a replay arrives six times faster than it decodes. The relay now
  stays 48 frames ahead of the decoder.
- **Viewers never became members after a restart.** They discarded a half-received key as abandoned when its id was 900 below the
  newest frame's, which any earlier term's is.

## Joiners across a change of encoder

Twenty of the fault search's first 45 failures were joiners who waited 2.8 to 4.2 s. A key that the old leader had been allowed, and had not
delivered, still puts the next one off by 2 s. Nothing can shorten that, so the joiner is given the cached key, whatever its age, and replays from it.

| when to give the old key | result |
|---|---|
| after a wait of 1.9 s | cured those, but after a lone restart it went out 30 ms before the new key arrived, and the replay broke check 6 |
| at once, if the leader's earliest next key is too far off | 66 of 500 seeds failed: after every key, the next is 2 s off while that key is still on its way |
| the same, for a term's first key only, not counting time with no encoder | no better than the first |
| **the same, for a term's first key only, and never while the bulletin names a newer key** | kept |

A deposed leader that heard nothing went on claiming votes, and kept its successor from making a first key for 27 s. An encoder now claims only
while it hears a relay, and a voter consents only for the newest term that it knows.

## What a fresh reader found

- A lone encoder restarted twice, heard a different site each time, took the same term twice and had no picture. It then numbered captures on from the newest that it knew,
  and made ids a second time. The numbers now follow the clock in every case.
- A new term voided a relay's key, and the older key that would do had been left out of its backfill. Its requests then looked like ones for a key already on its way, for ever.
- A relay under a hub could know a dead encoder's higher term and reject every frame, with no leader hearing of it. Hubs now pass the highest term up.
- Left as it is: one relay that brings back a dead encoder's higher term deposes a healthy leader, which then goes on from that relay's picture. Everyone else needs a key, and freezes for 1.2 s.
- Left as it is: with two encoders that are over 250 ms from each other and from the voters, no consent arrives in time and no key is made.

## When both lead

A standby that hears only a minority of the relays, all starved, takes over after 2 s. It cannot tell a partition from the loss of the leader's whole site,
which is what a standby is for. If it was a partition, each side plays on, and when that heals the higher term wins, even if it is the minority's.
The other side's viewers then need a key, and freeze for 0.5 to 1.7 s (`two-leaders.json` of the outside check). Keys stay 2 s apart throughout.

## A lone encoder

It must decode the newest key and the whole spine since, at about 8 ms a spine frame. `lecture-small.json`'s viewers, one kill of 1 s, seed 11:

| age of the newest key | worst raw gap, less the downtime: at first | at 057b0eb, with dav1d's measured times and the longer spine step |
|---|---|---|
| 3 s | 390 ms | 392 ms |
| 10 s | 527 ms | 629 ms |
| 30 s | 971 ms | 1,233 ms |
| 60 s | 1,664 ms | 2,187 ms, and a shared key |

So the target of 500 ms holds only within about 6 s of a join. Once the replay has taken 1.6 s the encoder makes a shared key, as 0.2.0
always did. Three ways to do better were rejected. Periodic keys for the relays alone break "no loss and no joins, no key". A first frame
that is coded with no prediction is a key in disguise, and takes as long to make. A picture saved on disk is lost with the host. A standby
has none of this cost, since it replays while the leader is at work.

## The source's path, before the playout budget

`bench/standby/source_paths.py` gave a longest freeze of 0.13 to 0.18 s in eight runs when a relay copied the source to both encoders, 8.2 s when the sender
turned to the other encoder by itself, and 8.5 s when it waited for the first to restart. [The manual](../docs/operations.md#send-the-source-to-both) has today's figures.
