# One absence, one deadline

**Problem.** A far viewer that came back from an outage was sent one step of a replay, showed that frame of 5 to 8 s ago, and half a second later went on from a key. The student saw a flash of the past, and the checker a key for a viewer that had a picture.
That broke a check in 30 of 100 outages of `search --one-fault`. A page that woke showed one old frame and froze again, in 6 of 100. The relay meanwhile guessed the viewer's deadline from four constants, by whether it had watched or had a pass.

**The design** is in [Architecture](../src/core/README.md#a-viewers-absence). The viewer keeps the deadline, shows nothing stale before it, and tells the relay how long it has.

## What was tried

| option | result | verdict |
|---|---|---|
| Going dark after 1.3 s with no picture | Reasoned only. A viewer that is already behind and then has a block of 1.3 s would stay dark past the 500 ms of check 5. | 1.8 s |
| A joiner leaves out all time in which no relay served it | Handshakes on TCP and relays that restart passed for blocks. Three joiners of `tcp-only` and one of `relay_restarts_under_a_joiner` held a picture past the promise. | For what it shows, a joiner leaves out only the time that its relay said it was starved. It still tells the relay the longer time, or every dead home relay would bring an old key. |
| Hiding a joiner's frames from 2 s of age | A cached key can be 3.2 s old, so ordinary joins would wait for the replay. | 3 s for a joiner, which is where a second key becomes possible. |
| Decoding every stale frame at once | Reasoned only. With nothing left in hand, a stand-in key that no frame follows would never be shown. | The newest is kept for the deadline. |
| A joiner leaves out only the starved time that it saw | A far joiner dials for 0.6 s first. During a lone encoder's restart it showed an old key's picture 0.1 s before the new key began, in 9 runs of 100. | If its first answer says starved, the dialing is left out too: 1 of the same 100. |
| A deadline that runs on while a key arrives | 200 viewers behind one uplink showed a frame of 13 s ago, and then waited 3 s more (`ABuildingThatReturns`). | The key's time is left out, as the promise does. |
| Taking a jammed uplink for time that is served | The deadline passed during the jam, so its end brought an old frame and then a key. `bloated-uplinks` had 12 such keys, where 0.5.0 has 6. | It has 2.5 s anew when answers are prompt again: 2 keys. Staying dark through the jam was not built, since it would take away the slide show. |
| Waiting for a first picture's company until the deadline | A cold start passed for a block, and a far joiner was 7 ms late (`relay_restarts_under_a_joiner`). | A seat that is 2.25 s old waits for none, much as in 0.5.0. |
| Making the remedy final once the picture shows | Not built. The relay chooses a key only if the replay would take over 3.2 s, which would then break check 8 in place of check 5, and be worse for the student. | No |

## Figures

These have [the key ledger](key-ledger.md) too. The first column of each pair is 0.5.0. `search --one-fault`, from seed 100,000:

| fault | 0.5.0 | with both |
|---|---|---|
| an outage | 30 of 100 | 0 of 200 |
| a sleep | 6 of 100 | 0 of 100 |
| a lone encoder's crash | 5 of 100 | 1 of 100 |

Later, with the merge key, 11 of 900 fresh seeds from 300,006 failed: 9 lone crashes, a relay's pause of 1.48 s and a sleep. The cure above then left 1 of those 9, which is no fresh measure.
On the last cores, 2 of 754 fresh seeds from 400,005 failed: a leader's pause and a lone crash.

What students get, by `bench/simulated/returns.py HOLDFAST 7101 12`. Each row is 96 returns from a block of 1.5 to 12 s. The time is from the block's end to a picture under 1 s old.

| block | link | mean, ms | | p95, ms | | keys | |
|---|---|---|---|---|---|---|---|
| outage | campus | 470 | 482 | 753 | 788 | 17 | 16 |
| outage | weak | 1,538 | 1,593 | 2,698 | 2,668 | 33 | 28 |
| outage | far | 1,783 | 1,804 | 3,146 | 3,094 | 61 | 59 |
| sleep | campus | 736 | 727 | 2,206 | 2,194 | 18 | 17 |
| sleep | weak | 1,875 | 1,914 | 3,198 | 3,062 | 43 | 40 |
| sleep | far | 2,247 | 2,309 | 3,734 | 3,973 | 64 | 63 |
| all | | 1,442 | 1,472 | | | 236 | 223 |

So students are no longer shown the past, and get no more keys, but they are live no sooner. The mean is 2% longer. Single returns move by a second either way, so that may be noise, but five rows of six lean the same way. We did not trace it.
On seeds from 7,001 the outages cost 107 keys before and 110 after.

That bench found a fault which no check saw. A viewer that had just been released had no tenure for a moment, so its relay took it for one that needs a key anyway, and outages cost 145 keys. It now opens the next tenure at once.

## Still open

- `backup-upload`, seed 1, has 5 needless keys and no slow catch-up. In the two that we read, the viewer was showing the jam's slide show when the jam ended, so it was not dark. The relay then sent a key to one who was only 2 s behind.
  That looks like the rule for long links, by a round trip that was measured in the jam. Judging that rule by the seat's least round trip ever was not tried.
- A viewer that owes a key when it returns is still sent it only once it is nearly live. If it was dropped while it was away, check 5 counts that key.

## Sound that is far from the picture on a wired link

A study saw 4.5 s in `sim`. It is a joiner's replay. The sound plays live at once, and the first picture is that of the cached key.
In three runs of 20 wired joiners, the worst was 3.25 s in 0.5.0 and 2.8 s now, and it was under 250 ms within 0.15 s of the first picture. From one second after that picture it never passed 40 ms.
A joiner now shows nothing that is over 3 s old before its deadline. Holding the sound back for that moment would only lose words.
