# `doctor` passed a campus with closed TCP ports

**Found by** an independent test of the operator's tools (`tests/finds/mason/02`).

**How it showed.** A firewall dropped RTMPS and WHIP at the ingest host, or TCP 7405 at the recorders. No such call got through, `recording list` failed, and `doctor` exited 0.

**Cause.** It tries the ports that control's status names, and those were not among them.

**Fix.** Each host in the status has `tcp_ports`, and `doctor` connects to each.

**Test.** `test_doctor_names_the_closed_ports_of_rtmp_and_of_a_recorder` in `operations.own_name`.

**Not tried by `doctor`.** WHIP's UDP port, which answers only a caller that has made an offer.
