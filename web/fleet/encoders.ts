import { element } from "./elements";
import type { OtherEncoder, Status } from "./status";

function drawOther(other: OtherEncoder, isStale: boolean): HTMLElement {
  const name = `Encoder ${String(other.id)}`;
  const role = other.leads ? "Leader" : "Standby";
  const words = isStale ? name : `${name}: ${other.present ? role : "Not heard"}`;
  const place = other.page === null && other.admin !== null ? ` (its page is on ${other.host}, at ${other.admin})` : "";
  const badge = element(other.page === null ? "span" : "a", "", words + place);
  if (other.page !== null) badge.setAttribute("href", other.page);
  badge.id = "other";
  return badge;
}

/** Which encoder this page is from, and the way to the other. Old figures say nothing of who leads now. */
export function drawEncoders({ encoder: { id, leads, is_lead_in_doubt, other } }: Status, isStale: boolean, isSignedOut: boolean): HTMLElement[] {
  if (other === null) return [];
  const role = is_lead_in_doubt ? "Role unknown" : leads ? "Leader" : "Standby";
  const name = `Encoder ${String(id)}`;
  const own = isSignedOut
    ? element("span", "neutral", name)
    : element("span", isStale ? "bad" : "neutral", `${name}: ${isStale ? "No answer" : role}`);
  own.id = "role";
  return [own, drawOther(other, isStale)];
}
