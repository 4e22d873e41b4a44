import assert from "node:assert/strict";
import axe from "axe-core";

const wcag22aa = ["wcag2a", "wcag2aa", "wcag21a", "wcag21aa", "wcag22aa"];

/** Audits the page as it is and at a phone's size, where nothing may stick out. It keeps a screenshot of each. */
export async function auditSizes(tab, name) {
  const usual = tab.page.viewport();
  for (const viewport of [{ width: 360, height: 640 }, usual]) {
    await tab.page.setViewport(viewport);
    await tab.screenshot(`${name}-${viewport.width}`);
    await tab.page.waitForFunction(() => !document.getAnimations().some((each) => each.transitionProperty));
    await audit(tab, name);
    assert.equal(await tab.page.evaluate(() => document.documentElement.scrollWidth), viewport.width, name);
  }
}

/** The text of the regions that a screen reader announces when they change, from the browser's own tree. */
export async function spoken({ page }) {
  const words = (node, isLive) => {
    const isSpoken = isLive || ["status", "alert"].includes(node.role);
    if (node.role === "StaticText") return isSpoken ? [node.name] : [];
    return (node.children ?? []).flatMap((child) => words(child, isSpoken));
  };
  return words(await page.accessibility.snapshot({ interestingOnly: false }), false).join(" ");
}

export async function audit({ page }, where) {
  await page.evaluate(axe.source);
  const { violations, passes } = await page.evaluate((runOnly) => window.axe.run({ runOnly }), wcag22aa);
  const found = violations.flatMap(({ id, nodes }) => nodes.map(({ target }) => `${id} at ${target}`));
  assert.deepEqual(found, [], where);
  assert.ok(passes.length > 10, where);
}
