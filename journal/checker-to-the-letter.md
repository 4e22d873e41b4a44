# Taking the checker's excuses away

A review of release 0.3.0 found some two dozen places where a run could pass although it broke the text of the promises. Most had been added one at a time, each to silence
what looked like a false alarm. Together they let a viewer stay a minute behind, or freeze for good, with checks 7, 8 and 11 content.

## Method

The cores were held at 0.3.0, and about 90 runs were recorded once: the fault search's kept scenarios, the known faults, and fifth-size lectures. Every excuse was then removed
at once, and the same records were judged before and after. The timelines of a sample of the new failures were read, to tell the system's faults from the checker's.

The guess was that the literal reading would fail nearly every run with a fault in it. That was wrong.

| excuse removed | runs that it had hidden a failure in |
|---|---|
| a severe block also touched the gaps after pictures that were on their way, and was as long as its whole event | 5, with gaps of 543 to 1,819 ms |
| any number of keys for 5 s after a return, and keys for a kill of any server above | 10, and `faults.json` with 10 keys |
| declarations could leave a healthy member out for 1,500 ms | 1, in which two encoders depose each other. Later also `distant-campus`, where the root skips a whole relay for one slow member. |
| a first picture older than a kill never had to be live | 1, in which ten joiners stay 58 s behind |
| a relay's own word that it had handed a viewer over | none of those, and 1 of 160 searched seeds |
| J started again with a killed encoder | none of those. In `small-fleet.json`, with the other mends, late joins rose from 44 to 99. |

The rule on pictures in flight had also existed so that a stale picture could not satisfy check 6. The new rule that
nobody is stuck does that job directly.

## The one excuse that came back

With keys allowed only inside a gap of check 6, 13 of 160 searched seeds failed (commit dd3155d). Three of the five that were read had one shape. A viewer sleeps, or its relay is killed before it has been counted. It is
fed deltas by another relay at once, and a key follows 1.5 s later so that it may count. Had it waited for that key with a frozen screen, it would have passed.

A checker that prefers the longer freeze would push the cores the wrong way. So a severe block earns one key, within the J + 1,500 ms that check 6 allows for it, and only if
none was sent in the gap. `faults.json` then holds, and 6 of the 10 runs still fail, among them keys after a voluntary move and after a pause of under 1,500 ms.

## Stuck, and calm

A route is worked out from the scenario's faults alone, by a search over the pairs that no partition cuts. Using the tree that the relays had built was rejected, since a fleet
that fails to find the one way through would then excuse itself. The search runs only for a wait of 10 s or more, and once for each calm, so it costs nothing in a healthy run.

Check 11 had been switched off by four pauses of 10 ms, which joined all faults into one of over 30 s. The promise now asks for a second pass in which brief faults are not joined. It does not say what a
brief fault in the middle of a long one owes. Judged wholly by itself it would demand a picture before the long one has ended, so its wait starts when that does.

## Holes in the sound

"A wait of over 25 ms between two packets" can mean 25 ms of silence, or 25 ms from start to start, which is 5 ms of silence. A listener hears 5 ms as a click, so the stricter one was taken.

## Thousands of takeovers

A run of 1,400 s with 2,890 takeovers took the checker of 0.3.0 43 s of CPU on a busy machine, and 33 s after the mends above. The profile had three causes: each frame was found by scanning all runs (37%), each block sorted its relay's
blocks again (30%), and each frame looked for its successor in every later run (7%). With an index and two caches it takes 4 s, and the report is the same byte for byte.

## Two leaders

The second checker flagged a key at the heal of a split that this one passed. The first guess was the allowance for one key after a severe block. That was wrong. This checker knew one leader for the whole
fleet, the newest. So every viewer of the other leader counted as cut off for the whole split, though it watched at 30 frames a second, and earned a key and 5 s outside the membership at the heal.

Each relay now has its own leaders, read from the frames that it sent. On `clean-splits` the two checkers then name the same two gaps, four keys and two viewers left out. Of 150 searched seeds, 17 failed before.

The first form of this was too harsh. When the old leader was killed, its side was blocked only by the last half second of the cut, and a gap of 1.7 s went to check 5. A replaced leader's fault now
counts until the new one can reach the relay.

The key after a lost relay was also granted twice: once in the gap, and once more after it. A key that the viewer has confirmed since the loss now uses the allowance up.

## Three false alarms

| alarm | cause | now |
|---|---|---|
| A viewer counted again with no key. | Any demotion in a relay's last 100 ms was taken for a drop with that relay, even one that the encoder had heard. | Only one that the parent had not heard is a drop. |
| Late pictures after a stall, on separate hosts. | With a clock error the stall also touched the gap after its first picture, which ended the catching up. | Only a later block ends it. |
| A key after the loss of a relay that had long been degraded. | The loss was dated from before that relay counted the viewer, so the allowance was over too soon. | It begins with the membership at the earliest. |

Both checkers then judged the 35 of 240 searched seeds that failed here. The second failed 30 of them too. Of the other five, one was the third alarm above, and one is a join 5 ms past J, which was not traced.
Three are keys that the letter forbids: after a pause of 1,478 ms, to a joiner that already had a picture, and a second key after the first was cut short. The second checker also failed check 2 in two seeds,
where viewers went from a short-lived epoch to a later term of an older one. That term began later, so this checker passes it.

## The key after a severe block, again

By its letter, check 5 allows no key in a gap that no block touches, so that allowance is kinder than the promise. Without it five seeded tests fail. The four that were read have two shapes.

| shape | where |
|---|---|
| After a long stall or a full uplink, the viewer shows a queued picture and is sent a key to catch up, 0.2 s later in the one traced. | `bloated-uplinks`, 21 keys; `backlog`, 4 keys |
| The viewer is no member yet when its relay is killed or blocked. Deltas bring its pictures back, and a key follows so that it may count. | `refused_with_a_key_in_hand`, `far_viewer_is_left_on_tcp` |
