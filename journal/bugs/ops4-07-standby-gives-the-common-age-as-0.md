# A standby gave the common frame's age as 0

**Found by** an independent test of the operator's tools.

**How it showed.** `status` and the metric said 0 ms on the standby's host, beside a right chart.

**Cause.** Both read the encoder's own figure, which only a leader has.

**Fix.** Both read the chart's newest sample. It is still 0 while no leader is heard.

**Test.** `PairTest.AStandbyGivesTheLeadersCommonAge`.

**Cost.** None.
