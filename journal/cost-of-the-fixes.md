# What the fixes since 0.6.0 cost the lecture

`bench/relay/trial_figures.py scenarios/lecture.json --seed N` ran on 790fd29a and 56618933 in turn, on an idle VM with 32 vCPUs of AMD EPYC. The seeds, 5811 to 5813, were new. The relay's stored profile is that of 0.6.0.

| figure | 0.6.0 | with the fixes |
|---|---|---|
| checks that hold | 12, 12, 12 | 12, 12, 12 |
| freezes | 0, 0, 0 | 0, 0, 0 |
| relay CPU, µs for a viewer's second | 1,085, 1,092, 1,083 | 1,024, 1,125, 1,042 |
| worst gap, ms | 103, 117, 132 | 122, 140, 116 |
| delay p99, ms | 418, 434, 422 | 419, 434, 422 |
| bytes over a loss-free stream's | 1.70 | 1.70 |

The CPU was higher in one run and lower in two, so three runs show neither a cost nor a gain. The worst gap was longer in two.

## At 933b5072

The same method and seeds, after the changes to the relay's membership and gauges.

| figure | 0.6.0 | with the fixes |
|---|---|---|
| checks that hold | 12, 12, 12 | 12, 12, 12 |
| freezes | 0, 0, 0 | 0, 0, 1 |
| relay CPU, µs for a viewer's second | 1,056, 1,098, 1,100 | 1,106, 1,072, 1,075 |
| worst gap, ms | 134, 113, 151 | 108, 107, 244 |
| delay p99, ms | 418, 434, 423 | 419, 433, 423 |

One viewer of 3,000 froze once, for 244 ms. That was not traced, and three runs cannot tell it from chance.

## At e6f690ad

The same method and seeds, after the changes to drains.

| figure | 0.6.0 | with the fixes |
|---|---|---|
| checks that hold | 12, 12, 12 | 12, 12, 12 |
| freezes | 0, 0, 0 | 0, 0, 0 |
| relay CPU, µs for a viewer's second | 1,079, 1,043, 1,049 | 1,072, 1,096, 1,048 |
| worst gap, ms | 107, 176, 110 | 126, 118, 113 |
| delay p99, ms | 418, 434, 423 | 418, 434, 423 |
## At ad45a375, for the release

The same method and seeds. Later commits change only the recorder and the presenter's page. The VM's host was short of cores this time, so the table gives how long the vCPUs waited for one.

| figure | 0.6.0 | with the fixes |
|---|---|---|
| vCPUs' wait, s | 223, 605, 513 | 56, 753, 51 |
| every check holds | yes, no, yes | yes, no, yes |
| freezes | 0, 12,250, 0 | 0, 4,507, 0 |
| relay CPU, µs for a viewer's second | 1,209, 1,459, 1,361 | 1,175, 1,506, 1,071 |
| worst gap, ms | 171, 3,861, 178 | 120, 1,233, 121 |
| delay p99, ms | 421, 926, 429 | 419, 534, 423 |

Both failed in the second pair, when the swarm itself ran up to 650 and 322 ms late. The CPU follows the wait, so these runs show neither a cost nor a gain.
