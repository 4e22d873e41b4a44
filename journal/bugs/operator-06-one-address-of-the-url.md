# `doctor` tried one address of `fleet.url`

**Found by** an independent test of the operator's tools.

**How it showed.** The second relay's certificate lacked the shared name, and `doctor` passed.

**Cause.** It fetched once, from the address that libcurl chose.

**Fix.** It fetches from each address to which it has a route, for the shared name and for each relay's own.

**Test.** `operations.doctor`, `test_each_address_of_the_shared_name_and_each_served_certificates_end`.

**Cost.** `doctor` fails while a relay that is in the shared name is down, also with another relay's `--id`.
