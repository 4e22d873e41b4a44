// How long a student's picture stands when the one ingest host that a presenter calls is killed and started at
// once, and how long a restarted encoder is without its presenter.
//   node bench/browser/restarts.mjs page|srt|rtmp [RUNS]
import { launch, Tab } from "../../web/tests/rig/browser.js";
import { startCampus } from "../../web/tests/rig/campus.js";
import { gapAfter, present, presentFromHall, readScreenClock } from "../../web/tests/rig/presenter.js";
import { sleep, until, withScope } from "../../web/tests/rig/processes.js";

const [way, runs = "5"] = process.argv.slice(2);

/**
 * As OBS does, it begins each call with a key, and makes one every 2 s. But it calls again with no wait.
 * @param {{defer: (cleanup: () => unknown) => void}} scope
 * @param {string} url
 * @returns {Promise<void>}
 */
async function keepCalling(scope, url) {
  let [isOver, hall] = [false, undefined];
  scope.defer(() => ((isOver = true), hall.stop()));
  while (!isOver) await (hall = presentFromHall({ defer() {} }, [url], 60)).exited;
}

await withScope(async (scope) => {
  const campus = await startCampus(scope, { rtmp: way === "rtmp" });
  const [host] = campus.ingests;
  const restart = () => host.run.stop().then(() => host.start());
  const { id, link, presenterLink } = await campus.book("bench", { input: "" });
  const url = async () => new RegExp(`${way}://\\S+`).exec(await campus.run("lecture", "keys", id))?.[0];
  if (way === "page") await present(scope, presenterLink);
  else keepCalling(scope, await until("its address", url));
  const student = await Tab.open(await launch(scope), link, { inPage: [readScreenClock] });
  const figures = { way, picture_stood_ms: [], encoder_waited_ms: [] };
  for (let run = 0; run < Number(runs); run++) {
    await student.watch(60);
    figures.picture_stood_ms.push(await gapAfter(student, restart));
  }
  const agent = campus.agents[0].run;
  for (let run = 0; run < 2; run++) {
    const from = agent.log.length;
    const launched = agent.log.split("\n").findLast((line) => line.includes("encoder launched"));
    process.kill(JSON.parse(launched).pid, "SIGKILL");
    await until("its start", () => agent.log.includes("encoder launched", from));
    const launchedAt = Date.now();
    await until("its presenter", () => agent.log.includes("is connected", from));
    figures.encoder_waited_ms.push(Date.now() - launchedAt);
    await sleep(2000);
  }
  console.log(JSON.stringify(figures));
});
