# The fine rules of 0.7.0

These are the thresholds and exceptions behind [the architecture](../docs/architecture.md), as they stood in that release. The code names each at its constant, and is the authority from here on. Paths are under `src/core/`.
Keep this entry for what a redesign must still cover.

## Delivery

A queue of a few milliseconds, as on a building's uplink, overflows before it can be seen to grow, so loss
that comes only with such a queue sets a limit too (`repair/overflow_limit.cpp`). A viewer may lie in its feedback, so a seat draws no more than 1.4 times its new frames and 0.35 times the cap, after a reserve of 12 MB (`repair/allowance.h`).

A dark viewer shows no frame that is over 2 s old, or if it is joining, older than a key that is still in use. One whose link has only slowed to a trickle, or has a standing queue, shows frames of up to 6 s ago.
A joiner's deadline is 2.5 s and two round trips after asking, and later by the time that its relay said it was starved, or that it slept. For one who has watched it is 4 s and two round trips after its last picture. Its time with no relay that has the stream is left out, but for the first 1.5 s, and so is that of a key which is arriving.
A viewer whose uplink is jammed shows what little comes, and has 2.5 s anew when the jam ends. Every report gives the time that is left. If the next key would miss that, or be slower even so, the relay lets one of up to 20 s of age stand in.

## Failover

A feeder that is silent for 200 ms is dialed again by WebSocket, and so is another relay if the spares are silent too. A far viewer then also tries WebTransport, which is a round trip quicker.
If no spare has frames, the viewer dials the other relays of its map, in turn and at least every 0.8 s, and keeps five connections at most, or one to each relay of a fleet of up to ten. Once it has heard none for 4 s, it dials up to 80 of them in each 8 s.
While its feeder still serves it, however late, it asks only spares that answer in time (`restraint.cpp`). All its dials and requests draw on one budget, and once that is spent such a viewer waits up to 8 s between them (`effort.h`). One that is fed from another site goes home once its frames have met a queue and a relay at home answers in time.

A counter's lease ends 1.8 s and a round trip after the viewer last heard it. Only the viewer asks for a key for membership: when it has been dropped, or its counter has been silent for about 2 s while another relay answered. A key that one relay began, the next completes.

A client that lies can show one credit to several relays, as it can lie about what it holds. No relay takes the same credit twice while it remembers the viewer.

A relay's session ends after 1.7 s with no answer, or after 1.6 s if the common frame has waited 3.3 s. A relay whose new parent hears it within 1.7 s keeps its members, and reports no frame until it knows that. One that does not goes on asking the encoders, the relays that last fed it, and the others at the top of the tree.
A parent keeps all that it sends within what its viewers leave of its own link (`fleet/egress_pace.h`). When that is short, it serves the relays in the order of their ids, and the first ones feed the rest.
It leaves parity out for a few seconds when a deep queue overflows, which parity would keep full (`repair/full_queue.h`).

## The election

A relay votes for the standby if it has had nothing from the leader for 110 ms, if the standby has a better
input or the voters that the leader lacks, or if under 90% of the frames have come in time for about 2 s (`fleet/delivery_share.h`).
After that last, relays go back within a minute only if the new leader delivers a third less than the old one did. A relay whose link to the standby is bad too votes only after 300 ms, and of two standbys the second waits a little.

| the standby | when |
|---|---|
| gives way | The other encoder has a better input, or may have one beyond a split, or had one 3 s ago (`inputs.cpp`). Or its own source may have been cut off with the leader. Or it got its source or its voters under 0.3 s ago, as the leader may have too. |
| leads at once | Most of the fleet votes for it, and it has the newest picture. |
| leads after 0.3 s | Most relays that it hears have no leader, and either there is no picture yet, or it has that picture and no rival. |
| leads after 1.6 s | Most relays that it hears have no leader. So each side of a split gets its own. Without the picture it makes a shared key. |

Two relays keep each checkpoint. Checkpoints take an eighth of the leader's time at most, and one that is being coded when a joiner asks becomes the join key. A recorder takes one when it has no picture, after each takeover, and every five minutes.

