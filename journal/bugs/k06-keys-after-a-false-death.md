# K6: keys can be under 2 s apart after `declare-dead` of a living encoder

**Found by** reading the design.

**How it shows.** The operator declares an encoder dead that is only cut off. Both sides then make keys, 20 ms apart in the test.

**What is fixed.** The command went only by the encoders' own link. It is now also refused, and a declaration ends, when any relay that this encoder hears is fed by the other. `KeyFence.BelievesNoDeathOfAnEncoderThatARelayStillHears` shows that.

**Why the rest cannot be.** In a clean split, no message crosses. The side with most voters cannot know of the declaration, so it must give each joiner a key within 2.5 s, at any time. The other side then has no moment that is surely 2 s from all of those.
Taking turns by the clock would need turns of over 2 s each, always, and so would break check 7 in a healthy fleet. The same holds for voters that are changed behind a split: no server keeps the old list on disk, so each side has a majority of all that it knows.

**Test.** `KeyFence.KeepsKeysApartAfterAnEncoderThatIsCutOffWasDeclaredDead`, marked `keys-after-a-false-death`.

A second reader [tried to refute this](../conflicts.md), and could not.
