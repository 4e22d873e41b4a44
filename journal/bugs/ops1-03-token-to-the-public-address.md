# The admin token went to the relay's public address

**Found by** an independent test of the operator's tools.

**How it showed.** With `admin_listen = "0.0.0.0:7402"` behind a NAT, `status --id` and `drain` sent the token over plain HTTP to the NAT's outside address, and failed.

**Cause.** The wildcard was replaced by the host of `advertise`.

**Fix.** A wildcard means loopback, for encoders too. Trying loopback first and the public name second was rejected: it would leak the token whenever the relay is down, as during `status --wait`.

**Test.** `operations.commands`, `test_a_wildcard_admin_port_is_sought_on_this_host`.

**Cost.** From another host, such a fleet needs `--admin` or a named address.