An encoder with no `input` has no source once it knows that the other has one. One that starts while the other is out of reach shows its image or the test picture at once.
Two copies of a recording are compared by their stated length, their first picture and one picture in each second. Of two hosts of one generation the older serves, and a relay that restarts gives it 1.2 s to answer.

## Votes

A vote for a key binds for 2.36 s. A server that starts sits out for that long, but an encoder that has both kinds of vote needs none of its own. If the encoders' files name different voters, a key needs most of each set.
When control changes a lecture's voters, a key needs most of the former ones too, until one of these holds:

| the change is on the disks of | it ends after about |
|---|---|
| all the former voters, or every host that may run one of the lecture's encoders (and one former voter, if an encoder has been alone) | 4 s |
| most of the former voters | 25 s |

A host that starts while control is down may have an old disk. Its word counts towards a key frame only once control answers it, or all of two or more voters are up, or if it is a relay that was away for under 20 s.
Such an encoder also needs the word of the other, if its plan has one.

## Placement

`src/control/placement` chooses a lecture's relays: at least three, with one at each site of its class and never all at one site. It adds more until the class would take at most an eighth of the
room of all but one of them. It takes those that are least booked during the lecture. Up to five of them are the voters.

When a lecture's viewers have had fewer than three relays with room for a second, their relays call its reserves in. A viewer's own call does that too. A reserve carries the lecture until it has had no viewer for a minute.

A control host that has started, stood still or heard nobody changes nothing until it has heard every host, or has listened for 5 s.
If its clock is ahead of all other hosts', it opens and ends lectures by the latest of theirs.

## Seats

A relay corrects its CPU's figure downward at once, and upward only when it is nearly full, so that its seats do not follow what is on the screen. From changes of the screen it learns what a byte costs on its host, beside a viewer. In a rush it gives away at most half of its CPU's free seats at a time.

| a relay has no seat for a student, and | the student |
|---|---|
| its map shows seats elsewhere | is sent there, near ones first |
| its map is under half a second old, and shows none | is told that the lecture is full, and asks again every 2 to 4 s |
| it is cut off, or the student cannot reach those seats in 1.5 s | is told that the lecture cannot be reached right now, and keeps trying |

About two who wait are sent after each seat that comes free. A seat pass expires 15 to 30 minutes after its holder last had a seat.

| a seat is reserved for | until |
|---|---|
| a viewer that was watching, and is now waiting for a seat | it has one, closes its connection, or has been silent for 5 s |
| a page that reloads or is closed; for the first 5 s, against holders of other passes too | 15 s have passed, or as long as it had watched if that is less and it had come with no pass |
| a viewer that vanished without saying goodbye | 5 s have passed, or as long as it had watched if that is less |
| each viewer that the fleet is missing, when a relay is lost or comes back | 8 s have passed |
| the whole class, when every server has restarted; the students' pages remember its size | the same |

- A relay that hears no viewer at all keeps their seats until 5 s after that silence, and for at most 43 s. A newcomer who has kept asking for 5 s ends such a silence.
- One that is out of touch with the encoder gives newcomers only the seats that it last knew to be free. The others wait until it has been in touch for half a second, or for 35 s.
- A viewer whose frames are late may borrow an unreserved seat at a spare, unless that is over 95% busy and the viewer still hears its feeder.
- A relay whose way out of its site is jammed takes nobody from another site who has a feeder. A key that such a viewer needs only for its membership yields to any queue.
- A relay asks viewers to move once it, or one of its threads, has been a tenth over its seats for a second. Each seat counts at its own lecture's cap.
- The booked seats of students who have yet to come are shared among their lecture's relays, in proportion to the free seats of each. None but a reserve keeps less than an even part of the booking, unless fewer are awaited.

A relay may drain once the others have seats for all its viewers, or else once another is serving and none is draining or starved. It needs that permit from each of its lectures, and of two relays that each hold some, the lower id goes first. It needs none with no viewers, or in the last 5 s of its timeout.
It seats and serves those who have nowhere to go until that timeout, unless it has heard no encoder for 3 s. Once it is empty it stays for 750 ms, to tell the encoders.
A relay that goes on running after it has left a lecture's plan keeps such viewers with no timeout.

