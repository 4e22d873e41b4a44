# Capacity was green with no seat, and a misplaced secret was logged

**Found by** an independent test of the operator's tools.

| how it showed | cause | fix | test |
|---|---|---|---|
| With only a voter up, the card said "good, 0 free seats". | "No seat" needed every relay to be heard. | A relay that is down has none. If none at all is heard, only the relays' card is red. | `DiagnosisTest.AFleetHasNoSeatWhenOnlyAVoterIsLeft` |
| A secret in `encoder.input` was printed as a missing file. | That error did not use `name_unopened_file`. | It does. | a row of the errors in `tests/media/input/file_test.cpp` |
