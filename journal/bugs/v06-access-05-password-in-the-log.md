# Control logged parts of the database's password

**Found by** an independent test of access.

**How it showed.** With `@` or `/` in the password, an error quoted a part of it as the host or the port. A mistyped scheme had the whole URL quoted as a file's name.

**Cause.** Only a URL that libpq could not parse at all was kept out of messages.

**Fix.** A URL whose host or database has `@`, or whose port is no number, is refused unquoted. So is a path that looks like a URL or a list of options.

**Test.** `operations.catalogue_file`.
