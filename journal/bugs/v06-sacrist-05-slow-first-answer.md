# Control's slow first answer moves a pause

**Found by** an independent test of the recorders (sacrist/05). It is open.

**How it showed.** A lone recorder that had missed a pause started with a clock a minute fast, and control's first answer took 1.7 s. The pause was placed 1.7 s early, and a public caption was lost, in 2 runs of 3. Stalls of up to 5.8 s kept no private caption.

**Cause.** By reading. A fast clock is clamped to the far end of the answer's span, and a pause keeps its first placing.

**What was tried.** No fix, for want of time. A missed pause could wait for a quick answer, but what is private must be hidden meanwhile.

**Test.** None in CI. The script in `tests/finds/sacrist/` shows it.
