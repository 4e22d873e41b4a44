# A standby whose copy was still arriving ended for good

**Found by** an independent test of the inputs on real processes.

**How it showed.** It stayed "ended" once its copy was whole, so the leader's death lost the rest of the lecture.

**Cause.** It was bound to the leader's place at once, and hurried to its file's end before it had seen that grow.

**Fix, test and cost.** Those of [the skipped lecture](in6-02-next-lecture-is-skipped.md): a short copy is no longer bound.