### Finding a slow link

A relay takes its own link to be full in two cases:

- For 0.4 s, a queue of over 15 ms holds up both its messages to its parent and three quarters of its viewers. It misses this if its parent is reached over another link.
- For 3.5 s, half of its viewers get under 85% of the frames with no long queue and a round trip under 200 ms, and none gets them all with under 10% loss. This finds a policer, `fq_codel`, or a full link that all its viewers share.

It needs four viewers, since fewer may all have poor links. A late thread looks like a queue. So its thread must be under 80% busy, a queue counts only beyond three times what the thread has lately run late, and the second case needs that to be under 50 ms.
What arrived then stands in for `relay.egress_mbps`, until the link calmly carries half as much again, or in the second case serves the same viewers in full. After a calm minute the figure doubles every 15 s. Each try that fails makes the next wait four times as long, up to three days.

A student who has no seat elsewhere is let in to put the figure to the test: at once in the second case, and in the first once the viewers have been served calmly for 3 s at over 80% of the figure. A trial seats a quarter more viewers, and at least four; in the second case it goes up to 16 at least.
One whole viewer among more than there were ends the second case. Each trial that leaves the link full doubles the wait for the next, which seats only four.

## Limits on TCP

| what is limited on TCP | limit |
|---|---|
| connections | 8,192, or half the limit on open files. The oldest idle one makes room, then a download that has stood for 30 s, then one of a host that has far more than others. Otherwise the newcomer is refused. |
| an answer | It may take any time. A client that takes none of it for 60 s is dropped. |
| WebSockets with no seat, such as a viewer's spares | They take turns within 25% of their thread, and may spend a second's share at once. That thread's time for them costs no seats. |
| handshakes, requests and files | They have up to four threads of their own, at a lower priority, so they use idle cores and cost no seats. The threads divide the budgets below equally. |
| downloads of the player's files | Together they get half of what the stream leaves of `relay.egress_mbps`, and at least 5% of it or 1 Mbit/s. |
| a TLS handshake | The client may send 32 KiB. Unfinished hellos share 32 MiB, and the later steps and unfinished records 96 MiB, which is 1,500 handshakes, or less with under 2 GiB of memory. Past either, the oldest is closed, but never a WebSocket. A client that has hung up before its turn gets none. |
| a request | It may have 16 KiB of headers and 16 KiB of body, and must arrive within 10 s. Unfinished requests share 4 MiB, and past that the oldest is closed. |
| messages from a WebSocket | Each has at most 1,180 bytes, and at most 1,000 are read a second. The relay closes it past [500 a second](../docs/protocol.md), or after 30 s of silence. One that sends 5 KiB more than its messages explain, such as pings or empty fragments, takes turns within another 25% of the thread, and costs no seats. |
| what waits to be sent on a WebSocket | 64 KiB, and 16 KiB more in the kernel. The rest is dropped, and repaired like any other loss. |

A relay with no certificate files announces each of its own for 5 days, and then uses it for 5 days.

## Captions

A joiner gets the last three lines of the minute before, and one who was cut off the last 5 minutes. Each line stays in sight for at least 1.5 s. A row starts with U+200F or U+200E where a browser would guess its direction wrongly.
In a split, a side gets the lines that were posted only to the other when it heals. Those that later lines have overtaken by then go only into the transcript.
On a campus, unless the lecture has been recorded throughout, the lines that a relay stored come back after its restart only once control tells it the time.
A lone encoder that restarts gets the transcript back from the relays at one or two lines a second.

## Verdicts

