/** The encoder's GET /status. */
export interface Status {
  version: string;
  stream: string;
  fleet: Load;
  anchors: number;
  keys: number;
  freezes: number;
  refusals: number;
  findings: Finding[];
  relays: Relay[];
  controls: Control[];
  /** One value a second, oldest first. */
  history: Partial<Record<Series, number[]>>;
}

export type Series =
  | "fps"
  | "mbps"
  | "common_age_ms"
  | "members"
  | "guests"
  | "lossy"
  | "anchors"
  | "keys"
  | "freezes"
  | "refusals";

export interface Load {
  relays: number;
  members: number;
  guests: number;
  lossy: number;
  free_seats: number;
}

export interface Finding {
  area: "source" | "relays" | "links" | "capacity";
  level: "good" | "warning" | "bad";
  text: string;
}

export interface Relay {
  id: number;
  site: string;
  address: string;
  present: boolean;
  load: Load;
  round_trip_ms: number;
  loss_pct: number;
  recent_freezes: number;
  finding: Finding;
}

export interface Control {
  name: string;
  label: string;
}
