#!/usr/bin/env node
// The presenter's laptop drops off the network, as when its lid is closed. Every server is well.
// CONTROL=1 closes the page instead.
import { execFileSync } from "node:child_process";
import { command, kit } from "./rig.mjs";

await kit.main(async (scope) => {
  const campus = await kit.rig.startCampus(scope);
  const { presenterLink } = await campus.book("physics", { input: "" });
  const presenter = await kit.present(scope, presenterLink);
  await kit.sleep(3000);
  await campus.run("status", "--wait", 45);
  const port = campus.ingests[0].address.split(":")[1];
  const rules = `tcp dport ${port} drop; tcp sport ${port} drop;`;
  if (kit.isControl) await presenter.page.close();
  else execFileSync("nft", [`table inet cut { chain in { type filter hook input priority 0; ${rules} }; }`]);
  const alarms = [];
  for (let look = 0; look < 20; look++) {
    await kit.sleep(2000);
    const { code, text } = await command(scope, campus, "status");
    if (code !== 0) alarms.push(/source bad.*/.exec(text)?.[0] ?? text);
  }
  const came = `it exited 1 in ${alarms.length} of 20 looks, 2 s apart. ${alarms[0] ?? ""}`;
  return [alarms.length === 0, `expected the presenter's absence not to count for \`status\`; ${came}`];
});
