# A personal link seated 8 people on every relay

**Found by** the design of tickets, which listed it as a known limit.

**How it showed.** With `access.max_devices = 2`, one leaked personal link could seat 320 people on 40 relays. One holder of the course link can take every free seat.

**Cause.** Each relay counted a link's connections by itself.

**Fix.** Each second a relay tells the encoders how many seats each holder has there, 20 holders to a message. An encoder keeps the first 4 seats for each device, and answers for the holders that are full.
The relay closes the later seats, and refuses that link's new connections for as long as it is full. Nothing waits for the count, so with no encoder a student still gets in. That link now seats 8 in any fleet.

**Test.** `operations.shared_link` and `HolderFleet.*`.

**What stays open** (`four-seats-for-a-device`). The limit is not 2, because nothing names a device. A viewer's id is its own choice, and is new after a reload, and one honest player holds seats at up to three relays for a moment
while it fails over. A limit of one seat for each device would close an honest student's new seat just when it is needed. Counting connections was rejected for the same reason: a player has three, and dead ones linger.
A surplus viewer can also watch for about a second at each relay before it is barred there.

**The course link cannot be limited.** Take 300 students behind one campus NAT who open the link, and one person there who opens it 300 times with new ids. The relay gets the same requests from the same address in both cases,
so whatever it does to one it does to the other, and it must seat the first. Telling them apart needs each holder's identity, which is what a personal link or a platform's token adds.

**Cost.** With personal links, up to 4 messages a second from a relay to each encoder, within check 10. With none, nothing.

Devices have since been counted: see [revocation](../revocation.md#devices).
