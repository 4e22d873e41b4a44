# A relay with an old disk answered from it

**Found by** the campus's own check under faults.

**How it showed.** With control down, it invited students to ended lectures, and turned those of newer ones away.

**Cause.** Only control handed out bulletins.

**Fix.** Until control first answers, a relay asks the others for a newer bulletin, and checks control's signature on it. It holds joiners meanwhile.

**Tests.** `operations.lost_disks`, which was expected to fail.

**Cost.** Two new messages between relays, which release 0.6.0 does not answer. A relay that reaches neither control nor a relay with a newer bulletin still has only its disk to go by.
