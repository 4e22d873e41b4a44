# Confirmed changes of an open lecture were ignored

**Found by** independent tests of the control service, the connectors and the operator's tools, and a record of clients' requests.

**How it showed.** After a change of `input` the old camera stayed on the air, or the class went dark. After a change of `fleet.secret`, adopted encoders kept the old one, and the next lecture had no picture. A new `max_mbps` was listed and not used.

**Cause.** An encoder reads these only at its start.

**Fix.** An encoder whose duty has another input, secret or admin token stops, and its agent starts it anew without counting a failure. What cannot take effect is refused: another cap, a change to or from the test picture, whose codec differs, and a new input while an encoder's host is lost.

**Tests.** `operations.new_settings` and `KeptChanges.AChangeThatAnOpenLectureCannotTakeIsRefused`.

**Not taken.** A new generation for each slot in turn. The old encoder serves until its successor is ready, so a camera that was turned off would stay on.

**Cost.** The picture stands while both encoders restart.
