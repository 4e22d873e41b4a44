# Reading the promises strictly, without false alarms

The twelve checks are a page of prose. Turning them into code met a dozen places where the words allow two readings. The rule was to take the one that
a sceptic would, unless no system could pass it. `docs/promises.md` states the result. This is why.

## Where the stricter reading won

| question | lenient | chosen | what the lenient reading would hide |
|---|---|---|---|
| Is a viewer blocked for as long as its old relay is dead? | yes | only until another relay gives it a picture or a refusal | 8 s of anything, after each kill |
| In a gap, does a relay where the viewer only has a seat block it? | yes | only once it has sent a piece | a key after two short faults, one of them on an idle relay |
| Is a joiner blocked for as long as its home relay is dead? | until it has a seat | only until any relay answers | 1.5 s more of redirects to dead relays |
| Does a block after a refusal touch the gap? | yes, since the gap runs to the next picture | no, the refusal ends the wait | refusals 8.4 s after a kill, for every viewer that asked again and whose home was dead |
| When does a block that never ends start? | at the last picture, if that is later | at its own start, if that picture was already on its way | the playout delay, up to 0.3 s |
| Does a relay's partition block all its viewers? | yes | only if it cuts a link of their path | any freeze during an unrelated partition |
| Is a viewer that its relay calls a member a member? | yes | only if declarations also count it | a root that cites nobody, so that check 3 is empty |
| What is an anchor? | what the encoder labels so | any spine frame that skips its forerunner | a relabelled anchor |
| What is a key, at the gate? | what the relay labels so | what the encoder made as one | a relabelled delta |
| What is a report, in check 10? | reports of holdings | every message upward | feedback that grows with the audience |
| Who "causes" a key? | cannot be told | every key needs someone who was owed one | keys on a timer |
| Is the p99 delay over all viewers? | yes | for each viewer | one viewer in a hundred always late |
| Is a folder with no lab notes a pass? | yes, on safety | an error, unless `--safety-only` | deleting one file to pass checks 5 to 8 |

## Where the letter seemed not to stand

Two of these were later [taken back](checker-to-the-letter.md).

- **Pictures in flight.** A `rebind` takes no time, and the playout buffer goes on for 100 ms or more after it. By the letter, the gap that follows is
  touched by no block and owes 500 ms. So a severe block was made to touch each gap that opened with a picture captured before it.
- **J started again when a killed encoder was back.** A joiner that has waited 2 s when the encoder is killed may have to wait 2 s more for the first key of the
  next run. At first any severe block gave a join the bound of check 6, and that hid a real fault after a pause of the encoder.
- **A viewer that loses its own relay while a second one feeds it** sees no gap, so check 5 would forbid the key that check 4 demands. At first a severe block on any
  relay where it had a seat earned it any number. The promise now settles this: one key, and only for the relay that counted it.
- **A viewer that is stalled or offline for good** can be shown nothing, and counts as having left.

Tightening the readings on interrupted joins and on idle seats failed no test, and none of the scenarios with server faults. It failed 3 more of the search's first 600 seeds,
each a join across a fault of its relay, and their timelines show real waits of 53 ms to 4 s over J.

## Passing while frozen

Release 0.2.0 held ten checks in `full-pause` while viewers saw nothing for 34.9 s. Each excuse was sound alone: a block excused the first 2.5 s, and a refusal
ended the wait. Check 11 takes the refusal away as an answer, and check 12 and the raw gaps take away the servers' blocks. Both reuse one timeline for each viewer,
judged a second time with only its own blocks, so check 8 is not written twice. On the records of 0.2.0, check 11 finds 5 viewers in `full-pause` (seed 1). The
new checker finds nothing in that release's records of `faults.json` or of the search's kept scenarios, all of which the old one passed.

