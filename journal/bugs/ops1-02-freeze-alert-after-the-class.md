# ops1/02: `HoldfastManyFreezes` fired after the class had left

**Found by** an independent test of the operator's tools.

**How it showed.** 14 of 45 students froze once each. Two minutes after they left, the alert said that the average student had frozen.

**Cause.** The rule compared 5 minutes of freezes with the audience of this instant.

**Fix.** It compares them with the largest audience of that time.

**Test.** The instance `left` in `tests/operations/alerts_test.yml`.
