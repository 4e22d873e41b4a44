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
  const answer = await line.ask(target);
  if (answer.status === 200) save(name, new Blob([answer.body], { type: "text/csv" }));
  else clerk.note("stop", `Not downloaded. ${reasonOf(answer)}`);
}
