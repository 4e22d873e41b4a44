# A key began again each time that its viewer changed connection

**Found by** `Cases/Repeated.BreaksNoPromise` on `cases/backup-upload`, when other fixes shifted its timing.

**How it showed.** A viewer whose uplink had been jammed had a gap of 541 ms while it waited for a key of 720 kB. Its relay sent 1.37 MB of that key.

**Cause.** The viewer moved its seat to another connection twice while the key was on its way. Each move made a new transfer, which began with the pieces that the viewer had.

**Fix.** `KeyDelivery` keeps what it knows of a transfer that is put off, and the next one goes on from there.

**Test.** `Key.GoesOnWhereItWasWhenTheViewerChangesItsConnection`, which took 963 pieces for a key of 523. It costs nothing.
