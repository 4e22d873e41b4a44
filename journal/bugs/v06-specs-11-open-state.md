# Any user of a host could read its servers' state

**Found by** an independent test of the databases and the packaged service.

**How it showed.** Another account read students' addresses and a camera's password from `catalogue.sqlite`.

**Cause.** systemd's default modes, and SQLite's.

**Fix.** Every server masks other users out of all that it and its children make. The units' state folder has mode 0750, and the package closes the one that exists. Control closes an existing catalogue, wherever it lies. The program does not change the mode of `fleet.state_dir` itself, which may be a folder that others use.

**Test.** `operations.catalogue_file`.

**Cost.** A backup job of another user needs the group `holdfast`.
