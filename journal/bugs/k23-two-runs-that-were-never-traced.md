# K23: a relay of 8 threads that ended at once, and a slowed player that never became live

**Found by** two benchmarks, once each. Neither message was kept. We tried both again on a11951b, on three cores. **No fault of the relay or the player showed, and nothing was changed.**

## The relay

| run | result |
|---|---|
| `relay_cost.py --threads 8 --viewers 7200` | The script ends at once, since it needs more cores than threads. |
| its scenario, by `trial --relay-threads=8` | The swarm does not start: "the run needs 21856 open files, and the limit is 20000". |
| the same with 6,400 viewers, far too many for three cores | The swarm runs seconds late, and ends at 13.7 s with "Too many open files". It allows three for each viewer, and one that [searches](k18-searches-pile-up.md) holds more. |
| the same with 400 | All are seated and watch to the end, with a longest gap of 123 ms. |

The first report was of two designs of the relay that both ended at once, which fits the limit on files. A relay of 8 threads has still not been seen with 7,200 viewers.

## The player

We ran `devices.mjs pace webkit scrolling.mkv --slowness 4`, with the encoder, the relay and the browser on the same three cores.

| other work on those cores | runs | result |
|---|---|---|
| three simulations | 4 | Never live. It showed 10 to 16 pictures, 3.8 to 5.9 s late, and said "Slow device". No checksum failed. |
| little | 5 | Live. Four had 3.3 to 4.4 frames a second and no wrong picture. The fifth had no picture to compare at the end of its clip. |

Two more runs on those quiet cores gave no figures, and we did not keep their errors. In three runs beside a build or short simulations we read the player's state every 4 s. Each showed pictures to the end, and came back from over 5 s late to under 1 s.

So the symptom comes with a lack of CPU. The benchmark waits for "Live", which a picture that is over 2 s late never is, and [the manual](../../docs/embedding.md#devices) says that such a device shows late pictures.
The first run was at a load average of 15 to 49, which fits. It cannot be proved to have been the same.
