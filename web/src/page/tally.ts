import { setText } from "./dom";
import { part } from "./keyed_list";

/** Draws one choice's share of a poll's answers behind its row, and gives it in words. */
export function showTally(row: HTMLElement, counts: number[] | undefined, at: number): void {
  const count = counts?.[at] ?? 0;
  const percent = Math.round((100 * count) / Math.max(counts?.reduce((sum, each) => sum + each, 0) ?? 0, 1));
  row.style.setProperty("--share", `${percent}%`);
  setText(part(row, "count"), counts ? `${count.toLocaleString()} (${percent}%)` : "");
}
