# A relay that started before DNS fed no recorder

**Found by** an independent test of the operator's tools.

**How it showed.** After a power cut no lecture was recorded, and `status` and `doctor` passed.

**Cause.** The relay resolved its own name once, and told the campus the empty address if that failed.

**Fix.** It follows its name every 2 s, and reports a fault while it has no address.

**Test.** `test_a_relay_follows_its_name` in `operations.own_name`.

**Cost.** One more thread, and one question to DNS every 2 s, for each relay of a campus.
