# Installing the other package left the servers stopped

**Found by** an independent test of the operator's tools.

**How it showed.** `apt install` of `holdfast` over `holdfast-relay` stopped every unit, and started none.

**Cause.** The package that gives way is removed, and its `prerm` stops the servers.

**Fix.** `prerm` stops nothing if dpkg says that another package takes its place. Otherwise it notes the running units, and `postinst` starts them. To make one package depend on the other would have broken the manual's install from one file.

**Test.** `operations.purge`.

**What remains.** When apt removes the package in a step of its own, the servers stop until the other is installed. The scripts of 0.6.0 note nothing, so upgrade before changing packages. `operations.purge` shows the stop, marked `swapped-package`.

**What failed.** With `Replaces` and no `Conflicts`, a package whose every file is replaced disappears with no `prerm`, which apt did with two small packages. But `holdfast-relay` has only a part of `holdfast`'s files, so the other way round both would stay, and removing one would break the other. A `Conflicts` on either side brings the removal back.
