# One absence, one deadline

**Problem.** A far viewer that came back from an outage was sent one step of a replay, showed that frame of 5 to 8 s ago, and half a second later went on from a key. The student saw a flash of the past, and the checker a key for a viewer that had a picture.
That broke a check in 30 of 100 outages of `search --one-fault`. A page that woke showed one old frame and froze again, in 6 of 100. The relay meanwhile guessed the viewer's deadline from four constants, by whether it had watched or had a pass.

**The design** is in [Architecture](../docs/architecture.md#a-viewers-absence). The viewer keeps the deadline, shows nothing stale before it, and tells the relay how long it has.

## What was tried

| option | result | verdict |
|---|---|---|
| Going dark after 1.3 s with no picture | Reasoned only. A viewer that is already behind and then has a block of 1.3 s would stay dark past the 500 ms of check 5. | 1.8 s |
| A joiner leaves out all time in which no relay served it | Handshakes on TCP and relays that restart passed for blocks. Three joiners of `tcp-only` and one of `relay_restarts_under_a_joiner` held a picture past the promise. | For what it shows, a joiner leaves out only the time that its relay said it was starved. It still tells the relay the longer time, or every dead home relay would bring an old key. |
| Hiding a joiner's frames from 2 s of age | A cached key can be 3.2 s old, so ordinary joins would wait for the replay. | 3 s for a joiner, which is where a second key becomes possible. |
| Decoding every stale frame at once | Reasoned only. With nothing left in hand, a stand-in key that no frame follows would never be shown. | The newest is kept for the deadline. |
| Making the remedy final once the picture shows | Not built. The relay chooses a key only if the replay would take over 3.2 s, which would then break check 8 in place of check 5, and be worse for the student. | No |

## Figures
