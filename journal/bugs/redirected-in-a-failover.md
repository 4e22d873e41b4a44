# A viewer that is redirected in a failover freezes for longer

**Found by** `played.quarrybend`, which plays the customer's scenario at a fifth of its size. It is a regression, and was never released.

**How it shows.** A relay is cut from its viewers. One of them is redirected by three full relays in turn, and has a gap of 502 ms, where check 12 allows 500.

| `quarrybend` at a fifth | 83e4f6d | e676a6e | 6a3129e |
|---|---|---|---|
| worst gap on seeds 1 to 3, ms | 262, 313, 402 | 257, 321, 419 | 502, 470, 434 |
| seeds of 14 that break check 12 | 1 | not run | 5 |

**Cause.** Not traced. It shows from bec68a1 on, which changed how a viewer follows redirects. The likeliest part is that it now keeps its connection to a relay that has refused it, and waits before it asks there again.

**Open** (`redirected-in-a-failover`). That change was not undone, since it also stops students from giving up their seats.

**Other saved scenarios that moved with the same fixes,** on 24 other seeds each:

| scenario | before | after | why |
|---|---|---|---|
| `only_the_way_up_is_cut` | 1 | 5 with a needless key | It shows from f18a150 on. In the one seed that we read, the relay stops hearing a joiner 0.3 s after it joins. |
| `joiner_makes_do_with_an_old_key` | 1 | 4 left out | Not traced. |

Fifteen more exceeded their ceilings. Thirteen of them fail about as often before as after on other seeds, and two were not compared.
