// A real encoder and real relays on loopback, each relay behind a link of its own if one is asked for.
import { freePort, holdfast, makeFolder, start, until } from "./processes.js";

export const lossyLink = ["--loss-pct", 8, "--rtt-ms", 100];
export const cleanLink = ["--loss-pct", 0, "--rtt-ms", 10];

export async function startServer(scope, args, env, program = holdfast) {
  const server = start(scope, program, args, { env });
  return Object.assign(server, JSON.parse(await server.firstLine));
}

export function startEncoder(scope, args = [], port = 0) {
  const listen = ["--listen", `127.0.0.1:${port}`, "--admin-listen", "127.0.0.1:0"];
  return startServer(scope, ["encoder", ...listen, ...args]);
}

export async function startLink(scope, front, port, args) {
  const ends = ["--listen", `127.0.0.1:${front}`, "--to", `127.0.0.1:${port}`];
  const proxy = start(scope, holdfast, ["lossy-link", ...ends, ...args]);
  await proxy.firstLine;
  return { linkProcess: proxy, link: (command) => proxy.stdin.write(`${command}\n`) };
}

export async function startRelay(
  scope,
  encoderPort,
  id,
  { link, seed = 1, port = 0, relayArgs = [], relayEnv } = {},
) {
  const front = link && (await freePort());
  const args = [
    "relay",
    "--id",
    id,
    "--encoder",
    `127.0.0.1:${encoderPort}`,
    "--listen",
    `127.0.0.1:${port}`,
  ];
  const advertise = link ? ["--advertise", `127.0.0.1:${front}`] : [];
  const relay = await startServer(scope, [...args, ...advertise, ...relayArgs], relayEnv);
  relay.url = `http://127.0.0.1:${front ?? relay.viewer_port}/`;
  if (link)
    Object.assign(relay, await startLink(scope, front, relay.viewer_port, ["--seed", seed + id, ...link]));
  return relay;
}

/** What the servers have recorded so far. */
export function readEvents(scope, folder, ...kinds) {
  return dumpEvents(scope, [folder], kinds);
}

export function readLectureEvents(scope, folder, lecture, ...kinds) {
  return dumpEvents(scope, [folder, "--lecture", lecture], kinds);
}

async function dumpEvents(scope, args, kinds) {
  const dump = start(scope, holdfast, ["dump", ...args, ...kinds.flatMap((kind) => ["--event", kind])]);
  const events = [];
  dump.lines.on("line", (line) => events.push(JSON.parse(line)));
  const [code] = await dump.exited;
  if (code !== 0) throw new Error(dump.log);
  return events.filter(({ event }) => kinds.includes(event));
}

export async function startFleet(
  scope,
  { relays: count = 1, encoderArgs = [], encoderPort, ...options } = {},
) {
  const folder = makeFolder(scope);
  const records = ["--records", folder];
  const encoder = await startEncoder(scope, [...records, ...encoderArgs], encoderPort);
  const relayArgs = [...records, ...(options.relayArgs ?? [])];
  const relays = [];
  for (let id = 0; id < count; id++) {
    relays.push(await startRelay(scope, encoder.fleet_port, id, { ...options, relayArgs }));
  }
  if (count > 1) {
    const contacts = async () => (await (await fetch(`${relays[0].url}join`)).json()).contacts;
    await until("the relays to learn of each other", async () => (await contacts()).length > 1);
  }
  return {
    encoder,
    relays,
    url: relays[0].url,
    /** One command to the link of every relay. */
    links: (command) => relays.forEach((relay) => relay.link(command)),
    events: (...kinds) => readEvents(scope, folder, ...kinds),
  };
}
