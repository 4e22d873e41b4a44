import { useFolder } from "../worker/download";
import { inherit } from "./memory";
import { Player } from "./player";

function reload(): void {
  location.reload();
}

// A page that comes back from the browser's history has already given up its seat.
addEventListener("pageshow", ({ persisted }) => {
  if (persisted) reload();
});

useFolder(new URL(".", (document.currentScript as HTMLScriptElement).src).href);
inherit();
// A new link that differs only in its fragment carries a new ticket. By now the seat is in its history.
addEventListener("hashchange", reload);
void new Player().run();
