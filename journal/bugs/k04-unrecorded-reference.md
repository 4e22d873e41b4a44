# K4: a standby predicted from a frame that it had no record of verifying

**Found by** the fault search, in seed 7000455.

**How it showed.** Check 2 failed for a standby that had led for 39 ms.

**Cause.** It was still replaying the spine when it took the lead, and recorded no frame that it decoded while it led. It had verified the frame, so no picture was wrong.

**Fix.** It was fixed before 0.4.0, in de22423, which records them all. The list of known bugs took it from an older note. The seed holds in 0.4.0.

**Test.** The finding `standby_leads_in_mid_replay` in `tests/lab/sim/found_test.cpp`.
