// One lecture's page. On a campus the control service serves it, and its address names the stream.
import { keepFresh } from "./board";
import { drawCharts, spanOf } from "./charts";
import { byId, refill } from "./elements";
import { drawEncoders } from "./encoders";
import { drawRelays, drawRemedies, drawTiles } from "./relays";
import type { Status } from "./status";

const stream = new URLSearchParams(location.search).get("stream");
const isOfCampus = stream !== null;

byId("stream").textContent = stream;
byId("campus").hidden = !isOfCampus;
keepFresh<Status>({
  server: isOfCampus ? "The encoder, or the control service," : "The encoder",
  draw(status) {
    byId("stream").textContent = [status.stream, status.title].filter(Boolean).join(": ");
    refill("tiles", drawTiles(status.relays));
    refill("remedies", drawRemedies(status.relays));
    refill("charts", drawCharts(status));
    refill("relays", drawRelays(status.relays));
  },
  age(status, isStale, isSignedOut) {
    refill("encoders", drawEncoders(status, isStale, isSignedOut));
  },
  facts: (status) => [`charts show ${String(spanOf(status))} s`],
});
