// Fetches a file of the player. The relay that served the page may have died since, and any other has it too.
import { urlAt } from "../terms";

export class NotFound extends Error {}
/** No relay gave the file, and the last has those of another release than the page's. */
export class Outdated extends Error {}

// For the next bytes. The whole may take long on a slow line.
const patienceMs = 4000;
const lastPatienceMs = 30_000;

let mirrors: string[] = [];

/** The address of this release's files, which ends in `v/HASH/`. */
export let folder = "";

export function useFolder(url: string): void {
  folder = url;
}

export function useMirrors(contacts: string[]): void {
  mirrors = contacts;
}

async function fetchBytes(url: string, silenceMs: number): Promise<ArrayBuffer> {
  const impatience = new AbortController();
  function inTime<Result>(step: Promise<Result>): Promise<Result> {
    const timer = setTimeout(() => impatience.abort(), silenceMs);
    return step.finally(() => clearTimeout(timer));
  }
  const response = await inTime(fetch(url, { signal: impatience.signal }));
  if (response.status === 404) throw new NotFound(`${url} was not found`);
  if (response.status === 410) throw new Outdated(`${url} is of another release`);
  if (!response.ok || !response.body) throw new Error(`${url} was answered with status ${response.status}`);
  const reader = response.body.getReader();
  const parts: Uint8Array<ArrayBuffer>[] = [];
  for (let part = await inTime(reader.read()); !part.done; part = await inTime(reader.read()))
    parts.push(part.value);
  return new Blob(parts).arrayBuffer();
}

/** It gives bytes, since a browser compiles a response only if a proxy has left its type alone. */
export async function download(name: string): Promise<ArrayBuffer> {
  let failure: unknown;
  const path = (/v\/\w+\/$/.exec(folder)?.[0] ?? "") + name;
  const urls = [folder + name, ...mirrors.map((contact) => urlAt(contact, path))];
  for (const [index, url] of urls.entries()) {
    try {
      return await fetchBytes(url, index === urls.length - 1 ? lastPatienceMs : patienceMs);
    } catch (error) {
      failure = error;
    }
  }
  throw failure;
}
