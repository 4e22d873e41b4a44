# A caption was shown after later ones when a split healed

The project's own check found it.

**Cause.** A side cannot tell a late line from a lost one, so after 5 s it shows the next. The late one was shown when it came.

**Fix.** A viewer puts a line only into its transcript if it has shown one that follows it, or one that was posted over 5 s later. Showing every line in order would stop the captions for the whole split, which [was built and undone](k07-captions-lost-or-out-of-order.md).

**What the first fix broke.** It compared ages, so a line that had waited in a socket made the next one look late. Two readers found that. It now compares times on the source's clock.

**Test.** `Captions.LinesThatWerePostedToTwoSides…`. As an expected failure it had asked for both lines in order, which no viewer can give without stopping. It now asks for the exact lines shown, and for all in the transcript.

## What remains

The fix keeps the order and gives up "each line": a confirmed line that was overtaken is never shown over the picture. That is the known issue `overtaken-caption`, and `Captions.LinesThatWerePostedToTwoSidesOfASplitAreAllShown` asks for both lines again.
To show every line in order, a side must stop its captions for as long as the split lasts. So a fix is possible, at that price.

`tools/campus_check` excused such a line for a while (b743bd92). Its rule `captions.once` again demands every confirmed line, so a run with a split can fail on it. The rule for the transcript, which came with the excuse, stays.
