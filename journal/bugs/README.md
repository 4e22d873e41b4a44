# Bugs

One file for each bug: who found it, how it showed, what caused it, how it was fixed and which test shows it. A file's name begins with the bug's id.
`k` and a number is a bug that was known in version 0.4.0. One that begins with `v06` was known in version 0.6.0, or found in it. Any other id names the independent test that found it.

## Ids that share a file

Often several tests met one bug, or a test broke a fix. These ids of version 0.6.0 and later stand in the file of another. The design's flaws, R1 to R11, have their triggers in `tests/finds/review`.

| ids | file |
|---|---|
| access/04, clients/08, office/04, office/05 | [access-12](v06-access-12-early-student.md) |
| access/06 | [control-12](v06-control-12-long-bodies.md) |
| access/10, access/11, ledger/02, recording/06 | [recording-05](v06-recording-05-one-start-and-one-end.md) |
| access/13, R7 | [control-08](v06-control-08-one-wrong-clock.md) |
| ballot/01, ballot/04, ballot/06, quorum/01, quorum/02 | [k70](v06-k70-half-of-the-voters.md) |
| ballot/02, ballot/03 | [quorum-03](v06-quorum-03-successors-voters.md) |
| ballot/05 | [k10](v06-k10-draining-relay-says-full.md) |
| clients/01 | [ledger-11](v06-ledger-11-k5-transcript-is-lost.md) |
| clients/02, clients/03, clients/09, clients/10, field/109, specs/09, specs/10, specs/12 | [field-125](v06-field-125-rtmp-through-mediamtx.md) |
| clients/05 | [ledger-13](v06-ledger-13-platforms-keys.md) |
| clients/07 | [clients-06](v06-clients-06-name-and-far-lecture.md) |
| connectors/01, operator/02, record/01, R6 | [control-06](v06-control-06-changes-that-were-ignored.md) |
| connectors/04, operator/08 | [control-05](v06-control-05-retired-ingest.md) |
| connectors/06, R9 | [control-11](v06-control-11-stale-requests.md) |
| connectors/07, P2 | [control-10](v06-control-10-cancelled-lecture-is-awaited.md) |
| control/02, control/03, record/04, R2 | [control-01](v06-control-01-restore-and-ends.md) |
| control/04, upkeep/05 | [control-07](v06-control-07-room-counted-twice.md) |
| field/106, record/02, shelves/01, shelves/03 to 06, K29 | [recording-02](v06-recording-02-off-the-record.md) |
| hush/02 to 04 | [hush-01](v06-hush-01-stalls-near-a-pauses-end.md) |
| lectern/01 | [registrar-08](v06-registrar-08-input-changed-as-an-agent-dies.md) |
| lectern/02 | [registrar-09](v06-registrar-09-retired-host-is-back.md) |
| lectern/03 | [registrar-06](v06-registrar-06-camera-before-its-hour.md) |
| lectern/06 | [lectern-05](v06-lectern-05-lost-place.md) |
| lectern/07, ledger/10, podium/01, podium/03 | [ledger-01](v06-ledger-01-source-of-the-last-lecture.md) |
| ledger/03, ledger/05 | [control-18](v06-control-18-bulletin-and-disk.md) |
| ledger/08, record/03, upkeep/01 to 03 | [recording-03](v06-recording-03-one-copy.md) |
| office/01 to 03 | [access-01](v06-access-01-ids-from-a-roster.md) |
| podium/02, podium/04, podium/05 | [rtmp-door](../rtmp-door.md) |
| porter/02, porter/08 | [porter-01](v06-porter-01-03-break-taken-for-a-goodbye.md) |
| porter/06, porter/07 | [k24](v06-k24-pipes-out-of-step.md) |
| record/05 | [connectors-02](v06-connectors-02-order-of-calls.md) |
| record/07, record/10 | [record-06](v06-record-06-live-copy.md) |
| seats/01, K9 | [core-04](v06-core-04-guess-about-a-link.md) |
| seats/02 to 04 | [c19](v06-c19-booked-seats.md) |
| shelves/02 | [operator-11](v06-operator-11-own-name-is-loopback.md) |
| shelves/07, K6, R10 | [recording-07](v06-recording-07-note-is-believed.md) |
| shelves/08 | [control-13](v06-control-13-stray-quote-swallows-rows.md) |
| specs/01 | [specs-04](v06-specs-04-no-temporary-file.md) |
| specs/03 | [specs-02](v06-specs-02-lost-database.md) |
| specs/08 | [access-03](v06-access-03-finding-students.md) |
| steward/10 | [annals-04](v06-annals-04-06-twins-differ-at-a-pause.md) |
| steward/11 | [steward-01](v06-steward-01-02-retire-too-soon.md) |
| tally/02, vault/01 | [k7](v06-k7-failover-loses-bookings.md) |
| tally/04 | [registrar-04](v06-registrar-04-pool-hosts-clock.md) |
| upkeep/06 | [field-116](v06-field-116-rows-that-swallow-each-other.md) |
| upkeep/08, upkeep/13 | [upkeep-07](v06-upkeep-07-students-data-expires.md) |
| upkeep/11 | [ledger-04](v06-ledger-04-old-signature-on-disk.md) |
| upkeep/15, upkeep/16 | [upkeep-04](v06-upkeep-04-deletions-that-did-not-hold.md) |
| vault/02 | [doors-02](v06-doors-02-pass-for-the-next-class.md) |
| vault/03 | [k35](v06-k35-new-count.md) |
| whip/01, whip/03 | [k64](v06-k64-whip-asks-for-keys.md) |
| K11, K50, K51 | [k47](v06-k47-the-searchs-failures.md) |
| K13 | [k14](v06-k14-still-screen-reads-as-a-slow-host.md) |
| K21 | [operator-05](v06-operator-05-connectors-05-unkept-lecture.md) |
| K28, K43, K65 | [k12](v06-k12-overload-spreads.md) |
| K52 | [t5](v06-t5-tests-that-had-become-kinder.md) |
| K54 | [k53](v06-k53-quota-forgotten.md) |
| K60, K62 | [k61](v06-k61-time-shift.md) |
| K90 | [stress-01](v06-stress-01-two-seats-at-one-relay.md) |
| P5 to P7 | [p4](v06-p4-presenters-page-misleads.md) |
| P12 to P15, P17 | [p11](v06-p11-fleet-page-said-what-was-not-so.md) |
| P16, P22, P23, P26 to P29 | [p21](v06-p21-students-page.md) |
| P20, P24, P25 | [p19](v06-p19-replayed-captions.md) |
| R1 | [control-19](v06-control-19-longer-lecture-ends.md) |
| R4 | [control-09](v06-control-09-deaf-control-host.md) |
| R5 | [recording-04](v06-recording-04-restored-backup.md) |
| R8 | [k3](v06-k3-clocks-reorder-a-recording.md) |
