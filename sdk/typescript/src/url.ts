import { MalformedError } from "./errors.js";

/** Returns a URL without the token that it may carry, for errors and logs. The URL need not be valid, or only one. */
export const redact = (url: string): string => url.replace(/(^|\/\/)[^/]*@/g, "$1");

/** Refuses what cannot be a node's URL. The platform's own error would quote the token. */
export function checkNodeUrl(url: string): void {
  const parts = /^(?:http|ws)s?:\/\/(?:[^/]*@)?(?:\[[\da-f:.]+\]|[^\s/:@?#]+)(?::(\d+))?(?:[/?]|$)/i.exec(url);
  if (parts && Number(parts[1] ?? 0) <= 65535) return;
  throw malformedUrl(url);
}

export const malformedUrl = (url: string): MalformedError =>
  new MalformedError(`a node's URL is http://HOST:PORT or https://HOST:PORT, and not ${redact(`${url}`)}`);
