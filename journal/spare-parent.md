# A spare parent for every relay

## The problem

A relay had one parent, and one session carried both its frames and its membership. A hub's death froze everyone below it for
1.6 s, and a relay cut from the encoder froze its viewers for 2 s. Both were the time to notice, plus the time to attach again.

## The choice

Two questions are now kept apart. *Who feeds me?* Two parents do, all the time, and the relay drops the second copy of each frame.
*Who counts me?* One of them does, and when it fails the relay has 1.5 s to find another while the spare feeds it.

| option | verdict |
|---|---|
| both parents send every frame | chosen. It has no timer and nothing to detect. The assembler already merged pieces from any sender, so the two copies also repair each other's losses |
| the spare starts on request, after a silence | not built. It saves one stream for each relay, which is 1/75 of what a relay of the lecture sends, and costs a threshold and a round trip at each fault |
| reports go to both parents | not built. Intersecting twice is harmless, but loads would be summed twice, and siblings that count each other form a ring |

A relay at the top takes a sibling as its spare. A deeper one takes a sibling of its parent. So its two paths share no relay. The
parent suggests a random candidate in each beacon, and the relay keeps the one that it has for as long as that works. A fixed ring
of siblings was the first idea, and it would have reassigned spares at every join and leave.

The hub events of `rough-tree.json` with a fifth of its viewers, in `sim`, with the viewers' own spares on in both rows:

| seeds 11, 12 | worst raw gap | viewers over 250 ms | check 12 |
|---|---|---|---|
| no spare parent | 609, 627 ms | 30%, 29% | fails 73 and 53 times |
| spare parent | 208, 193 ms | 0, 0 | holds |

The first row surprised us, since each viewer has a spare relay too. It is often under the same hub.

## What a ring of feeds needs

Frames stop at the first relay that has them already. Sound had no such test, so it now goes on only if it is newer than the last.
Requests for keys and anchors go up the counted session alone, or two siblings would repeat them to each other for ever.

## Changing the counted parent

A relay under a hub looks for another parent when it has not been counted for 500 ms, unless it is starved while its hub still
answers. Then the fault is the encoder's, and moving the whole tree would gain nothing. Members are carried over if the old parent had
returned one of the relay's stamps within 1.5 s. That one rule also covers a takeover, a drain and an encoder's quick restart.

A relay at the top cannot ask the root for another parent. At first it simply lost its members after 1.5 s, and they all fetched a key although
their picture had never stopped. Now it is counted through its spare until the root answers again.

## The distant campus

With a site 170 ms away and a few stalled viewers, 781 healthy members were left out of declarations. A relay dropped a member at
1,350 ms behind, and the root left out any report whose slowest member was 1,500 ms behind. The 150 ms between them covered one
report interval and no distance. So each stalled viewer made the root skip its whole hub, and with eight stalls a second some hub was
always skipped.

Having the root wait for the next report, in place of skipping, would stop all declarations for the same reason. Now the limit is a
budget that is handed down. Each beacon gives the child its parent's limit, less 150 ms and their round trip. The case holds on all
its seeds, and a fixed constant is gone.
