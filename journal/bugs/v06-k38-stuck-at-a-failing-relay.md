# A viewer is stuck at a relay that keeps failing (partly fixed)

**Found by** the fault search (K38), on 5 of 2,000 fresh seeds.

| seeds | cause | outcome |
|---|---|---|
| 8150238 | A joiner's relay ran for 0.3 s in each 1.7 s, and the other was full. Each waking cancelled the pending refusal, so the joiner never had a picture or an answer. | Fixed. After 5 s with no first picture, it takes the refusal while its relay is silent. |
| 7500915, 8150486 | The same, but the viewer gets some pictures of 3 to 6 s ago in each good moment. | Open. |
| 8140229 | The standby has only a still image, and the leader is lost with its site (K39). | Open. |
| 8180044 | One relay hears no server, and the other restarts and closes every connection to that lecture. | Not traced further. |
| 8190301 | | Not traced. |

**Why the second kind stays.** Its page already gives [the true reason](../stuck-viewers.md#a-failing-relay-in-a-full-fleet), and check 6 counts that only if the viewer also gives up its seat. We weighed three cures and built none.
Giving the seat up costs the student the only pictures to be had. Giving it up only while the relay is silent, and taking it back as that wakes, would pass the check and change nothing on the screen.
A key at each waking would bring a near viewer closer to live, but check 5 forbids it after breaks of under 1.3 s, as in 8150486, where check 7 forbids the refusal too.

**Test.** `AJoiner.WhoseRelayKeepsFailingInAFullFleetIsRefused`. The rest stays marked `stuck`.
