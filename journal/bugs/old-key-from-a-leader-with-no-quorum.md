# A joiner was given an old key by the side of a split that must yield

**Found by** playing `even-split` on other seeds. It is a regression of [K32's](k32-the-relays-wait-for-a-key.md) wait of 0.7 s (632075b), and was never released.

**How it showed.** On 8 of 24 seeds, against none before, one or two viewers needed a key when the split healed, and some froze for up to 1.9 s.

**Cause.** The standby began to lead its half, where it could get no majority for a key. A leader says `keys_blocked` only after 1 s, and an old key stood in after 0.7 s.
So a joiner of that moment got the losing side's picture. Before, it was turned away after that second, and went to the side that keeps the lead.

**Fix.** The leader says `lacks_quorum` at once, and the short wait does not apply while it does. Nobody is refused any sooner, since a new leader's relays may still be on their way.

**Test.** `KeyFence.KeepsKeysApartWhenTheEncodersNameOtherVoters` had failed for this reason, and had been changed to let its first joiner have a picture. It is again as it was in 83e4f6d.

| seeds that fail | before | after |
|---|---|---|
| `even-split`, 101 to 124 | 8 | 0 |
| `search --encoders 2 --split --no-tree`, 500 from 61,000,000 | 129 | 128 |
| of those, with a gap | 75 | 73 |
| with a late join | 31 | 33 |

Fourteen other saved scenarios of splits and old keys fail on as many of 12 seeds as before.

**Cost.** Under a leader with no quorum, a joiner waits up to 1.9 s for an old key, as before 632075b. That made the two further late joins.
