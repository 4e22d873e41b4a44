# All was well when the whole class was cut off

**Found by** an independent test of the operator's tools.

**How it showed.** A firewall rule closed the relays' port. Nobody had a picture, the page said "Nobody is watching", and `status` exited 0.

**Cause.** The page judged only the viewers that were there.

**Fix.** Relays count the visits that end in silence. When three quarters of a class go that way within 20 s, with a live source and no fault of a server, the links are red until half are back, or for 5 minutes.
Held seats were no evidence, since a closed tab holds one too.

**Test.** `LostClassTest`, and `test_a_class_that_is_cut_off_at_once` in `operations.thin_links`.

**Cost.** A swarm that is killed looks the same, and so does a small class that shuts its laptops together while the source runs on. No alert pages for this area.
To make room for the count, a heartbeat carries 61 bytes of a relay's address, not 63.
