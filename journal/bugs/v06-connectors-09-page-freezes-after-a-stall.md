# A page's picture stood for good after a stall

**Found by** an independent test of the connectors.

**How it showed.** The presenter's computer stood still for 2 to 3 s. The class kept the last picture, every page said live, and Pause no longer hid it.

**Cause.** The first picture after the stall was stamped seconds ahead of its sound. The encoders took that for a new sender, and flushed their decoders. A page makes a key only when a receipt shows the need, and receipts told what was joined, not what was decoded.

**Fix.** Any failure to decode makes the encoder report no picture, under a new id, since a page believes only each id's highest number. Pages of 0.6.0 answer that with a key too. A page's decoder is never flushed, and its pictures are stamped at most 300 ms ahead of its sound.

**Test.** `input.APage.IsAskedForAKeyWhenItsPictureCannotBeDecoded` and `input.PagesPieces.GiveOnlySoundFromAFailureUntilALaterKey`. The tester's twelve stalls of a real browser pass.
