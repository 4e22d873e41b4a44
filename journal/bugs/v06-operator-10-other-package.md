# Installing the other package left the servers stopped

**Found by** an independent test of the operator's tools.

**How it showed.** `apt install` of `holdfast` over `holdfast-relay` stopped every unit, and started none.

**Cause.** The package that gives way is removed, and its `prerm` stops the servers.

**Fix.** apt removes the package in a step of its own, and does not say that the other follows. So `prerm` leaves a job with `systemd-run`, which waits until dpkg's locks are free, and then stops the servers whose program is gone. If that job cannot be left, it stops them at once, and `postinst` starts them again. To make one package depend on the other would have broken the manual's install from one file.

**Test.** `operations.purge`.

**Cost.** A removal now stops the servers just after apt has returned. The scripts of 0.6.0 do none of this, so upgrade before changing packages. The test has the real apt, and stand-ins for systemd.

**What failed.** With `Replaces` and no `Conflicts`, a package whose every file is replaced disappears with no `prerm`, which apt did with two small packages. But `holdfast-relay` has only a part of `holdfast`'s files, so the other way round both would stay, and removing one would break the other. A `Conflicts` on either side brings the removal back.
