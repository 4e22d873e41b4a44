# The player stays behind a throttle of UDP that queues

**Open.** The project's own records had it. `sim` now has such a throttle, `udp_queue_ms`.

**Cause.** The player tries WebSocket only if it loses packets with no queue, since a full link looks the same.

**Tried.** These are the lowest frames a second of ten viewers, over a minute of one seed.

| rule | 0.5 Mbit/s, queue of 200 ms | 1 Mbit/s, 200 ms | 0.5 Mbit/s, 1 s | `big-hall` |
|---|---|---|---|---|
| as it is | 0.7 | 4.2 | 0.8 | passes |
| try whatever the queue | 30.1 | 29.9 | 11.7 | a viewer is left out |
| and with no loss, if the queue is over 400 ms | | | 24.9 | a viewer is left out |
| [that, but behind a queue only after 14 spells, not 3](v06-k67-patient-trial.patch) | 23.2 | 19.7 | 5.9 | passes |

The second rule left the sound of four full halls about as it was. We kept neither quick rule, since each breaks a promise to covered viewers for the sake of uncovered ones.

**To try.** The patient rule, on all the saved scenarios. There was no time to play them.

**Test.** `ThrottledUdp.IsLeftThoughItQueues`.
