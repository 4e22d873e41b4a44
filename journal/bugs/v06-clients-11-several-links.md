# `revoke` took only the first of several links in one argument

**Found by** an independent test of the clients.

**How it showed.** It exited 0, and two of three links still worked.

**Cause.** All after the first line end was dropped.

**Fix.** Such a text is refused.

**Test.** `operations.shutting_out`.
