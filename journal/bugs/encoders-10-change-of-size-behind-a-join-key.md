# encoders/10: a change of size waited behind a join key

**Found by** an independent test of the encoders.

**How it showed.** The picture stood for 2.8 s if somebody had just joined.

**Cause.** The encoder finished and sent the join key of the old size, and the shared key then had to wait 2 s.

**Fix.** The shared key is begun at once, and a join key that it outdates is dropped. The joiner gets the shared key.

**Test.** `Encoder.SendsNoJoinKeyAheadOfTheKeyOfANewSize`. In the report's own case the picture stood for 0.05 s.
