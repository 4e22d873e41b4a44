# A huge number in a run's notes was undefined behaviour

**Found by** the fuzzer of records.

**How it showed.** A note with 6.7e101 for a whole number stopped the sanitized program.

**Cause.** The JSON library casts a fraction with no check.

**Fix.** One beyond 1e18 is refused as out of range.

**Test.** `tests/fuzz/corpus/records/huge-number`, which the fuzzer plays first.

**Cost.** None.
