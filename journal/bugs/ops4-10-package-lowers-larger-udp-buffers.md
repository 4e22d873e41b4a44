# The package lowered a host's larger UDP buffers

**Found by** an independent test of the operator's tools.

**How it showed.** A host with 25 MiB in `10-network.conf` had 4 MiB after the installation.

**Cause.** The package's `30-holdfast.conf` sorted later.

**Fix.** It is now `00-holdfast.conf`. It lies in `/usr/lib` and is no conffile, so dpkg removes the old one in an upgrade.

**Test.** `operations.purge`, `test_the_hosts_own_larger_buffers_stay`.

**Cost.** A host's smaller limit now wins too. A value that was set at run time, and in no file, is still replaced.
