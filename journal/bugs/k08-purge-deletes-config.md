# Purging a package deleted the config file and its secrets

**Found by** the author of the packages, and shown again by an independent test.

**How it showed.** `apt install --purge` of `holdfast-relay` on a host with 0.3.0 deleted `/etc/holdfast/holdfast.toml`, and disabled the units.

**Cause.** The purge script deleted a file that the operator had made. That of 0.3.0 did so even if the other package had taken its place.

**Fix.** No purge deletes it. apt purges a replaced package after it has unpacked the new one, so the new one's `preinst` removes a purge script of 0.4.0 or before. An older package may also come back, so `prerm` leaves the copy `holdfast.toml.kept`, which the next install removes.

**Test.** `operations.purge` runs apt on a disk overlay, with the old scripts. Three of its cases fail with the scripts of 0.4.0. Another shows that a copy which fails does not block a removal.

**What no new package can mend.** On a host that has only ever had 0.4.0 or before, their own scripts run. After a return to one of them, its purge deletes the file, and leaves only the copy from before that return.
