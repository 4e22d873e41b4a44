# A one-way outage or a reset passed for a goodbye, and a quiet goodbye for a break

**Found by** two independent tests of presenters (porter/08, herald/01, herald/02 and herald/03).

| fault | how it showed |
|---|---|
| For over 5 s nothing reaches an SRT sender, which is still heard. | One who had stayed on after `lecture end` was shown to the next class. On a campus a rival got the class. |
| A firewall resets an RTMP call. | A rival got the class. |
| A sender with no sound hangs up on a still screen. | The next presenter at that address was shown to nobody. |

**Cause.** [An end just after data counted as a goodbye](v06-porter-01-03-break-taken-for-a-goodbye.md), and no other did. But libsrt sends the same shutdown when it gives up.

**A wrong guess.** The door could look for that shutdown after the sender's keep-alives. But a quiet FFmpeg that hears nothing sends keep-alives too, and its shutdown 1.3 s after the last (3 of 3). That would have cured the third row, and widened the first.

**Fix.** A sender gives up only after hearing nothing for 5 s. So an SRT call has hung up only if it ends within 2.5 s of answering an ACK.
No ACK is sent while no data comes, so `SrtEcho` turns libsrt's keep-alives into repeats of its last ACK, and their answers back into keep-alives. An RTMP call has hung up only if it has said so, by `FCUnpublish`, `deleteStream` or `closeStream`.

**Tests.** `ingest.AnSrtCall.*` and `ingest.Entrance.KeepsThePlaceOfAnRtmpCallThatEndsWithNoGoodbye`. Two tests took a silence on a sound link for a break, which is the third row. They now cut the link as well.

**Cost.** An RTMP sender that is killed keeps its place for 15 s, as one by SRT does. Only libsrt has been tried with the repeated ACKs; the protocol allows them. A sender that is set to give up in under 2.5 s still seems to hang up.
