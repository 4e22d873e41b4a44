# A viewer counted again with no key, on the word of a relay that the root could not hear

**Found by** the fault search, in seed 42000073 of `--wide` (`membership.no_key`).

**How it showed.** A relay drained while the source had ended, so its viewers stayed on probation at their next relay. It was cut off at 13.10 s, demoted them at 13.44 s, and was killed at 13.51 s. The next relay counted them from 14.71 s, with no key.

**Cause.** A handover for a viewer that is no member ends the probation, since the viewer cannot be lost with that relay any more. The relay gave one as soon as it had demoted the viewer. But the root never heard that report, so the viewer was still a member there when the relay was lost.

**Fix.** The relay vouches as for a member until a later report is known to have had a way to the root (`Stream::reached_root_at`). Such a handover is dated by the last contact with the parent, and runs out.

**Test.** `Search/Found.StaysFixed` with `let_go_unheard_in_a_drain`.

**Cost.** A probation that ends in this way lasts about 0.6 s longer, which leaves each hub on the way time to pass the report on.
