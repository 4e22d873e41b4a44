import { reasonOf } from "./clerk";
import type { Clerk } from "./clerk";
import type { Line } from "./line";

const keptMs = 60_000;

export function save(name: string, content: Blob): void {
  const link = Object.assign(document.createElement("a"), {
    download: name,
    href: URL.createObjectURL(content),
  });
  link.click();
  setTimeout(() => URL.revokeObjectURL(link.href), keptMs);
}

/** One of control's spreadsheets. */
export async function saveTable(line: Line, clerk: Clerk, target: string, name: string): Promise<void> {
  clerk.note("wait", "Downloading…");
  const answer = await line.ask(target, "download");
  if (answer.status !== 200) {
    clerk.note("stop", `Not downloaded. ${reasonOf(answer)}`);
    return;
  }
  save(name, new Blob([answer.body], { type: "text/csv" }));
  clerk.note("live", "Downloaded.");
}
