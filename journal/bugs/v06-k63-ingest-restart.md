# A restart of an ingest host drops its calls

**Found by** the work on [rolling upgrades](../rolling-upgrade.md).

**Fixed in part.** The picture of an RTMP hall stood for 2.8 to 4.7 s, and now stands [for 0.6 to 0.8 s](../rtmp-door.md), with the sender's own wait on top. The page and a hall with two outputs lose next to nothing.

**Open: `ingest-restart-drops-calls`.** Neither libsrt nor OpenSSL can hand a running call to another process. So the old process would have to stay for its calls and share its ports with the new, as an agent's encoders stay. That was not built.

**Test.** `test_a_call_outlasts_an_orderly_restart_of_its_ingest_host` in `operations.halls`, which is expected to fail.
