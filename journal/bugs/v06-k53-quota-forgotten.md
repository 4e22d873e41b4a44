# A relay forgot its quota of CPU

**Found by** reading the gauge, for K53 and K73.

**How it showed.** A real relay was shown a `cpu.max` of 0.3 cores, which nothing enforced, and a crowd of 500. It began with 169 seats, had 560 after 20 s, and used up to 0.44 cores. A quota in a cgroup of version 1 was not read at all.

**Cause.** The quota only made the first estimate gloomier. A thread runs at full speed until its quota is spent, so every measurement said that the host was quicker than that.

**Fix.** How busy a thread is now counts against its share of the quota, of either version. The same run ended with 220 seats, and used at most 0.20 cores.

**Tests.** `CpuGauge.KeepsWithinAQuotaThatItsLoadHasYetToReach`, which failed on the old gauge, and `CpuQuota.IsFoundInACgroupOfVersionOne`. No run was really throttled.

**Cost.** A relay under a quota seats fewer. A quota that changes takes a restart.

## Open

**`short-of-cpu`.** A full relay that loses CPU [must send someone less](../overload.md#what-no-relay-can-do), and still thins everyone. [Thinning the newest first](k36-short-of-cpu.md) was not tried again. A viewer of a still screen with sound cost 520 to 560 µs a second here, and one near the cap 900. So even with no frames at all the newest save only two fifths of their cost, and nobody can be spared once the host is short of more than that.

**`slow-relay-link`** (K54, K74). Its test marked only a link that slows in use, which no relay can help, and passed either way. It must now fail. `ALinkThatWasAlwaysSlow.SeatsNoMoreOnAStillScreenThanItCanServe` shows the case that [padding](../measured-hosts.md#the-link) could cure, at 6.8 frames a second. Padding was not built.
