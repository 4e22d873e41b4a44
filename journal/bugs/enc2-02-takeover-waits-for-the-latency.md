# enc2/02: a takeover waited for SRT's latency when a relay was lost with the leader

**Found by** an independent test of the standby's fixes.

**How it showed.** The class froze for 0.78 s at a latency of 1 s, against 0.04 s in 0.4.0.

**Cause.** Since [encoders/08](encoders-08-split-with-no-source.md), such a standby first makes sure that it still has its sender. It judged by what SRT had handed over, which is one latency old.

**Fix.** It judges by SRT's count of the packets that have arrived. The gap is 0.04 s again.

**Test.** `test_it_does_not_wait_out_the_latency_when_a_relay_goes_with_the_leader` in `tests/operations/standby_input_test.py`.

**An encoder that called its sender still waited,** since FFmpeg made that call and does not give the count. It now calls with libsrt, and shares the listener's reader, so it also tells of loss.
`test_nor_does_one_that_calls_its_sender` shows it. Of a caller's options it takes the listener's, and `streamid`, `peerlatency`, `connect_timeout` and `enforced_encryption`. A rendezvous is still FFmpeg's, and still waits.
