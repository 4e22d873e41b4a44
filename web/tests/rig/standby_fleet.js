// Two encoders and several relays from one config file, each of which can be stopped and started again.
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { readEvents, startServer } from "./fleet.js";
import { freePort, makeFolder, until } from "./processes.js";

/** `serve` starts a run. The result has its `ports`, and `run` is the newest. */
function makeServer(ports, serve) {
  const server = {
    ports,
    start: async (program) => (server.run = await serve(program)),
    kill: () => server.run.stop("SIGKILL"),
    pause: () => process.kill(server.run.pid, "SIGSTOP"),
    resume: () => process.kill(server.run.pid, "SIGCONT"),
    status: async () => (await fetch(`http://127.0.0.1:${ports.admin}/status`)).json(),
  };
  return server;
}

async function takePorts() {
  return { fleet: await freePort(), admin: await freePort(), viewer: await freePort() };
}

/** `encoderArgs()` is called for each run. `front(port, id)` gives the HOST:PORT that viewers are told for a relay. */
export async function startStandbyFleet(scope, { relays: count = 3, encoderArgs = () => [], front } = {}) {
  const folder = makeFolder(scope);
  const config = join(makeFolder(scope), "fleet.toml");
  const serve = (program, role, id, args = []) =>
    startServer(scope, [role, "--config", config, "--id", id, "--records", folder, ...args], {}, program);
  const [encoders, relays, sections] = [[], [], []];
  const place = (port) => `127.0.0.1:${port}`;
  const section = (name, keys) =>
    sections.push(
      `[${name}]`,
      ...Object.entries(keys).map(([key, value]) => `${key} = ${JSON.stringify(value)}`),
    );
  for (const id of [1, 2]) {
    const ports = await takePorts();
    section(`encoders.${id}`, { listen: place(ports.fleet), admin_listen: place(ports.admin) });
    encoders.push(makeServer(ports, (program) => serve(program, "encoder", id, encoderArgs())));
  }
  for (let id = 0; id < count; id++) {
    const ports = await takePorts();
    section(`relays.${id}`, {
      listen: place(ports.viewer),
      advertise: (await front?.(ports.viewer, id)) ?? place(ports.viewer),
      fleet_listen: place(ports.fleet),
      admin_listen: place(ports.admin),
    });
    relays.push(makeServer(ports, (program) => serve(program, "relay", id)));
  }
  section("fleet", { encoder: encoders.map(({ ports }) => place(ports.fleet)) });
  writeFileSync(config, sections.join("\n"));
  await Promise.all([...encoders, ...relays].map((server) => server.start()));

  async function findReadyLeader() {
    for (const each of encoders) {
      const { encoder, findings } = await each.status();
      if (encoder.leads && findings.some(({ text }) => /The standby, encoder \d, is ready/.test(text)))
        return each;
    }
  }
  const describe = () => encoders.map(({ run }) => run.log).join("\n");
  return {
    config,
    records: folder,
    encoders,
    relays,
    url: `http://${place(relays[0].ports.viewer)}/`,
    /** Waits until the other encoder could take over from it. */
    leader: () => until("a leader and a standby that is ready", findReadyLeader, describe),
    events: (...kinds) => readEvents(scope, folder, ...kinds),
  };
}
