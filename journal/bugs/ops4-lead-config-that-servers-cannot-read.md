# `doctor` passed a config file that the servers could not read

**Found by** an independent test of the operator's tools.

**How it showed.** It runs as root, and said `ok` of a file that would stop each unit's next start.

**Cause.** It looked only for a file that too many can read.

**Fix.** As root, it opens `/etc/holdfast/holdfast.toml` with the rights of the user `holdfast`. Other files are not tried.

**Test.** `operations.doctor`, `test_an_installed_file_that_the_servers_user_cannot_read`.

**Cost.** None.
