import assert from "node:assert/strict";
import axe from "axe-core";

const wcag22aa = ["wcag2a", "wcag2aa", "wcag21a", "wcag21aa", "wcag22aa"];

export async function audit({ page }, where) {
  await page.evaluate(axe.source);
  const { violations, passes } = await page.evaluate((runOnly) => window.axe.run({ runOnly }), wcag22aa);
  const found = violations.flatMap(({ id, nodes }) => nodes.map(({ target }) => `${id} at ${target}`));
  assert.deepEqual(found, [], where);
  assert.ok(passes.length > 10, where);
}
