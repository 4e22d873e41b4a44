# A list of RIST peers passed the guard

**Found by** an independent test of the operator's tools.

**How it showed.** `rist://@127.0.0.1:9000,rist://@0.0.0.0:9002` listened on every address, and a stranger could present.

**Cause.** The guard read one host, and librist splits its URL at commas.

**Fix.** No listener may follow a comma. A list of peers to call is still let in.

**Test.** The list of refused inputs in `tests/media/input/guard_test.cpp`.

**Cost.** A second listener on loopback is refused too.
