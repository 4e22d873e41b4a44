// A campus on loopback, from the two files that `holdfast init` writes for one.
import assert from "node:assert/strict";
import { appendFileSync, readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { startServer } from "./fleet.js";
import { freePort, holdfast, makeFolder, runToEnd } from "./processes.js";

const inMinutes = (minutes) => new Date(Date.now() + minutes * 60_000).toISOString().replace(/\.\d+/, "");

/** `run` is its newest process. */
function hostOf(scope, folder, name, ...args) {
  const [role, id] = name.split("-");
  const own =
    role === "control"
      ? ["--config", join(folder, "holdfast.toml")]
      : [
          "--config",
          join(folder, ["agent", "ingest"].includes(role) ? "hosts.toml" : "relays.toml"),
          "--id",
          id,
        ];
  const command = [role, ...own, "--state-dir", folder, ...args];
  const host = {
    name,
    start: async (program) =>
      (host.run = await startServer(
        scope,
        command,
        host.rtmp ? { HOLDFAST_INGEST_RTMP_LISTEN: host.rtmp } : {},
        program,
      )),
  };
  return host;
}

/** Gives its id and its links. With `input: ""` it waits for a presenter. */
async function book(
  run,
  stream,
  { from = 0, until = from + 60, input = "test", title = "", record = false, classSize = 30 } = {},
) {
  const times = ["--from", inMinutes(from), "--until", inMinutes(until)];
  const [id] = (
    await run(
      "lecture",
      "add",
      "--stream",
      stream,
      ...times,
      ...(input ? ["--input", input] : []),
      "--title",
      title,
      `--record=${record}`,
      `--class-size=${classSize}`,
    )
  ).split(" ");
  const [presenterLink] = /http\S+/.exec(await run("lecture", "keys", id));
  return { id, link: await run("ticket", "--lecture", id), presenterLink, from: times[1], until: times[3] };
}

function commandsOf(scope, config) {
  return async (...args) => {
    const { code, text } = await runToEnd(scope, holdfast, [...args, "--config", config]);
    assert.equal(code, 0, `${args.join(" ")}\n${text}`);
    return text.trim();
  };
}

function settingIn(config, key) {
  return new RegExp(`^${key} = "(.*)"`, "m").exec(readFileSync(config, "utf8"))[1];
}

function takeAttendance(config, days) {
  writeFileSync(config, readFileSync(config, "utf8").replace("[control]\n", `$&attendance_days = ${days}\n`));
}

/** With `fields` a call is a POST. */
function apiOf(config, port) {
  const headers = {
    Authorization: `Bearer ${settingIn(config, "admin_token")}`,
    "X-Holdfast-Command": settingIn(config, "token"),
  };
  return async (path, fields) => {
    const request = { headers, ...(fields && { method: "POST", body: JSON.stringify(fields) }) };
    const answer = await fetch(`http://127.0.0.1:${port}${path}`, request);
    assert.ok(answer.ok, `${path} gave ${answer.status}`);
    return answer.json();
  };
}

/** With `rtmp`, each ingest host has such an address too. */
export async function startCampus(
  scope,
  {
    ingests: ingestCount = 1,
    ingestArgs = [],
    recorders: recorderCount = 0,
    relays: relayCount = 3,
    platform,
    rtmp = false,
    attendanceDays = 0,
  } = {},
) {
  const [folder, records] = [makeFolder(scope), makeFolder(scope)];
  const config = join(folder, "holdfast.toml");
  const run = commandsOf(scope, config);
  const port = await freePort();
  const ports = [];
  while (ports.length < relayCount) ports.push(await freePort());
  const doors = [];
  while (doors.length < ingestCount) doors.push(`127.0.0.1:${await freePort()}`);
  const recorderPlaces = [1, 2]
    .slice(0, recorderCount)
    .map((id) => `127.${10 + id}.${port >> 8}.${port & 255}:8443`);
  await run(
    ...["init", "--control", `127.0.0.1:${port}`, ...doors.flatMap((door) => ["--ingest", door])],
    ...ports.flatMap((each) => ["--relay", `127.0.0.1:${each}`]),
    // On an address that no other test has, a whole range of ports is free.
    ...[1, 2].flatMap((id) => ["--agent", `127.${id}.${port >> 8}.${port & 255}`]),
    ...recorderPlaces.flatMap((place) => ["--recorder", place]),
  );
  if (attendanceDays > 0) takeAttendance(config, attendanceDays);
  if (platform) {
    appendFileSync(config, platform.section);
    await platform.serve(`http://127.0.0.1:${ports[0]}`);
  }

  const makeHost = (...command) => hostOf(scope, folder, ...command);
  const control = makeHost("control-1");
  const agents = [1, 2].map((id) => makeHost(`agent-${id}`, "--max-leaders", 8, "--records", records));
  const relays = ports.map((_, at) => makeHost(`relay-${at + 1}`, "--admin-listen", "127.0.0.1:0"));
  const ingests = doors.map((address, index) =>
    Object.assign(makeHost(`ingest-${index + 1}`, ...ingestArgs), { address }),
  );
  for (const host of rtmp ? ingests : []) host.rtmp = `127.0.0.1:${await freePort()}`;
  const recorders = recorderPlaces.map((place, at) =>
    Object.assign(makeHost(`recorder-${at + 1}`), {
      url: `http://${place}`,
      dir: join(folder, `recorder-${at + 1}`),
    }),
  );
  await Promise.all([control, ...agents, ...relays, ...recorders, ...ingests].map((host) => host.start()));
  await run("status", "--wait", 45);

  return {
    config,
    records,
    control,
    agents,
    relays,
    recorders,
    ingests,
    run,
    api: apiOf(config, port),
    fronts: ports.map((viewer_port) => ({ viewer_port })),
    page: `admin:${settingIn(config, "admin_token")}@127.0.0.1:${port}`,
    book: (...booking) => book(run, ...booking),
  };
}
