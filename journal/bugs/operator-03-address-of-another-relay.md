# `doctor` passed a relay whose address led to another

**Found by** an independent test of the operator's tools.

**How it showed.** Relay 3 had relay 2's `advertise`. All its checks passed, and 4 of 16 students were refused.

**Cause.** `/join` did not say which relay answered.

**Fix.** It now does, and `doctor` compares. Refusing a repeated `advertise` would have missed a wrong DNS record.

**Test.** `operations.doctor`, `test_an_address_that_leads_to_another_relay`.
