# Revoking a student, and counting devices

## The problem

To shut one student out, an operator had to replace the signing key. That ended every classmate's link too, and the student's open page played on.
A personal link for one device seated four people, and one holder of a course link could fill a relay.

## Where revocations live

Only the last of these was built. The others fell on the cases that are named.

| option | why not |
|---|---|
| Relays ask control at each join. | No join may wait for control, and it closes no open connection. |
| Short tickets that control renews. | With control down, the whole class drops out. |
| A plain set in the bulletin. | A control that is restored from a recent copy can pass the hosts' revision before it hears the one host that knows better. The newer bulletin then lets the student back in. |
| Stamped words in the bulletin, of which the later holds. | Chosen. An undo is a word too, so any two copies merge. |

A host that is offered a bulletin which lacks one of its words hands its own back instead. Control merges words from a bulletin of any age.

That left a relay with an old disk while control is down. It must serve, since restarts go on without control, and it must not admit. So relays ask each other for the words after their newest stamp,
over the sealed fleet socket, and a relay that has just started holds `/join` for up to 2 s. The same covers a relay that is cut off from control alone. What it learns so is not signed by control, and is not stored.

A link's id is a hash of its header and claims. The signature is left out, because base64 and ECDSA each let one be written in several ways. A pass carries its link's id.
Control's signatures are deterministic, so a link that was made again after its revocation would have been the same link. Each now has a random `jti`.

A link's revocation first lapsed eight days after the link. That was wrong: a link for one lecture opens its recording for good.

## Cost

`bench/control/students.py`, SQLite, on a busy machine, so the small differences are noise. The words are one string in the bulletin, since the JSON parser's depth check is slow for long lists of objects.

| beside 99,000 revocations | reading the whole table | by id and by stamp, with pages |
|---|---|---|
| `POST /revocations` of one | 233 ms | 14 ms |
| `revoke`, until in force | 1,371 ms | 848 ms |
| `revoke --list` | 2,113 ms | 918 ms |

Control at rest takes 0.5% of a core with 3, 1% with 10,000 and 5% with 99,000, since each round copies and compares the bulletin.

## Devices

The page already drew a key for each tab, so the encoders' tally now counts those. A client can lie about it. But an honest tab has a second seat only while it changes relay, so one that lasts 15 s counts as a device.

- A dead relay's seats stay in the tally for three of its rounds, which is a minute on a crowded one. So a second seat counts only if the older one was still told of after those 15 s.
- For the same reason a closed tab is told of out of turn. Otherwise a student who reopened the page would have been refused.
- A relay that bars a link spares the devices that have seats elsewhere, or a stranger with the link could take away their failover.
- A third device whose front relay did not carry the lecture was told that its network was blocked, since only carriers know of the bar. A page that has lost its seat now asks those too.

## Another lecture's seats

The ledger already kept the seats of lectures that are on. A shared link could still take those of a class that begins later, and nobody is evicted.
Evicting the surplus at that hour would be exact, but breaks that promise. So each relay keeps the part by which the campus's bookings will rise before its own lectures end, and at least what one new class could need of it.
That alone would have kept a class's seats from its own early comers, so an open lecture now books them before its hour, as far as they are free.

With 16 seats, a class of 1 and a later class of 9, a link seated all five who came before, and seats four now.
A course link can still take its classmates' seats, and a booking that is made after a link has filled the relays finds them full.
