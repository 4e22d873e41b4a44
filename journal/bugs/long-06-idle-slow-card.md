# long/06: an idle management port set a relay's seats

**Found by** an independent test of long runs.

**How it showed.** Two hosts had a card of 10 Gbit/s and a management port of 100 Mbit/s. With the default `egress_mbps` they seated 14 of a class of 60.

**Cause.** The default was the speed of the slowest card, whatever that carried.

**Fix.** It is the card with the default IPv4 route, or the fastest if no card has that route. The fastest alone would overrate a slow public port beside a fast private one.

**Test.** `DefaultEgress.IsNotSetByAnIdleManagementPort`. The older test asked for the slowest card, and now asks for the routed one.

**What remains.** `doctor` still sizes the fleet from the file alone. Under a bond or a VLAN on a slow card, a faster idle card counts until the relay finds its link full.
