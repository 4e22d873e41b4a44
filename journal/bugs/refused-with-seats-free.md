# A viewer is refused while seats are free

**Found by** the fault search, on seeds 92000501 and 92000801. We took it for a false "Full", and named it so.

**What happened.** No relay said "Full". All four refusals gave the reason that no key frame can be made, which was true when each relay's news was sent.

| seed | the leader's votes |
|---|---|
| 92000501 | The standby was dead or cut off. Of three voters, one lost 79% of its packets, and one was cut off and then killed. |
| 92000801 | Both encoders led. Of two voters, one was paused, and the other was 0.7 s away in each direction. |

The search allows refusals only where it splits the fleet on purpose. Here its random faults added up to a split.

**The conflict.** Take two encoders, `refusals: none`, and a split that lasts. Let the newest key be too old to lead to a live picture in time.

1. In run A a viewer asks on the first side at time T, and nobody on the second. In run B it is the other way round.
2. Check 6 demands a picture or a refusal within about 4 s, and check 7 forbids the refusal. So each side makes a key within 4 s of any request.
3. Let a viewer ask on both sides every second. Neither side can tell that from A or B, so each makes a key at least every 4 s.
4. Check 9 wants all those keys 2 s apart. The sides would have to alternate exactly for as long as the split lasts, with no message between them and clocks that drift.

So some run fails. A second reader agreed that the answers were true, and that the argument covers only splits that last. It does not show that these two seeds must. A viewer that put its answer off for longer would pass them, but it cannot know that the split will end, and is then late wherever it does not.
Where the viewer is not blocked the bound is J, about 2.6 s, and no alternation fits at all.

**Splits that end.** The viewer gave its answer up to 0.9 s before it was due, and from a word that could be 0.75 s old. It now [waits, and asks once more](../last-resorts.md) 450 ms before its 2.5 s are over. With only 150 ms, that last request made the answer late on 4 of 10 seeds of `third_site_is_never_dialed`.
Until then, a split that ends later looks like one that lasts, in which check 7 demands the answer. So the argument now covers all but the time that one request may take.

**The choice.** The viewer is told the true reason in time, and asks again.

**Test.** `played.search-92000501`, marked `false-full`.
