# A WHIP presenter who crashed was locked out for 30 s

**Found by** an independent test of the clients.

**How it showed.** The next call got 201, and was never shown.

**Cause.** MediaMTX keeps a dead session for 30 s, and a path has one publisher.

**Fix.** The ingest host hangs up on a session from which no byte has come for 4.5 s, or for 2.5 s once somebody else has called with the key. A browser with a still screen and no sound goes on sending reports, and stayed on for the 24 s that it was watched. Letting a new publisher override the old would have let a second presenter in.

**Test.** `test_a_browser_presents_by_whip` in `operations.halls`.