| question | lenient | chosen | why |
|---|---|---|---|
| Is a relay lost for good a fault for check 11? | no, it is "ignored" | one that ends as it begins | A newcomer could otherwise take the last seat from a viewer whose relay died. |
| Does a dead parent block a relay that its spare feeds? | yes, it carried the stream | only while every path is blocked | The lenient reading excuses exactly the faults that a spare is there to hide. |
| How long does a killed leader block? | until it is back | until the next run's first frame | It would excuse every gap for the rest of the run. |
| When does a picture "go on from a key"? | when a gap ends in a key | when a displayed frame descends from a later key | A key can replace the chain with no gap at all. One that repeats a held picture starts no new descent. |
| Whose seat is a viewer that is sent pieces but never admitted? | nobody's | that relay's, by its bytes | A spare could serve any number for free. |

The second row paid at once. In search seed 139 a viewer on a relay that only its spare parent fed confirmed every frame and displayed none for 1.3 s. The lenient
reading calls that time blocked.

Adding up each viewer's share of a whole second, as the promise reads, was rejected on paper: one viewer leaves at 0.1 s, another takes its seat at 0.5 s, and a
relay with one seat has two. The shares are taken by the second and added up at each moment.

The age is weighted by time. Sampling it would cost about 300 histogram buckets for each picture, so the histogram counts only where each stretch of ageing starts and
ends, and is exact at the edges of its buckets.

Frames used to be ordered by one encoder's log. With a deposed leader that goes on making frames, "the next frame" and "a later picture" both need capture times
across runs, and the captures that two leaders share must be paid for once, or `bytes_ratio` would fall for free.

## Against the second checker

Both checkers judged one simulated run of each of the 24 scenarios in `tools/outside_check`. Where the second one found more, the reason was one of these. The first two have since been mended.

| its clause | why `holdfast check` passes |
|---|---|
| `join.interrupted`, across a killed encoder | J starts again, as above. By the letter these joins are 50 to 825 ms late. |
| `membership.left_out` | Declarations may leave a healthy viewer out for 1,500 ms. |
| `membership.same_session` | A relay is dropped when its session ends, not when one declaration skips it. |
| `return.late`, for a stale picture | It counts again a wait that a refusal or another relay's picture has already ended. |

## False alarms, and what they taught

The hand-built records passed almost at once. Every real bug in the checker was found by simulated runs and the random fault search.

| false alarm | cause |
|---|---|
| "no member for 1 ms" at each kill | A relay was taken to die at its last event, a moment before the kill. |
| "counts again without a key" after a clean handover | The parent ends the session a millisecond before the child records the handover. |
| "took the seat of viewer 3" | The seat was that of its life before a reload. |
| "3 of 77 frames late", for a joiner whose home relay was dead | The rule on pictures in flight cut its catching up short, and no new window was opened. |
| a gap of 2.4 s "with no block", for joiners | The first cure for that went too far: a joiner can be given a picture from an encoder that has just been killed. |
| gaps of 1,171 to 1,527 ms under check 5 | The viewer had been handed to a relay whose hub had just died. That relay had sent it nothing, so it was not taken to carry the stream. |
| "reads slot 5, which does not hold its reference", in 3 of 300 seeds | A leader also verifies its own frames, and the checker refilled its slots from the key. |
| gaps of 1.3 to 1.9 s "with no block", while the encoder was cut from every relay | The relays had given the encoder up, and named only each other as parents. A path that ends in such a loop now hangs from the counted parent. |
| a gap of 716 ms "with no block", behind a partition | A relay that the viewer had left went on sending, and was taken to feed it. |
| a key for a viewer that "had a picture", and had never had one | It was seated after a refusal without asking again, so no wait was open. |

The first two are two nodes' views of one moment. The wrong guess was that exact simulated time would make such boundaries exact.

Reading the timelines of what was left, in 400 searched seeds, showed real faults in the cores: a viewer that left a working relay for an old one that
had just woken, viewers that never left a relay which could speak but not hear, and promotions while the common frame was over 4 s old.
