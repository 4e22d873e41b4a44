# A relay that lacked the new signing key refused all new links, and was called good

**Found by** an independent test of the operator's tools.

**How it showed.** After it had missed its restart, links were `forged` there while `status` exited 0.

**Cause.** Control compared only revisions, and a new key signs the same revision again.

**Fix.** A host that cannot open a control host's answer reports that as its fault. Control cannot go by signatures itself, since a host holds each in turn while two control hosts have different keys.

**Test.** `test_a_host_that_lacks_the_new_key…` in `operations.kept_changes`.
