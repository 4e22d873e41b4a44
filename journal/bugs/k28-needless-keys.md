# K28: keys that nobody was owed

**Found by** the fault search (`recovery.key_sent`), and the second checker.

| cause | fix | test |
|---|---|---|
| A viewer that came back while the next key was late was sent an old one after 1.9 s, and then the new one too. | One who has watched before is promised 1.5 s more than a joiner, so it waits up to 3.2 s, unless the replay from the old key is quick. Nobody whose replay is quick is sent the new key as well. | `played.old-key` |
| The relay knew the time of a run's first key only, and took no bound voter into account. | It goes by the encoder's `next_key_at`, so an old key stands in at once when the new one is known to be too late. | none of its own |
| A lost session took every viewer's key, and cancelled every key on its way. | Only those that the root may still be counting lose theirs, and those on probation. | `Members.OnlyThoseThatTheRootMayBeCountingLoseTheirKeysWithTheSession` |
| A viewer that needed a key to be a member replayed for seconds, and was then sent the key. | It goes on from that key if that is much quicker. | `Recovery.GoesOnFromAKeyThatMustBeSentInAnyCase` |
| After an outage of its uplink, the browser sent nothing on the counter's old connection for seconds more. A spare fed the viewer, which took the counter for lost. | After 2.5 s with no answer it dials the counter once by WebSocket. The relay then ends the silent seat, and goes on counting. With 120 viewers whose uplinks fail for 1.4 to 8 s, needless keys on three seeds fell from 46 to 18. | `Carriers.CostNoKeyWhenTheCountersConnectionStaysShutAfterAnOutage` |
| A viewer gave its handover up as soon as it was live, up to 0.8 s before its relay counted it. If the relay was lost meanwhile, it had to assume that it had counted. | The relay says `too_soon` until only the key and the viewer's word are lacking, and counts it as soon as it hears both. The doubt lasts one round trip. | `JoinersHandover.LastsUntilOneRoundTripBeforeItCounts` |
| A viewer that had never counted lost its handover when its second relay failed too, or its first restarted. | It takes the handover along, and shows it to the restarted relay. | `JoinersHandover.OutlastsASecondRelayThatIsLostAsItTakesIt`, `IsGoodAtANewSeatOfTheSameRelay` |
| Word of a verified key came only after an outage, when the relay had given that key up. | It still earns membership in the same tenure. | `Key.EarnsMembershipThoughWordOfItComesOnlyAfterAnOutage` |

The last three took the seeds with a needless key from 45 to 33 of 700 that we had not traced (from 52,001,000), and those with any failure from 91 to 80.
At first the relay stopped saying `too_soon` only once it had heard of the key. That cost a round trip, and left viewers of a far region out for over 5 s after a relay's loss.

**What failed in the fix of the shut connection.** The viewer first closed the old connection as soon as the new one opened. The relay took that for its leaving, and the keys rose to 58. Dialing every 200 ms gave 16, at the price of more failed WebSockets, and was dropped.

**Tried and dropped.** An old key stood in after 0.7 s whenever its replay was quick. Of 600 seeds it took those with a late join from 18 to 17, and it failed two tests:
a joiner of `shaky-podium` took its key from two relays and then needed another, and one behind a blocked fence was not refused.

**Cost.** A returning viewer on a far link can stay without a picture for 1.3 s longer, in place of a picture that is over 3 s old.

**Still open** (`needless-key`).

We sorted the 74 such seeds of 1,500 (from 51,000,000) before those three fixes. The counts below are rough, since some seeds have two causes.

- A split heals, and the yielding side's viewers need the other's picture (16 seeds). That is `healed-split`.
- A block of 1,400 to 1,500 ms, or shorter ones with a restarted encoder that does not lead yet (12). A session counts the silence from the last message, which is before the block. Only check 4's allowance could lengthen it.
- The relay that sends the key that check 4 demands is paused or cut off before it has arrived (8). Check 4 still demands one, and the checker allows a second only after a kill. No system can avoid that.
- A viewer is away for seconds, and its counter is lost meanwhile (9). It needs a key if the loss came before the counter dropped it for trailing, and must get none otherwise. Nobody that it can ask knows which.
  The encoder does know when it last heard that relay, so a cure is possible if it told the fleet. We did not try that. Sending a key at each such return, before the first picture, would pass the check and cost students more keys.
- A relay is lost within the one round trip in which the viewer's word is under way (about 1 seed in 300). [The checks conflict](../conflicts.md#a-relay-that-is-lost-as-it-begins-to-count-a-viewer) there.
- A far viewer comes back from a long outage at a spare, which sends one step of a replay before it may choose a key. Holding that step back would only delay the picture.
- The speed of a replay is judged before the link has been measured. So a far viewer on a lossy link can take over 4 s to catch up from an old key, or be sent the new one too.
- A viewer whose uplink is 2 s late is sent keys, since a replay would fall ever further behind. The last is chosen on round trips that are out of date, just after its pictures are back (`bloated-uplinks`, by 7 ms; `backup-upload`).
  Sending no key into such a queue would pass the check, and leave the student with a slide show that is up to 17 s old. We did not.
- After a long block the player shows one old frame that was held on the way, and then needs a key for the new run (seeds 7400437 and 7400384).
- Such a viewer can also take over 4 s to catch up once its uplink is well again. In the one case that we read, each new key took the place of an unfinished one, and the last was then starved by a replay of 17 s.
  a11951b shows it on seed 2 of `backup-upload` (6.3 s), and not on seeds 1 and 3. With [the wait for a small key](k03-key-before-the-loss.md) some keys are made one spine step later, and seed 1 shows it (4.3 s). No cure was tried.
  We kept that wait, since the bug that it cures broke check 4. `FullUplinks` now expects one such viewer in that scenario, as `slow-catch-up`.
