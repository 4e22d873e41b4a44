# The seats of an ended lecture stayed taken in the records

**Found by** `search --lectures`, on seed 7650051.

**How it showed.** The checker counted 7.04 viewers at a relay of 7 seats.

**Cause.** The relay had seven. The eighth was of a lecture that had ended, and a host that let a lecture go recorded no `released` for its seats.

**Fix.** It records them.

**Test.** `Lectures.TheSeatsOfOneThatEndsAreRecordedAsFree`.

**What failed.** A first try took the viewer's id from its visit, which names the pass's holder. That differs after a reload, and `played.tidying_under_viewers` caught it.

**Cost.** None.
