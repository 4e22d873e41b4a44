# `doctor` passed a campus whose relays' fleet ports were closed

**Found by** an independent test of the operator's tools.

**How it showed.** With UDP 7403 closed, no lecture worked, and `doctor` exited 0.

**Cause.** It tried only the ports of agents and ingest hosts.

**Fix.** It sends a sealed probe to each relay and recorder. A recorder's silence is a warning, since only the relays need reach it.

**Test.** `test_doctor_names_each_closed_port` in `operations.own_name`.
