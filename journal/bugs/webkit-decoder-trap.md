# The WebAssembly decoder trapped in WebKit (open)

**Found by** `browser.devices`, once, in WebKit without WebCodecs.

**How it showed.** The page reported "Out of bounds memory access" from `Dav1d.decode`. The test had by then seen its 45 pictures and its sound, and no checksum failed.

**Cause.** Not traced. The decoder had not changed since runs that passed. It may be a fault of dav1d's build or of WebKit's compiler.

**Test.** The WebKit cases of `web/tests/devices.test.js` are marked `webkit-decoder-trap` for that one message. Their check of every picture's pixels still applies.
