// A page on a public address needs the student's permission to reach a relay on a private one. Only a request
// raises that question, so the page makes one to each relay now, and not when a failover is waiting for it.
import { urlAt } from "../terms";

/** The permission has had two names. Browsers that have no such rule know neither. */
async function isPermission(wanted: PermissionState): Promise<boolean> {
  const states = await Promise.allSettled(
    ["local-network", "local-network-access"].map(async (name) =>
      navigator.permissions.query({ name: name as PermissionName }),
    ),
  );
  return states.some((state) => state.status === "fulfilled" && state.value.state === wanted);
}

export class LocalNetwork {
  private readonly asked = new Set([`${location.origin}/recorders`]);
  isDenied = false;

  async askFor(contacts: string[]): Promise<void> {
    this.isDenied = await isPermission("denied");
    // A fleet that has just lost a relay has no handshakes to spare, and the page asks it again and again.
    if (this.asked.size > 1) return;
    // Any origin may ask for this, and it counts as no refused ticket.
    for (const endpoint of contacts.map((contact) => urlAt(contact, "recorders"))) {
      if (this.asked.has(endpoint)) continue;
      this.asked.add(endpoint);
      if (!(await isPermission("prompt"))) return;
      // It has no time limit, since it waits for the student's answer.
      fetch(endpoint, { method: "HEAD", cache: "no-store" }).catch(console.warn);
    }
  }
}
