// Fetches a file of the player. The relay that served the page may have died since, and any other has it too.
import { urlAt } from "../terms";

export class NotFound extends Error {}

// For the answer to begin. The rest may take long on a slow line.
const patienceMs = 4000;

let mirrors: string[] = [];

export function useMirrors(contacts: string[]): void {
  mirrors = contacts;
}

async function fetchBytes(url: string, isLastHope: boolean): Promise<ArrayBuffer> {
  const impatience = new AbortController();
  const timer = isLastHope ? undefined : setTimeout(() => impatience.abort(), patienceMs);
  const response = await fetch(url, { signal: impatience.signal }).finally(() => clearTimeout(timer));
  if (response.status === 404) throw new NotFound(`${url} was not found`);
  if (!response.ok) throw new Error(`${url} was answered with status ${response.status}`);
  return response.arrayBuffer();
}

/** It gives bytes, since a browser compiles a response only if a proxy has left its type alone. */
export async function download(name: string): Promise<ArrayBuffer> {
  let failure: unknown;
  const urls = [name, ...mirrors.map((contact) => urlAt(contact, name))];
  for (const [index, url] of urls.entries()) {
    try {
      return await fetchBytes(url, index === urls.length - 1);
    } catch (error) {
      failure = error;
    }
  }
  throw failure;
}
