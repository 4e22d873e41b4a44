// Plays one copy of a recording in a video element.
import type Hls from "hls.js";
import type { Loader, PlaylistLoaderConstructor, PlaylistLoaderContext } from "hls.js";
import { element } from "../page/dom";
import { download } from "../worker/download";

let library: Promise<typeof Hls> | undefined;

/** hls.js is larger than the whole live player, so only a student who may go back fetches it. */
export function loadLibrary(): Promise<typeof Hls> {
  library ??= download("hls.js").then(async (bytes) => {
    const script = URL.createObjectURL(new Blob([bytes], { type: "text/javascript" }));
    return ((await import(script)) as { default: typeof Hls }).default;
  });
  library.catch(() => (library = undefined));
  return library;
}

/**
 * A copy's timestamps run on through a change of size. Told of a discontinuity, hls.js would place each size
 * by itself, and Chromium then drops most of a segment where the two do not meet.
 */
function seamlessLoader(Library: typeof Hls): PlaylistLoaderConstructor {
  return class extends (Library.DefaultConfig.loader as PlaylistLoaderConstructor) {
    override load(...[context, config, callbacks]: Parameters<Loader<PlaylistLoaderContext>["load"]>): void {
      super.load(context, config, {
        ...callbacks,
        onSuccess(response, ...rest): void {
          const data = (response.data as string).replaceAll("#EXT-X-DISCONTINUITY\n", "");
          callbacks.onSuccess({ ...response, data }, ...rest);
        },
      });
    }
  };
}

export class Reel {
  readonly video = element("replay", HTMLVideoElement);
  /** Of the copy that is open. */
  url: string | undefined;
  hasFailed = false;
  private hls: Hls | undefined;
  /** Where it will be once it has loaded. */
  private startS: number | undefined;
  private openings = 0;

  constructor() {
    this.video.onerror = () => (this.hasFailed = true);
    this.video.onloadedmetadata = () => {
      this.video.currentTime = Math.min(this.startS ?? 0, this.video.duration - 1);
      this.startS = undefined;
    };
    this.video.onloadeddata = () => (this.video.hidden = false);
  }

  positionS(): number {
    return this.startS ?? this.video.currentTime;
  }

  /** As far as the copy is known to reach. */
  lengthS(): number | undefined {
    const { seekable } = this.video;
    return seekable.length > 0 ? seekable.end(seekable.length - 1) : undefined;
  }

  isStalled(): boolean {
    return this.video.readyState < HTMLMediaElement.HAVE_FUTURE_DATA;
  }

  seek(toS: number): void {
    // hls.js may put the first segment a little after 0, and takes any earlier place for the live edge.
    const firstS = (this.hls?.latestLevelDetails?.fragmentStart ?? 0) + 0.01;
    if (this.startS === undefined) this.video.currentTime = Math.max(toS, firstS);
    else this.startS = toS;
  }

  async open(url: string, atS: number): Promise<void> {
    const opening = (this.openings += 1);
    Object.assign(this, { url, startS: atS, hasFailed: false });
    const Library = await loadLibrary().catch(console.warn);
    if (opening !== this.openings) return;
    this.hls?.destroy();
    if (!Library) {
      this.hasFailed = true;
    } else if (Library.isSupported()) {
      this.hls = new Library({
        startPosition: this.positionS(),
        enableWorker: false,
        pLoader: seamlessLoader(Library),
        backBufferLength: 60,
        maxMaxBufferLength: 30,
      });
      this.hls.on(Library.Events.ERROR, (_, { fatal, type }) => {
        this.hasFailed ||= fatal || type === Library.ErrorTypes.NETWORK_ERROR;
      });
      this.hls.loadSource(`${url}index.m3u8`);
      this.hls.attachMedia(this.video);
    } else {
      // An iPhone before iOS 17.1 plays HLS only by itself.
      this.video.src = `${url}index.m3u8`;
    }
  }

  close(): void {
    this.openings += 1;
    this.hls?.destroy();
    Object.assign(this, { hls: undefined, url: undefined, hasFailed: false });
    this.video.hidden = true;
    this.video.removeAttribute("src");
    this.video.load();
  }
}
