# Orders, and the booked start

## A file never undoes an order

**Problem.** A file's row and a command were the same request. Reading an unchanged file again recorded about 217 private frames, stopped a recording, ended a longer lecture at its old time, and booked removed lectures anew.

| option | why not |
|---|---|
| A file changes no open lecture | It still undoes next week's `--no-record`, and refuses sound changes. |
| Apply only the cells that differ from the last file | It needs the last file, which a restore loses, and a changed cell still beats an order. |
| One flag for each field | After a restore two copies may both have it, with different values. |
| **The time of each field's last order** | Chosen. Copies merge field by field. |

The times are in a table of their own, so that a control host of 0.7.0 can still share the database. That release did not note who made a change, so the migration presumes an order for every recording that is off in a changed booking, and for all of a changed one that is open.

## Nothing before the start

**Problem.** A lecture went live when it opened, 15 minutes early, and so showed and recorded the class before.

| where to hold it back | result |
|---|---|
| At the ingest | Reasoned only. The start would wait for the sender's next key, 8 s with x264's default. |
| In the encoder's core, until 1 s after the start | Built first. An independent test showed 3.3 s of the last class with an SRT latency of 4 s, and an old picture after a stall. A page's early start also showed the hall if its ingest had not heard. |
| **After the decoder, by when the sender made it, and by who that is** | Chosen. All three show nothing from before the start. With a key every 100 s and control stopped, the lecture is on the record within 4 s of its start. |

The wrong guess was that a fixed second covers what is on its way. The sender's clock already knew how late each picture is.

The gate trusts a sender's lateness only up to 10 s, or one that had slept would keep its lecture dark for as long. No encoder sees a delay of over 1 s inside the sender.

The same gate closes 1 s after the booked end. With control down, the first class had gone on seeing and recording the next one. It closes only by a time that control has told, and a later end is now confirmed only once the encoders have it.

**Next.** A room's call can go to the next lecture's encoders early, since they show none of it until their start.
