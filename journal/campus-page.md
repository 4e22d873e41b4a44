# What a campus's operator sees

The fleet page, `status` and the metrics were an encoder's, and showed one lecture. On a campus encoders come and go, and 200 run at once.

## Who judges a lecture

| option | judgement |
|---|---|
| Relays send control their heartbeats for each lecture, and it runs 200 watches. | A second road for the same evidence, and the timing of queues between servers works only at an encoder. Not built. |
| Encoders push a digest by UDP, or through their agents' reports. | Cheap, but a lecture's own page needs 20 kB and so a second way. Not built. |
| **Control asks each encoder's admin port for `/summary` once a second.** | One way serves the list and the detail, and a lecture is judged by the code that 0.5.0's tests cover. It needs the pool's TCP ports open to control. |

One thread makes all the calls side by side on kept connections, so dead hosts hold up nobody.

## What pages

A lecture's own rules page for a lost source. With 200 lectures some presenter is always late or has left early, and one dead relay would page once for each of its lectures.
So only the campus's cards page, a presenter's absence never makes one red, and rules by lecture only warn. A healthy lecture has one series, labelled by its stream and not its id, so a term adds no more than it has courses.

An idle relay of a campus has no parent. By the old rules it was not ready, and paged as cut off. It now exports no such figure, and control judges it by the lectures that it has.

## Wrong at first

- `status --wait` passed as soon as every host had reported, and `doctor` then found relays that had no plan yet. Such a host is now awaited.
- `doctor` needed a lecture to try a ticket on. It now signs one for a stream that cannot be booked, and takes "not yet valid" as proof that the key is known.
- An encoder listed its relays once, at its start. So one that was retired in mid-lecture stayed missing, and `status` exited 1 until the lecture's end. The watch now follows the plan.
- With each lecture's relays listed and twelve rows in each table, the hosts were below the first screen, and far below on a phone.

## At 200 lectures and 100 hosts

`bench/campus_page/large.mjs` runs the real control service against mock hosts and 400 mock encoders, with 1,000 more lectures planned. One run, on loopback and so with no TLS, on a busy machine of 32 cores:

| what | cost |
|---|---|
| the control service in all | 0.09 cores |
| `/status` | 16 ms, 318 kB |
| `/metrics` | 5 ms, 615 lines |
| `holdfast status` | 64 ms and 58 lines; with `--all`, 131 ms |
| `holdfast doctor`, with one relay in its file | 132 ms |
| the page in Chromium | 37 ms of each second; 241 ms with all 1,301 rows unfolded |
