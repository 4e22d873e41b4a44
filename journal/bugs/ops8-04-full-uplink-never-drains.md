# An encoder's uplink stays full after one short dip

**Found by** an independent test of the operator's tools, as ops8/04. It is no regression of the fixes that were under test.

**How it shows.** A lone encoder needs 7 of 10 Mbit/s, behind a queue of 200 ms. The link has 4 Mbit/s for 2 s, and 40 s later it is still full and dropping. With a queue of 100 ms it drains after 10 s.
With two encoders it was still full after 90 s in five runs of five.

**Cause.** Not traced. Our guess is that relays ask again for pieces that are only queued, and the resends keep the queue full.

**Open,** with no test, and no cure was tried.
