import assert from "node:assert/strict";

/** Wraps the body of a test that shows an open bug. See "Known issues" in tests/README.md. */
export function knownIssue(name, pattern, body, { sometimes = false } = {}) {
  return async (...given) => {
    try {
      await body(...given);
    } catch (failure) {
      if (!pattern.test(failure.message)) throw failure;
      console.log(`Known issue ${name} shows: ${failure.message}`);
      return;
    }
    assert.ok(sometimes, `The known issue ${name} did not show. If it is fixed, remove its mark.`);
    console.log(`Known issue ${name} did not show this time.`);
  };
}
