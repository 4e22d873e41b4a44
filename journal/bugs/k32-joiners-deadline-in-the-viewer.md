# K32: the viewer spent a joiner's deadline on clocks of its own

**Found by** the fault search, in the classes `no-quorum` and `fresh-start`.

**Cause.** The viewer waited 1.5 s from the first word that no key can be made, and held a first picture back for company until 2.2 s after its welcome. Neither counted from when it had asked.

**Fix.** Both waits now end by the promise, which counts from asking. If that time had passed before the wait began, as after a block, the wait is as it was: haste would only bring a needless refusal or a gap.

**What is left** (`late-join`). Of 20 late joins in 500 seeds, these cured about one in ten. In the others that were traced, the key itself came too late, which the viewer cannot mend.

**Test.** `played.no-quorum`, whose joiner is now refused in time, and `ThePresenter.HoldsNoFirstPicturePastThePromiseThoughTheSeatIsNew`.
