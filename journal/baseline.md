# The baseline

The baseline is commit 3a5ce1dd6301ce114ed7f21cdd228f7234f21f03: the first with the whole lecture on real processes, a real browser, the
transport's tests and the first docs. The simulator came before it, so it already had join keys, parity by link and the frame in hand. That is why later
versions gain little on `lecture.json`; `docs/performance.md` at commit ee2a1f2 has it beside 0.2.0, on an idle machine, three seeds each.

What it lacked showed on other scenarios: a rate that was slow to return after a dip and unfair on a shared radio, join keys that overran a thin
encoder link, and a tree that hung a whole site under one relay.

## Its report

`holdfast trial scenarios/lecture.json`, seed 1, on 32 vCPUs of AMD EPYC that other trials were using too, so its gaps and delays are worse than
on an idle machine. These are all the fields that the promises define, rounded.

```json
{
 "relays": 40,
 "viewers": {"asked": 3000, "admitted": 3000, "refused": 0, "unrecorded": 0},
 "violations": {"references": 0, "checksums": 0, "common": 0, "membership": 0, "recovery": 0, "return": 0, "join": 0, "no_hiding": 0, "key_frames": 0, "merging": 0},
 "key_frames": 14,
 "anchors": 7,
 "key_bytes_to_members": 0,
 "encoder_reports_per_s": 378.25,
 "relay_cpu_s": 438.865245,
 "relay_sent_bytes": 63000611530,
 "viewer_seconds": 234643.18715,
 "all": {"frames_displayed": 6994046, "fps_min": 29.0, "bytes_ratio": 1.675, "share_over_250ms": 0.0323, "net_gap_ms": {"p999": 148, "max": 317}, "delay_ms": {"p50": 98, "p99": 352}, "join_ms": {"p50": 415, "p99": 901, "max": 1371}, "failover_ms": {"p50": null, "p99": null, "max": null}},
 "links": {
  "campus": {"frames_displayed": 3510399, "fps_min": 29.9, "bytes_ratio": 1.599, "share_over_250ms": 0.0573, "net_gap_ms": {"p999": 146, "max": 317}, "delay_ms": {"p50": 71, "p99": 169}, "join_ms": {"p50": 357, "p99": 698, "max": 798}, "failover_ms": {"p50": null, "p99": null, "max": null}},
  "campus_weak": {"frames_displayed": 700911, "fps_min": 29.6, "bytes_ratio": 1.872, "share_over_250ms": 0.0067, "net_gap_ms": {"p999": 141, "max": 311}, "delay_ms": {"p50": 148, "p99": 261}, "join_ms": {"p50": 527, "p99": 878, "max": 926}, "failover_ms": {"p50": null, "p99": null, "max": null}},
  "far": {"frames_displayed": 203144, "fps_min": 29.0, "bytes_ratio": 2.175, "share_over_250ms": 0.0222, "net_gap_ms": {"p999": 166, "max": 259}, "delay_ms": {"p50": 324, "p99": 452}, "join_ms": {"p50": 807, "p99": 1371, "max": 1371}, "failover_ms": {"p50": null, "p99": null, "max": null}},
  "home": {"frames_displayed": 2095220, "fps_min": 29.4, "bytes_ratio": 1.651, "share_over_250ms": 0.0022, "net_gap_ms": {"p999": 145, "max": 261}, "delay_ms": {"p50": 123, "p99": 218}, "join_ms": {"p50": 475, "p99": 736, "max": 860}, "failover_ms": {"p50": null, "p99": null, "max": null}},
  "home_weak": {"frames_displayed": 342226, "fps_min": 29.3, "bytes_ratio": 1.94, "share_over_250ms": 0.0, "net_gap_ms": {"p999": 165, "max": 236}, "delay_ms": {"p50": 187, "p99": 297}, "join_ms": {"p50": 632, "p99": 932, "max": 953}, "failover_ms": {"p50": null, "p99": null, "max": null}},
  "wired": {"frames_displayed": 142146, "fps_min": 29.9, "bytes_ratio": 1.572, "share_over_250ms": 0.0833, "net_gap_ms": {"p999": 146, "max": 270}, "delay_ms": {"p50": 45, "p99": 134}, "join_ms": {"p50": 295, "p99": 748, "max": 748}, "failover_ms": {"p50": null, "p99": null, "max": null}}
 }
}
```
