# A caption was shown after later ones when a split healed

The project's own check found it.

**Cause.** A side cannot tell a late line from a lost one, so after 5 s it shows the next. The late one was shown when it came.

**Fix.** A viewer puts a line only into its transcript if it has shown one that follows it, or one that was posted over 5 s later. Showing every line in order would stop the captions for the whole split, which [was built and undone](k07-captions-lost-or-out-of-order.md).

**What the first fix broke.** It compared ages, so a line that had waited in a socket made the next one look late. Two readers found that. It now compares times on the source's clock.

**Test.** `Captions.LinesThatWerePostedToTwoSides…`. As an expected failure it had asked for both lines in order, which no viewer can give without stopping. It now asks for the exact lines shown, and for all in the transcript.
