# Showing that the checker can fail

A checker that has only ever passed proves little. Hand-built records test its clauses, but not that a real bug leaves the trace that a clause looks for.

## Options

| option | against it |
|---|---|
| switches in the cores, compiled out of releases | dead branches all through the code that most needs to be read, and one build flag from shipping |
| patch files | they break whenever a nearby line moves |
| a full build for each variant | minutes each |
| **a short replacement, and only the objects that it reaches** | it must be updated when its own line changes |

`tests/mutants/run.py` takes the compiler's commands and dependencies from the finished build, compiles the changed files from a copy, and links them ahead
of the real libraries. A mutant takes about 8 CPU seconds, most of it compiling. A mutant is caught only if the *named* check fails, in the
expected words, on a seed where the sound program passes it. A crash does not count.

## What catches what

| check | mutants |
|---|---|
| 1 `references` | gate left open; gate trusts transport ACKs; feedback is not numbered |
| 2 `checksums` | viewer keeps lost pictures; encoder overwrites a reference; shared key keeps the pin; standby goes on from an unverified frame; restarted encoder skips part of the chain |
| 3 `common` | root takes any relay's word; anchor from an uncommon frame; guest promoted without the reported frames; report names an old view; members outlast a stuck common frame |
| 4 `membership` | relay restarts with stale holdings; stalled viewer stays a member; moved viewer needs no key; nobody is promoted; guests hold nothing back; declaration cites nothing; root skips no session; empty relay does not abstain; nothing pinned when all abstain; oldest candidate evicted |
| 5 `recovery` | key in place of replay; slow replay; anchor keeps bypassed candidates; key resets a live decoder; new relay fetches no spine |
| 6 `return` | no key for a lost decoder; standby leaves everyone stuck; stream stops after twenty seconds; leader takes new terms for nothing; leader keeps a term that is too low; relays never change runs; shut fence refuses nobody |
| 7 `join` | relay ignores its seat limit; silent refusal |
| 8 `no_hiding` | spine only; long playout buffer; anchor of any age |
| 9 `key_frames` | limiter forgets across a restart; limiter overlooks a pause; key needs no votes; one relay's vote is enough; voter consents to both; restarted voter does not sit out |
| 10 `merging` | relay reports too often |
| 11 `seats` | newcomers take owed seats, with and without brief faults after the long one; restarted relay expects nobody |
| 12 `masked` | standby never leads; takeover with a shared key; membership key replaces the picture; new term costs a viewer its pictures; no spare parent; no spare relay; spare relay is asked late |

Two mutants have to invent what the cores lack. A core never sees a transport ACK, so that mutant takes each frame as acknowledged one round trip after
sending, on a link with no loss, and writes it down as a confirmation. Only the viewer's own record exposes it. A relay has no disk, so a static table
stands in for one.

## What the survivors showed

On the first try 9 mutants survived scenarios of ordinary stalls and kills. None was the checker's fault. Each showed how narrow the case is that its
rule guards.

| rule | what it takes to need it |
|---|---|
| The root skips a session that trails | Relays demote first, at 1,350 ms. Two relays must each be cut off just before demoting, 600 ms apart; then a viewer is counted while it trails by 2.4 s. |
| The oldest candidate is never evicted | A new stall every 100 ms. Then nothing is common for 10 s. Since relays drop their members when the common frame is 3.7 s old, it is check 4 that fails, and not check 3. |
| An empty relay abstains; if all do, the newest frame is pinned | The first viewer must come late. |
| An anchor retires what it bypasses | It is enforced three times: in the encoder's candidates, in the relays' reports, and by allowing no second anchor before the first is common. The mutant removes all three, with an anchor wanted at every step. |
| A key does not reset a live decoder; a new relay fetches the spine | Far viewers, and a restart while others are joining, so that the cached key is old. |
| No anchor from 60 captures back | It survived 12 seeds at the usual periods: on a still screen with a period of 24, anchors reached back 48 captures. It is caught with the period fixed at 20. So the rule is a guard for some periods, not a daily need. |
| A guest near the live edge holds back new reports | **The design has made this nearly unnecessary.** The period is longer than any promised round trip, so a guest at the live edge is under one step behind and soon holds all that is reported. With round trips from 200 to 740 ms the mutant failed nothing that the sound program passed. With the period fixed at 8 and round trips of about 240 ms, far guests miss the 5 s limit without it. It stays, as it costs one line. |

The synthetic codec stops the program when a frame reads the wrong slot, before the checker can see it. Those two mutants switch that off, since a real
codec would give a wrong picture and no error.

## With spares and a standby

The new design broke the patterns of 12 mutants. Of the old and new ones, 8 then survived, and again none was the checker's fault. Mostly a second guard
had taken over the job, so the mutant or its scenario had to get past that one too.

| mutant | why it survived | what catches it |
|---|---|---|
| limiter forgets across a restart | A restarted encoder goes on from a relay's cache and needs no key. And check 9 counts only keys that a relay accepted, which a kill 100 ms after the key prevented. | The encoder and every relay die 500 ms after a key. The next key then comes 1,203 ms after it. |
| moved viewer needs no key | A seat that begins as a helper forgets what its hello claimed. | The relay takes every viewer with a picture as handed over. |
| oldest candidate evicted; members outlast a stuck common frame | Four candidates at a period of 12 span 1.6 s, longer than a member may trail, so the slots do not run out. | The period of 8 that large spine frames get. |
| newcomers take owed seats; restarted relay expects nobody | After a fault of 4 s, 12 watchers on home links were all back before any of 20 newcomers. Newcomers are also made to wait, apart from the count of held seats. | Far watchers against 60 wired newcomers. The first mutant takes everyone for a watcher, under a pause of 12 s. The second forgets the audience that the root told it of. |
| no spare relay | With the search for a spare removed, gaps stayed under 220 ms, apparently because a join's racing dials leave a connection over. | Every waiting connection is closed. Of 20 far viewers at a paused relay, about half then freeze for over 500 ms. |
| relay takes an old term | See below. | A unit test, `tests/relay/fence_test.cpp`. |

**No check needs a relay to refuse a deposed leader's frames.** With that line removed, 300 seeds of the fault search with two encoders gave the same
findings as with it. Nothing failed either under a leader that hears nothing, or a sibling that stays in the old term and goes on feeding. By the code, four
other things come first: a relay closes its session with the old leader, it sends a viewer the newest spine frame that the gate admits, a viewer refuses an
earlier term, and the votes stop the old leader's keys. The line stays, so that a relay does not pass on frames that nobody can use, but it has no mutant here.

A spare parent shows only when the viewer's own spare cannot hide its absence, so that scenario leaves the other relay no seat. The votes show only when
the fleet is split and both sides have joiners.

## Since relays choose the leader

Three tries to bring back the flapping of `bridge-flap.json` all survived. In the last, one starved relay elects the standby, the higher term always wins, a leader yields to any higher term,
and no relay is told of a bridge. Even then the lead changes twice in the first second and then stays, so no mutant of flapping is kept.
The rule that encoders start to lead at most once is shown instead by a leader that takes a new term every second, and by the cores of 0.3.0, which start 20 times in 10 s of that case.
