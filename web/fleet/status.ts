/** What every answer to GET /status has. */
export interface Board {
  version: string;
  /** How long before the answer the server last looked. */
  age_ms: number;
  /** The outcome, of which `findings` are the causes. */
  students: Finding;
  findings: Finding[];
  controls: Control[];
}

/** The control service's. */
export interface Campus extends Board {
  /** The open ones, the planned and the ended, and of each the worst first. */
  lectures: Lecture[];
  /** The worst first. */
  hosts: Host[];
  /** Likewise. */
  rooms: Room[];
}

export interface Room {
  name: string;
  state: "good" | "no call" | "no picture" | "no sound" | "late" | "double";
  level: Finding["level"];
  text: string;
  picture: boolean;
  sound: boolean;
  /** The ingest host of each of its calls. */
  hosts: string[];
}

export interface Lecture {
  lecture: string;
  stream: string;
  title: string;
  from: string;
  until: string;
  state: "live" | "open" | "planned" | "ended";
  level: Finding["level"];
  troubles: Omit<Finding, "area">[];
  viewers: number | null;
  class_size: number;
  relays: number[];
  agents: number[];
  recorders: number[];
}

export interface Host {
  name: string;
  role: "control" | "relay" | "agent" | "ingest" | "recorder";
  site: string;
  address: string;
  present: boolean;
  state: string;
  level: Finding["level"];
  text: string;
  version: string | null;
  lectures: number | null;
  capacity: number;
  booked: number;
  used: number | null;
  viewers: number | null;
}

/** An encoder's. */
export interface Status extends Board {
  stream: string;
  /** Only on a campus. */
  title?: string;
  encoder: {
    id: number;
    leads: boolean;
    is_lead_in_doubt: boolean;
    leader: number | null;
    term: number;
    other: OtherEncoder | null;
  };
  fleet: Load;
  anchors: number;
  keys: number;
  freezes: number;
  refusals: number;
  /** Faults that go on first, then the worst, then the newest. */
  relays: Relay[];
  /** One value a second, oldest first; null where the encoder did not know it. */
  history: Partial<Record<Series, (number | null)[]>>;
}

export interface OtherEncoder {
  id: number;
  host: string;
  present: boolean;
  leads: boolean;
  /** Where its page listens, once it has been heard. */
  admin: string | null;
  /** None if that is another host's loopback. */
  page: string | null;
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
  viewers: number;
  members: number;
  guests: number;
  lossy: number;
  on_websocket: number;
  free_seats: number;
}

export interface Finding {
  area:
    "students" | "source" | "encoder" | "relays" | "links" | "capacity" | "lectures" | "encoders" | "control";
  level: "good" | "unknown" | "warning" | "bad";
  text: string;
}

export interface Relay {
  id: number;
  site: string;
  address: string;
  state: string;
  parent: "encoder" | number | null;
  has_spare_parent: boolean;
  load: Load;
  /** None while the relay is not heard. */
  capacity: { seats: number; limit: string; how_to_raise: string } | null;
  takes_viewers: boolean;
  round_trip_ms: number | null;
  loss_pct: number | null;
  recent_freezes: number;
  finding: Finding;
}

export interface Control {
  name: string;
  label: string;
}
