# K28: keys that nobody was owed

**Found by** the fault search (`recovery.key_sent`), and the second checker.

| cause | fix | test |
|---|---|---|
| A viewer that came back while the next key was late was sent an old one after 1.9 s, and then the new one too. | One who has watched before is promised 1.5 s more than a joiner, so it waits up to 3.2 s, unless the replay from the old key is quick. Nobody whose replay is quick is sent the new key as well. | `played.old-key` |
| The relay knew the time of a run's first key only, and took no bound voter into account. | It goes by the encoder's `next_key_at`, so an old key stands in at once when the new one is known to be too late. | none of its own |
| A lost session took every viewer's key, and cancelled every key on its way. | Only those that the root may still be counting lose theirs, and those on probation. | `Members.OnlyThoseThatTheRootMayBeCountingLoseTheirKeysWithTheSession` |
| A viewer that needed a key to be a member replayed for seconds, and was then sent the key. | It goes on from that key if that is much quicker. | `Recovery.GoesOnFromAKeyThatMustBeSentInAnyCase` |
| After an outage of its uplink, the browser sent nothing on the counter's old connection for seconds more. A spare fed the viewer, which took the counter for lost. | After 2.5 s with no answer it dials the counter once by WebSocket. The relay then ends the silent seat, and goes on counting. With 120 viewers whose uplinks fail for 1.4 to 8 s, needless keys on three seeds fell from 46 to 18. | `Carriers.CostNoKeyWhenTheCountersConnectionStaysShutAfterAnOutage` |

**What failed in that last fix.** The viewer first closed the old connection as soon as the new one opened. The relay took that for its leaving, and the keys rose to 58. Dialing every 200 ms gave 16, at the price of more failed WebSockets, and was dropped.

**Tried and dropped.** An old key stood in after 0.7 s whenever its replay was quick. Of 600 seeds it took those with a late join from 18 to 17, and it failed two tests:
a joiner of `shaky-podium` took its key from two relays and then needed another, and one behind a blocked fence was not refused.

**Cost.** A returning viewer on a far link can stay without a picture for 1.3 s longer, in place of a picture that is over 3 s old.

**Still open** (`needless-key`).

- A relay is paused for 1,450 to 1,500 ms. Its session counts the silence from the last message, which is before the pause. Only check 4's allowance could lengthen it.
- A relay is killed just after a viewer has verified a key there, and before it has said whether it counts it (seed 43000402, and one joiner of `rough-day` at a fifth of its size). The viewer and all other servers see the same in both cases. Check 4 demands a key in one, and check 5 forbids it in the other.
  Promoting at once, and not at the next report, would turn most of these into keys that check 4 demands. The student would be sent the same key, so it was not done.
- A far viewer comes back from a long outage at a spare, which sends one step of a replay before it may choose a key. Holding that step back would only delay the picture.
- The speed of a replay is judged before the link has been measured. So a far viewer on a lossy link can take over 4 s to catch up from an old key, or be sent the new one too.
- A viewer whose uplink is 2 s late is sent keys, since a replay would fall ever further behind. The last is chosen on round trips that are out of date, just after its pictures are back (`bloated-uplinks`, by 7 ms; `backup-upload`).
  Sending no key into such a queue would pass the check, and leave the student with a slide show that is up to 17 s old. We did not.
- After a long block the player shows one old frame that was held on the way, and then needs a key for the new run (seeds 7400437 and 7400384).
