# Orders in the catalogue

## The problem

[The check of 0.8.0](check-of-0.8.0.md) hid a recording while recorder 2 was down, and got 202. Then it stopped recorder 1 and started recorder 2, which offered the whole recording. An order lived only on the recorders that had confirmed it.
Deletions had the same hole, though we had believed that the bulletin carried them. It carries only pauses.

A recorder that comes back cannot tell "my twin is down, and nothing has happened" from "my twin took an order and is down". So it needs a third witness, or it must wait.

## Options

| design | why, or why not |
|---|---|
| It serves nothing until every other recorder has answered. | It needs no new state. But a power cut that kills one recorder would take replay away, which is what the second is there to prevent. |
| The bulletin lists orders until every recorder has confirmed them. | It needs a confirmation in the reports, a rule for dropping, and a merge that tells dropped from lost. Once dropped, an order no longer reaches a recorder that comes back from a snapshot. Every relay would carry it for nothing. |
| A revocation says "this recorder is behind on that lecture". | Servers pass those on with no control. But the cut itself would be lost with the other recorder's disk, and the operator's list of revocations would show them. |
| Relays keep the orders. | It would cover a fleet with no control service too. Recorders reach relays only by datagrams, so it takes a new message with pages and receipts, and a new file on each relay. |
| **The catalogue keeps every order, and recorders ask for them each second.** | Orders merge in any order, so the table only grows and needs no rule. The copy on other hosts has it, and the bulletin does not grow. |

An order goes to the recorders first, so it is out of sight as soon as before. Then it is stored. If a recorder is waiting and that fails, the API gives 503, and the command says to repeat it. If all recorders have it, it holds without the database.

A recorder that starts serves once control has told it the orders, or else every other recorder has. So replay waits only if it restarts while control and another recorder are both out of reach.
Control tells nothing in its first 2 s, or while a host has a copy that it has yet to take back.

With 50,000 rows a recorder first took 14 s to start, and now takes 1 s. The reader of orders limited their depth by a callback of the parser, with which that takes quadratic time. The recorders' own exchange had the same cost.

## What remains

- **With no control service** the leak is open (`order-on-one-recorder`). Only the first and the fourth design close it there. The first is one condition in `RecorderServer::publish_news`, and we left it off for its price. There only the operator gives orders, and the command exits with 1.
- A recorder that keeps running, reaches neither control nor a recorder that has the order, and is still reached by students, serves what it had. The answer names it as `waiting`.
- An order that a control service of 0.7.0 could not store is known only to the recorders.

The test hides, cuts and deletes, each while one recorder is down, and starts that one alone. After the cut, control is down too for a while. In one run control also lost its disk there, and the cut held.