Each server sends each encoder a small heartbeat outside the tree, from which the [fleet page](../docs/monitoring.md#the-fleet-page) is made. One fault makes everything downstream look bad, so an area is blamed only on its own evidence.

The students' card is amber if anybody froze in the last minute, if viewers have no live picture, or if most have been guests for 8 s. It is red if a class is cut off, or if the last 10 s had a freeze for every tenth
viewer, and at least three, over 3 s or more. If no area is blamed then, it says that the cause is not known.

| area | is blamed when |
|---|---|
| source | The input is not live, no frame was made for 3 s, or over a third of its captures are skipped. Or its sound is *absent* (no packet for 3 s) or *silent* (under -60 dBFS for 20 s). A source that has not started is red if the [lecture](../docs/lectures.md) has begun, even before a restart of every server. If a relay copies the source and is down, the card names that relay. |
| encoder | An encoder stood still for over 300 ms, held back a wrong picture, or has a full link, or all its relays lose packets, get next to no frames in time, or are cut off together. Or no encoder ran for a while in mid-lecture. |
| encoder, if there are two | No single one leads, one runs with the other's id, they name different voters, or [no key frame can be made](../docs/operations.md#when-nobody-can-join). Or the standby is missing, has restarted, is not [ready](../docs/monitoring.md#a-ready-standby), or lacks the source or the sound that the leader has. |
| relays | A relay is in an amber or a red [state](../docs/monitoring.md#a-relays-state). The area is red when most relays are missing, when a server of another protocol version asks to join, or when frames are made and none has become common for 9 s. |
| students' links | Most viewers have poor links. Or at least three viewers, and 1 in 50, are too far away. Or 1 in 50 froze while no server had a fault, and two of these are true: they are at least three, their links are poor, or the freezes go on. It is red for 5 minutes if three quarters of a class of five or more fall silent within 20 s in mid-lecture, and do not come back. |
| capacity | A join was refused in the last 10 s, under a tenth of the seats are free, a relay is overloaded, or no key frame can be made. It is red if no relay has a seat, if joins are refused while the fleet is full, or if refusals go on for 10 s beside free seats. The card names the limit, and the setting that raises it. |

A join counts as refused when a relay turns it away, when it needs a key frame that cannot be made, and when a student who was sent to another relay asks again 3 s or more later
with nothing gained. A student who keeps asking is counted each time.

A standby tries its link after it starts or has led, when the last trial is old, and when the stream has grown by a fifth. For a second it sends bursts to up to four relays, at a quarter more than it would need as the leader, or 30 Mbit/s at most. If the link has room for that beside a leader, it goes on for 5 s more, to empty a shaper's bucket.

### Whose link is at fault

A student's link counts as *poor* if it loses over 5% of packets, has a round trip over 300 ms, or carries under 1 Mbit/s. TCP hides its losses, so on WebSocket a round trip that
varies by over 30 ms counts too.

When a server's own link is full, every student behind it seems to have a poor link. To tell the two apart, servers measure how long their packets to each other wait in queues.
A queue that is seen three times within a few seconds puts the blame on the server's link:

| what the servers measure | the page blames |
|---|---|
| What one relay sends waits 10 ms, and most of its viewers began to suffer at the same time. | that relay's own link |
| That is so for every relay of a site, and they are at least two. | the site's link |
| What is sent to one relay waits 20 ms, and packets are lost. | the link from the encoder to that relay |
| What is sent to most relays, and at least two, waits 20 ms. | the leader's own link |

The page also blames a relay that [has found its link slow](#finding-a-slow-link) by itself, for as long as that lowers its seats.

A link that drops packets without queueing them, as a policer or `fq_codel` does, looks like one that all of the relay's viewers share. The relay needs up to 15 s to tell, and until then the page calls both unknown.
A route that has become longer looks like a queue at first. A delay that has lasted 50 s, with no loss, skipped capture or suffering class, is taken for a route.

## Access

- A tab's second seat counts as another device after 15 s.
- A course link gets no seat that is booked for a lecture that is on, or that begins before this one ends. Seats that it took before the booking stay taken.
- In a hall, a link's pass opens no lecture that begins after the link's end. The exception is the first lecture after the making of a link with no `--from`.
- On a campus, a platform's student who comes before the lecture opens gets a pass to wait with. A relay exchanges it for the pass of the stream's next lecture. It opens no recording, and lasts at most a day.
- A relay that reaches no control host with a working database learns of a revocation from another relay or from its lectures' encoders. That outlasts its restart.
- A relay or a recorder that starts admits nobody until it has heard what is revoked: from control, from a relay that has heard, or from all the relays. An ingest host waits as long before it takes an [instructor's own link](../docs/sign-in.md#what-a-launch-gives).
- After a restore the hosts hand the revocations back, and the list shows those by their ids alone. One that was undone counts toward the campus's limit for 400 days more.

## A relay's colours

| state | colour | meaning |
|---|---|---|
| good | green | It serves students, or it has `max_viewers = 0` and is there to vote. |
| attaching, draining | blue | It is looking for a parent, or is handing its viewers over. |
| awaited | grey | The encoder has just started, or a campus has just given the relay this lecture. |
| suspect | grey | Most of its viewers' links have just turned poor, and [its own link may be the cause](#whose-link-is-at-fault). |
| unheard | amber | The config lists it, and this encoder has never heard it. It may be drained, down or cut off. |
| stopped | amber if the config lists it, or if it dropped viewers | It has drained and exited. The row says how many viewers it still had. |
| down | amber | The encoder no longer hears it. It has died, hangs or is cut off. |
| detached | red | It runs, but it has had no parent for 5 s. |
| detoured | amber | It cannot reach this encoder, but is fed and heard through other relays. |
| rejected | red | Its `fleet.stream` or its protocol version is not the encoder's. |
| doubled | red | Two relays run with its id. |
| expired | red | Its certificate has expired or has not begun, so no student can connect. Its seats do not count as free, and other relays redirect nobody to it. |
| unreached | amber for a minute, and then grey until a student comes | Its viewers, at least three, fell silent and went on at other relays. While it is amber, its seats do not count as free. |
| underfed | red | For 5 s it has got under half as many frames in time as another relay does. Its seats do not count as free. |
| unstable | red | It has restarted with no drain three times in a minute, and has not yet stayed up. |
| lossy | amber, or red past 15% | The link from its parent loses over 5% of packets, or did in the last minute. |
| congested | amber, or red while most of its viewers suffer | Its own link, or the link to it, is full or was in the last minute, or it still has fewer seats for that reason. |
| overloaded | amber | It has lowered the frame rate to keep up, or did in the last minute. |
| strained, wasteful | amber | It keeps reaching [a limit of its host](../docs/monitoring.md#limits-of-a-host). |
| paused, restarted, interrupted | amber | In the last minute it stood still, restarted with no drain, or was cut off while no other server had stopped. |
| slow | amber or red | Most of its viewers, and at least three, freeze or fall behind although their links are clean. |

A relay is down after 2 to 3 s of silence, or about 10 s in a fleet of 1,000. One that a config file lists never leaves the page, so [retire](../docs/operations.md#retire-a-relay) one that is gone for good.

## The campus's page and `status`

- A host whose loop stands still counts as silent. For 5 s after the control host itself has started or stood still, silent hosts are *awaited*.
- A relay also shows the worst [state](../docs/monitoring.md#a-relays-state) that a live lecture sees it in. A lecture whose encoders do not answer is unknown, and red if their agents are silent too.
- A source that stops within 15 minutes of the booked end is only amber, unless it was lost with its ingest host. A lecture that no recorder keeps is red, and a lecture that has ended is never in trouble.
- `status` does not count a relay's overload of under 3 s, but a link can stay lossy for half a minute after it has healed. It counts a standby of which the running encoder does not know.

## Certificates

- A relay's new certificate must be for servers, name the hosts of `advertise` and `fleet.url`, and lead to a CA that the host trusts or to the old one's own.

## Inputs

- RTSP uses TCP if the server offers it.
- A hole of over 10 s in MPEG-TS timestamps is skipped. With no sound track, one of up to 20 minutes counts as a still screen.
- A still screen with no sound track stays live for as long as its pipe is open or its host answers. A host that stops answering is given up after 5 s, or 3 s for RIST.
- An HLS list may change its codecs, headers and timestamps at any discontinuity, and goes on after what was played whatever becomes of its server. If only the list of its sound stops, the picture stands for a few seconds and then goes on without it.
- An SRT listener measures the round trip at each call, and a caller once at its start. `tlpktdrop` is always on, because libsrt 1.5.1 can hang at a lost packet without it.
