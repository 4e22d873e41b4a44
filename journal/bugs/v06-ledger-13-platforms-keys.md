# Sign-ins were refused though the platform's key could be had

**Found by** an independent check of clients' requests under faults, and a test of the clients.

**How it showed.** One control host that could not reach the platform stopped all sign-ins. With a slow platform, 7 of 12 were refused after their key had come.

**Cause.** The refusal reached the relay as a page, so it asked no other host. A waiting launch was tried only with a fetch that began after it.

**Fix.** A host's own trouble makes the relay ask the next, and is shown only if all fail. A launch is tried with every set of keys that comes.

**Test.** `operations.launches`.

**What remains.** `status` does not name a host that lacks the keys. Its log and its `doctor` do.
