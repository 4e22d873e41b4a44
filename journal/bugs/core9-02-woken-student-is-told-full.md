# A student on WebSocket who woke in a full lecture was told "Full"

**Found by** an independent test of the core, on real processes.

**How it showed.** Students with UDP blocked slept for 3.5 s and woke with a new address. They were told "Full", often twice, and had a picture only after 4 to 8 s, though their own relay had their seats.

**Cause.** A watcher takes a refusal as its answer once it has been frozen for 3 s, and the sleep counted. So another relay's "Full" was final before the handshake with its own had ended.

**Fix.** After a sleep of over 1.5 s, a watcher takes no refusal for 2 s. That holds once in each freeze, since a background tab oversleeps every timer. In `sim`, all 18 sleepers of three runs had their seats within 0.5 s.

**Test.** `Seats.AreTakenOverByStudentsOnWebSocketWhoWakeInAFullFleet`.

**Cost.** A sleeper whose seat has really gone is told so up to 2 s later.

**Not cured.** That test saw the same in `sim` after an outage of 9 s on TCP, with no sleep (`false-full`).
