// The presenter's page, a hall and some students' pages. Prints what each shows, until its input ends.
import { launch, Tab } from "../../web/tests/rig/browser.js";
import { watchCaptions } from "../../web/tests/rig/captions.js";
import { Presenter, presenterArgs, presentFromHall, readScreenClock } from "../../web/tests/rig/presenter.js";
import { sleep, withScope } from "../../web/tests/rig/processes.js";

const orders = JSON.parse(process.argv[2]);
const args = [
  `--ignore-certificate-errors-spki-list=${orders.trust}`,
  "--webtransport-developer-mode",
  ...presenterArgs,
];
const note = (what, fields) => console.log(JSON.stringify({ what, ...fields }));

/** Runs in a student's page. Gives what is new since the last call. */
function takeNews() {
  return {
    loaded: performance.timeOrigin,
    states: window.seen.states.slice(),
    errors: window.seen.errors.splice(0),
    checksum_failures: window.seen.status?.checksumFailures ?? 0,
    ticks: window.ticks.splice(0, window.ticks.length - 1).map(({ at, delayMs }) => [at / 1000, delayMs]),
    captions: window.lines.splice(0).map(({ text }) => text),
  };
}

await withScope(async (scope) => {
  const browser = () => launch(scope, "chromium", { args });
  presentFromHall(scope, orders.hall);
  const presenter = await Presenter.open(await browser(), orders.presenter, "#c03020");
  await presenter.press("share");
  await presenter.untilState("live");
  const students = new Map();
  for (const [who, link] of Object.entries(orders.students))
    students.set(who, await Tab.open(await browser(), link, { inPage: [readScreenClock, watchCaptions] }));

  for (process.stdin.resume(); !process.stdin.readableEnded; await sleep(500)) {
    note("presenter", await presenter.status());
    for (const [who, tab] of students) note("page", { who, ...(await tab.page.evaluate(takeNews)) });
  }
  const { page } = students.get("ada");
  await page.$eval("#transcript-toggle", (button) => button.click());
  note("transcript", {
    lines: await page.$$eval("#transcript li span", (all) => all.map((row) => row.textContent)),
  });
});
