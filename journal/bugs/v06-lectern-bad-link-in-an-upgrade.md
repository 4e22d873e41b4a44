# The presenter's page called a good link bad during an upgrade

**Found by** an independent test of presenting, once, with one ingest host taken back to 0.6.0.

**Cause.** That version does not know an instructor's own link, and the page believed the first host that answered.

**Fix.** A link is bad only if no host takes it.

**Test.** "a link is bad only if no host takes it" in `web/tests/uplink.test.js`.
