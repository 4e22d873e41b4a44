# Reordering is not loss

**The problem.** On a link that only reorders, the player showed 49% loss and got 9 or 10 pictures a second. Both ends counted a packet as lost once a later one had come, and never took that back.
The rate controller then backed off from a loss that was not there.

| option | verdict |
|---|---|
| Wait before a packet counts as lost, as TCP's RACK does | It would delay every resend and every sign of true congestion, for links that are rare. Not built. |
| Take the verdict back in each average | There are five averages, and cuts of the rate that cannot be taken back. Not built. |
| **A late packet excuses the next missing one** | `LatePackets`, at both ends. Nothing waits, and the sums come out right. At most 64 excuses are kept. |

Eight viewers at 20 ms in `sim`, seed 1, with the stream of `lecture-small.json`. Each cell is before and after.

| packets that are late | lowest fps | worst gap, ms | median age, ms | bytes over a chain |
|---|---|---|---|---|
| 20%, by 30 ms | 29.2, 30.0 | 135, 51 | 270, 258 | 2.03, 1.89 |
| 50%, by 15 ms | 26.0, 30.0 | 171, 51 | 423, 257 | 1.85, 2.06 |
| 50%, by 30 ms | 18.5, 30.1 | 271, 81 | 472, 257 | 1.46, 2.20 |
| 30%, by 60 ms | 21.1, 30.0 | 284, 67 | 453, 259 | 1.72, 2.25 |

**What remains.** A late piece is still sent again at once, so such a link costs up to two fifths more bytes than a clean one.
