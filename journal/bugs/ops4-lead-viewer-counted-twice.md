# A viewer was counted twice after a cut healed

**Found by** an independent test of the operator's tools.

**How it showed.** `status` gave 4 viewers of 3 for some seconds, after a relay with one viewer had been cut off. With 12 viewers it did not show in eight cuts.

**Cause.** A relay takes one silent viewer for a stalled one, and keeps it in the count. It made an exception for its own standstill, but not for a cut.

**Fix.** A cut counts as a standstill.

**Test.** `Counted.ALoneViewerWhoLeftDuringACutIsNotCountedThereAfterIt`.

**Cost.** A viewer that stalls during a cut is left out of the count until it is heard again.
