# Two recorders' copies stayed of unequal length

**Found by** `operations.recording`, once, in the sanitized build on a busy machine. Both archives were equal and both copies whole, but their lengths differed for 90 s.

**Likely cause.** The run was not kept, and about 50 more did not repeat it. Under ten entries from a twin do not have a copy made again. Since [a returning recorder fetches the end from the relays](v06-almanac-04-restart-after-the-end.md), it can have a last entry that its twin lacks: in 2 of 5 runs the twin took one entry after the end. If that is the last sound, the twin's copy stays shorter.

**Fix.** Once a lecture has ended, any sound or picture of its last second has the copy made again.

**Cost.** Such a lecture is coded a second time, while students play the first copy. We did not measure how often.

**Test.** `TwoLibraries.EvenOneSoundAtTheEndHasTheCopyMadeAgain`.

## What remains

An independent test (cantor/03) found copies 40 to 184 ms apart in 4 of 11 runs, after pauses of over 10 s. A long gap is cut to 1 s, so one fetched entry at its edge moves all that follows, and under ten do not have a copy made again. No fix was tried, and only that script shows it.
