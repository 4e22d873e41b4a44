# encoders/02: the page hung once the fleet was 29 hours old

**Found by** an independent test of the encoders.

**How it showed.** After the next restart of the encoder, every tab on the test picture spun for good. With AV1, pictures reported each other's ids.

**Cause.** A frame's id passes 2^53 then, and reached JavaScript as a double. The test picture counted down over ids, which no longer changed by subtracting 1.

**Fix.** Ids cross as 64-bit integers. A frame's note has its exact `term` and `capture`, and the test picture counts in captures. `id` stays a number, since scripts compute with it, and has the low 53 bits.

**Test.** `web/tests/frame_ids.test.js`.

**The find's script** needs [two settings of the allocator](core1-05-pieces-outgrow-the-seal.md) to run under libfaketime, and is then right.
