# A first sign-in was refused as used

**Found by** an independent test against the specifications.

**How it showed.** When a commit took over 3 s, the student got 403 for a form that was posted once.

**Cause.** The relay repeated the launch at another control host, which found the nonce taken.

**Fix.** The relay draws a number for each launch that it passes on. Control stores that with the nonce, and admits a repeat that has the same.

**Tests.** The launch that its relay repeats in `operations.sign_in`.
