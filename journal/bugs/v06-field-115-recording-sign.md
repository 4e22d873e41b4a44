# Watchers were not told that recording had begun

An independent test of the pages found it.

**How it showed.** A page kept the sign that it had when it joined.

**Cause.** It asked `/recorders` only once.

**Fix.** On a campus that has recorders it asks every 3 to 9 s. A flag in the stream's status would be cheaper, but the stream does not know of recording. Each such viewer now keeps one more HTTP connection to a relay. That cost was not measured.

**Tests.** The last test of `web/tests/recording.test.js`.
