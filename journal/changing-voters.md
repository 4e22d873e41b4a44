# Changing a lecture's voters

## The problem

[The first design](bulletin.md#voters) retired the old voters in one bulletin, and named new ones in the next. Reading it showed four holes.

1. If control stopped between the two, the lecture made no key until it was back.
2. If it stopped when only some hosts had a bulletin, encoders and relays stayed in different rounds, with the same result. Nobody had noticed that one.
3. A voter that was restored from an old disk voted in its old round. With one voter and the leader left behind a split, that is a second majority.
4. With most voters dead, the lecture had to be booked again.

## The change itself

| option | verdict |
|---|---|
| One voter at a time | No. Two of three are often replaced together, and each step needs the same wait. |
| **A round that needs most of both sets** | Chosen. Each round shares a vote with its neighbours, so nobody sits out, and a key comes in its usual 335 ms at any step. |

The whole round goes with every vote request, and a relay that knows a later one answers with it. So one informed host is enough.

## Old disks

No host can tell that its own disk is old. Take voters 1, 2 and 3, of which 1 and control are silent, and 2 starts after a long absence. Either 1 and control are dead and the disk is good,
or they are beyond a split, have changed the voters with 2's help, and 2 has been restored. The encoder, 2 and 3 get the same messages in both cases. So something has to wait.

| a started voter counts | cost |
|---|---|
| only once control has answered it | With control down, two plain restarts end all joins, and no lecture survives a power cut. |
| also once all voters are heard | With control down and one relay dead, one plain restart ends all joins. |
| **also if the encoder heard it under 20 s ago** | Chosen. Control must not rely on a mere majority until that has kept the change for longer. Keys go on meanwhile, so the wait costs nothing. |

The last costs one message from each voter to each encoder every 2 s. It rests on the clocks' rates, as the fence does anyway.
The rules allow for one old disk among a lecture's voters at a time. If all the hosts that knew of a change are restored together, and reach no host that still does, that looks like a power cut.

### One old disk was enough

A second reader found two ways. All the voters may have been replaced without knowing it, and then they all bear out an encoder that is restored beside them. And a lecture's only voter bore itself out.
Both gave keys on both sides of a split. The rule that they broke is that a started host must hear two hosts which would know of a change, itself included.

| option | cost |
|---|---|
| A started encoder always waits for control. | No lecture survives a power cut without control. |
| Control always waits for one former voter. | Any lecture that loses all its voters must be booked again. |
| **A started encoder needs the other's word too. Control waits for a former voter only if an encoder has been alone.** | Chosen. With control down, an encoder whose agent restarts while the other is dead makes no key. A lecture that has had a lone encoder and loses all its voters waits for one. |

A lone voter now waits for control, unless it was away for under 20 s. The options were weighed on paper, and nobody else has tried to refute this one.

## Most voters dead

The old voters matter only while some encoder may ask them. So the change also ends once every encoder has the new round, and every agent that ever had one has said that it is gone.
An agent that is then restored could start an encoder of the old round beside the old voters, so such an encoder needs all of them, or control.

If an encoder is lost together with most voters, control waits. That side cannot tell its split from the death of control, an encoder and a relay, after which it must go on making keys.
We weighed taking `host retire` of a silent host as a person's word that it is dead. That would have turned a command which is always safe into one which can break check 9.

## Wrong guesses

- The answers first drew on the pace of a relay's receipts. During a move of an encoder that pace is used up, and 2 moves of 20 froze the picture.
- A first draft had a voter's word lapse when it heard no encoder for 20 s, in place of marking the agent's plan. A lecture that began with control and one relay down would then never have had a key.
