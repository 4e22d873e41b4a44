# The pages: whose fault is it?

## The problem

When students complain, a frozen source, a dying relay and bad Wi-Fi all look alike on a chart: freezes rise. The
operator needs the cause, and has minutes.

The first fleet page (ee2a1f2) had no traffic of its own. It read the merged reports of the encoder's children, and gave each
symptom to the first cause that explained it. Real faults showed that this is guessing:

| fault | it said |
|---|---|
| a relay paused for 1 s, or the encoder for 4 to 9 s | the students' links, or healthy relays, were at fault |
| one student on WebSocket lost 12% | the relay was at fault, since TCP shows no loss and one viewer can freeze as often as ten |
| relays behind a hub died | all was well; 63 of 75 relays were not on the page |
| the tree regrouped | up to 48 healthy relays were gone |
| a relay stayed dead | all was well, after a minute |

Blame by elimination is wrong whenever the true cause leaves no trace, and a pause of 1 s leaves none in a sample a second.

## What was chosen

**Each server gives evidence about itself.** A process knows exactly when it stood still, from the gap between two wakes of its
loop. A relay knows when it had no parent, and how many *different* viewers froze. It repeats its last pause and its last cut in every call, so
no loss hides them. The only inference left is that a silent relay is down, and that a cut which overlaps another server's
stop is that server's doing. That is decided once, after the time that it takes to notice a death.

**The news goes straight to the encoders**, in one datagram of at most 240 bytes with no session. Only this was built.

| way | for | against |
|---|---|---|
| merged up the tree | the root hears only its children | the news stops when the tree breaks, which is when it is needed; a relay with no parent cannot say so; the standby hears nothing; by arithmetic, 4 messages a second hold 4 to 12 relays with their addresses, and a hub has 64 |
| the encoder polls each relay's admin listener | no new message | those listeners are on loopback by default, and an unlisted relay's is unknown |
| **a call to each encoder** | the same in a star and a tree; the standby has the whole history when it takes over; no core changes | the root's work grows with the fleet, unless the calls slow down |

The interval is 2 ms for each relay in the fleet, from 0.5 to 5 s. With 1,000 real relay processes on one shared 32-vCPU machine, and no
source, the encoder used 6.3% of a core, against 6.9% with 64 relays and no tree. `/status` was 470 kB and took 17 to 58 ms. Three killed relays,
one a hub, were named 10.4 s later, and no other relay turned amber. That delay is the price of the slower calls. This was one run.

The calls are made by the server around the core, so `sim` does not send them. They are recorded, and count in check 10 of a `trial`.

The verdicts are computed once, in C++, and the page, `holdfast status` and the alert rules all show the same ones. The
encoder keeps 5 minutes of samples, because people open the page after the fault.

**The player** has three pieces of evidence: whether any relay speaks, whether that relay says that it is starved, and how a
request to the join endpoint fails. A prompt failure means that something answered, and a timeout means nothing. It cannot tell a
dead network from a lone relay that hangs, nor a closed port from a network that fails requests at once, so those two cards both say "if other sites work". Asking a
third party's site would settle it, and would tell that party about every lecture.

## Wrong guesses, and traps that were avoided

- **A pause can be measured by the 250 ms housekeeping.** That is sure only past 600 ms, and a viewer counts a freeze at 250. The loop now
  wakes at least every 75 ms, and a gap of 300 ms is a pause.
- **A relay that is starved is the only kind that has a bad uplink.** With a spare parent, one whose uplink is out 1.2 s in every 3 is never
  starved. It now also tells when it was not counted. Sampling that failed too, once such a relay could be counted through its spare
  within one sample, so the core counts the parents that it has had to leave.
- **Freezes can be judged as they come.** Viewers may tell their new relay of a freeze 2 s before the old one is known to be down. A count of frozen viewers must last
  4 samples before it blames anyone.
- **Each freeze is told once.** A viewer tells its spare too, which doubled the count.
- **A call from an earlier process is always a replay.** When two relays had one id and the newer died, the older would have been down for good. Only a
  call that is no newer than one already heard is dropped.
  That let recordings of still earlier processes in; [the reply to each call](whose-link.md) replaced it.
- **`performance.timeOrigin` relates a page's clock to its Worker's.** It is taken from the wall clock, which may be set between the starts of the two. The page
  uses the least difference between its clock and the stamps of the Worker's messages. With `Date.now()`, which came before, a step back of 5 h stopped the sound.
- **A page can read a 401.** A browser answers the challenge with its password dialog, and the script's request waits. The page's own requests
  now get a 401 with no challenge.
- **Warn when a quarter of viewers are lossy.** The healthy demo has 8 of 24, so the card was always amber. Loss that parity
  absorbs is not trouble. It takes most of them, or freezes.
- **Export the fleet's summed counters.** They fall when a relay restarts, which Prometheus would read as a reset to zero
  and then a jump. The encoder adds up each relay's rises instead.
- **A pinned certificate always has 7 days left.** It is made a term before it serves, so it has between 7 and 2, and the alert at 6
  would have fired on four days in five. The rule leaves pinned relays out.
