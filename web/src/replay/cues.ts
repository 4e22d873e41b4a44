// Reads a recording's captions and slides, with the browser's own parser of WebVTT.

export interface Cue {
  fromS: number;
  untilS: number;
  text: string;
}

export async function fetchCues(url: string): Promise<Cue[]> {
  const response = await fetch(url, { cache: "no-cache" });
  if (!response.ok) throw new Error(`${url} was answered with status ${response.status}`);
  const file = URL.createObjectURL(await response.blob());
  const holder = Object.assign(document.createElement("track"), { kind: "captions", src: file });
  document.createElement("video").append(holder);
  holder.track.mode = "hidden";
  await new Promise((resolve, reject) => Object.assign(holder, { onload: resolve, onerror: reject })).finally(
    () => URL.revokeObjectURL(file),
  );
  return Array.from(holder.track.cues ?? [], (cue) => ({
    fromS: cue.startTime,
    untilS: cue.endTime,
    text: (cue as VTTCue).getCueAsHTML().textContent,
  }));
}

/** As 4:05 or 1:04:05. */
export function clockOf(seconds: number): string {
  const whole = Math.floor(seconds);
  const parts = [Math.floor(whole / 3600), Math.floor(whole / 60) % 60, whole % 60];
  return parts
    .map((part) => String(part).padStart(2, "0"))
    .join(":")
    .replace(/^(00:)?0?/, "");
}
