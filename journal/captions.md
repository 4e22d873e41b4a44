# Live captions

## The problem

A lecture with no captions is closed to a student who cannot hear. Each line has to reach every viewer once, in order and with its sound, through the same faults that the picture survives.
Two things limited the design. The seeded tests change with any change in the cores' timing, and check 10 allows a relay only 60 messages of 256 bytes a second to any one server.

## Where a line is posted

| option | for | against |
|---|---|---|
| Each encoder's admin port | No message goes upward. | That port is plain HTTP on loopback. A remote captioner would need two SSH tunnels, and one HTTP call would reach only one encoder. |
| Any relay's public port (chosen) | It has the HTTPS name that the class already uses, and one call reaches both encoders. | The line must go upward within check 10. That is why a line has at most 180 bytes. |

The credential is a token of its own. The SRT passphrase would let a captioning service replace the picture, and the admin token would show it the fleet. A ticket with a role was
passed over because a learning platform signs tickets too, and so could make a student a captioner.

## How it travels

Only the last of these was built. The others were weighed on paper, and have no figures.

- **Inside the sound or the frames.** The timing would be free. But sound is dropped when it is late and inner frames are left out on purpose, and a caption may be neither.
- **A track in the cores, numbered by the leader.** The standby would need the leader's last number, and the two can give one number to two lines during a takeover or a split.
  Acknowledgements would go into every Feedback and Receipt, which changes every seeded run.
- **A stream of HTTP events from a relay.** It needs no core at all. But it is a fourth connection for each viewer, with a failover of its own that takes seconds, and servers still need a way among themselves.
- **A log beside each core, on the links that the core already has (chosen).** Each node numbers lines as it gets them, reads each sender's log with no gap, and drops an id that it has.
  Both encoders pass on all lines, whichever leads. So there is no rule for a takeover, a restart or a change of relay: each is only a new log to read from its start.

The cores gained only calls that list their children and seats, read the stream's clock, say when a moment is heard, and charge a message to the upward allowance. The simulator makes none of them,
and the reports of the 65 scenarios in `tests/lab/sim/found` were the same to the byte before and after.

Receivers acknowledge nothing. A sender repeats its last four lines after 40, 80, 160 and 320 ms, and then twice a second, and a receiver asks only if it sees a gap. So a relay keeps nothing
for each viewer, only the posting relay sends anything upward while nothing is lost, and three copies go out within the playout delay.

## The wrong guess

Reading every log with no gap seemed enough for order, provided that the poster waited for a line to come back before it posted the next. The first seeded test, with 20% loss and a poster that changes
its relay at each line, failed within 60 seeds. A line comes back as soon as one encoder has it. The other encoder may then get the next line first, from the other relay, and win the race down the tree.

Waiting for both encoders does not cure that, since one may be dead or restarting. Sorting by time cannot tell that a line is missing. So each line now names the one before it, and the viewer holds a line
until it has that one, for at most 5 s. With that, 20,000 seeds passed. CI runs 60.

The first layout kept the newest text in sight, so a long post on a phone lost its beginning. Lines now wait below until those above have been read.

## Runs with real processes

- A tree of 70 relays with tickets, 41 of them behind hubs, was sent 60 lines by the command. The hub above the viewer's first relay was killed, the command's relay was paused for 12 s, and the lone encoder was
  down for 2.4 s. Chromium showed all 60 in order, and all 69 living relays counted 60. The pause made a line 2.2 s late, which is the command's patience, and the restart made one 2.5 s late.
- Lines were posted at 20 a second to a fleet with a standby, and one encoder was killed. Of 300 posts, 108 were taken and shown in order, and the rest got 429. The posting relay sent at most 39 messages
  a second to one server, as did the other relays, and 105 in all against their 94. The largest had 243 bytes.

[The manual](figures-of-0.7.0.md#captions) has the skew against the sound.

## What is left

- A viewer who is cut off for over 5 minutes misses lines, and a side of a split gets the lines of the other only when it heals. [The bug's file](bugs/k07-captions-lost-or-out-of-order.md) says why.
- No real screen reader or iPhone has been tried. The iPhone's full screen gets the lines as cues of a text track, and only the cues' text was checked, in Chromium.
