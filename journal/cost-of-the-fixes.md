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
