# Whose link is full, and is this call fresh?

## The problem

Three faults on real processes made the fleet page of 0.3.0 blame the wrong party, or nobody. `tests/operations/thin_links_test.py`
makes each, with 3 relays, on a machine that was busy.

| fault | 0.3.0 said | it now says |
|---|---|---|
| four viewers of one relay are 600 ms away | the relay is red: "Most of its viewers trail, on links that are clean" | the students' links, and that four have a long round trip |
| `tc` holds a relay with 30 viewers to 25 Mbit/s | nothing: 26 viewers fled to their spares, and every card was green | that relay's own link, with its queue |
| `tc` holds the encoder to 3 Mbit/s | the encoder while all three relays were lossy, and the relays as soon as one was not | the leader's own link, with a queue of about 125 ms, and nobody else |

A full link of a server and a crowd of poor links look alike from the relay's seats: loss, a queue and freezes on all of them. Only a
path that shares the server's link, and none of the students', can tell them apart.

A reading found a second fault in the same messages. An encoder remembered two processes of each sender, and none after its own
restart, so a recorded call of an earlier process showed a dead relay as well.

## Options

Only the last of each table was built.

| evidence of a full link | why not |
|---|---|
| most viewers of one relay are poor, and other relays' are not | a building's Wi-Fi looks the same, and so do four far viewers on a small relay |
| the depth of the socket's own queue | it sees a shaper on the host, and not a switch or a provider beyond it |
| the round trip that the encoder measures to its children | it has no direction, the standby and the relays behind a hub have none, and it vanishes when the session does |
| **a reply to each roll call, which the next call gives back** | it costs one small datagram for each call |

| freshness | why not |
|---|---|
| remember every process | the encoder keeps nothing on disk, so its restart forgets them |
| stamp calls with the wall clock | clocks are only asked to be within 30 s, and a relay is called down in 3 |
| **the same reply, as a challenge** | a new process is taken one turn later, which is 250 ms |

So one mechanism answers both. The reply carries the encoder's process and uptime. A process other than the one last heard is taken only if it gives back a reply that is
newer than that one's last call, and a recording cannot. The four times of the exchange give a delay each way, as in NTP. The round trip's rise
over its least value is the queue, with no error from offset or drift, and the one-way delay says on which side it stands. To stay within 240 bytes, a call's
address went from 80 bytes to 64.

## Wrong guesses

- **A full link has a standing queue.** The encoder's does. Behind a relay's, 30 rate controllers back off and viewers leave, so the queue went from 50 ms
  to 15 within 3 s and then hovered there. A limit of 20 ms at successive samples saw it for only 2 s. The limit is now 10 ms, seen three times with gaps of up to 3 s.
- **Three sightings always come.** In three of five further runs they did not: one burst filled the link for under a second, the viewers backed off or left, and their links
  then looked poor for 7 s or more. So one sighting is enough when it comes just as most of that relay's links turn poor.
- **A queue is enough.** A route that becomes longer looks the same. So a relay's jam must begin while most of its viewers suffer. It may go on
  without that, since those who stay do better once the others have left.
- **Loss that all relays share is seen by all at once.** It crossed the limit of 5% a second apart, both rising and falling, and for that second the relays were blamed.
  A relay now clears the encoder only if it loses under a third of what the worst one does.
- **Only a link delays a call.** After a pause of the encoder, the calls that had waited in its socket turned every relay amber. An exchange that overlaps
  a pause at either end is now left out.
- **A viewer on 0.5 Mbit/s has a low rate estimate.** The controller stayed over 1 Mbit/s, because it keeps to what the spine needs. That link was named by its loss.

## What it cannot see

A policer drops packets with no queue, and `fq_codel` lets the calls pass the queue. The page then says that most of that relay's viewers have poor links, which is true and
blames the wrong end. Neither was tried, since the test machine's kernel has no `fq_codel`.
