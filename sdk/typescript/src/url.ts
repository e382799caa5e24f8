import { MalformedError } from "./errors.js";

// A URL may carry a token as its password, and a mistyped URL may have it anywhere. Go's internal/redact has the same rules.
const TOKEN = /kestrel_[A-Z2-7]{20,}/g;
/** This stops at any colon but a port's, since a password may follow it. */
const HARMLESS = /^(?:\[[^\]]*\])?[^:]*(?::\d+(?:[/?#][^:]*|$))?/;

/** Returns as much of a URL as is safe to show in errors and logs. It need not be valid, or only one. */
export function redact(url: string): string {
  const [scheme] = /^(?:(?:http|ws)s?:\/+)?/i.exec(url)!;
  const rest = url.slice(Math.max(scheme.length, url.lastIndexOf("@") + 1));
  const [shown] = HARMLESS.exec(rest)!;
  return scheme + shown.replace(TOKEN, "…") + (shown === rest ? "" : "…");
}

/**
 * Takes the user and the password off a URL, or returns nothing if it is malformed or shows any sign of a token elsewhere.
 * Such a URL must be refused before use, or else the platform's errors would quote it.
 */
export function splitUrl(url: string): { bare: string; password: string | undefined } | undefined {
  const [, scheme, user, rest] = /^((?:http|ws)s?:\/\/)(?:([^/\\?#\s]*)@)?([^@]*)$/i.exec(url) ?? [];
  const host = /^(?:\[[\da-f:.]+\]|[^\s/:?#]+)(?::(\d+))?(?:[/?]|$)/i.exec(rest ?? "");
  if (!host || Number(host[1] ?? 0) > 65535 || rest!.search(TOKEN) >= 0) return undefined;
  return { bare: scheme! + rest, password: /:(.*)/.exec(user ?? "")?.[1] };
}

/** Refuses what cannot be a node's URL. */
export function checkNodeUrl(url: string): void {
  if (!splitUrl(url)) throw malformedUrl(url);
}

export const malformedUrl = (url: string): MalformedError =>
  new MalformedError(`a node's URL is http://HOST:PORT or https://HOST:PORT, and not ${redact(`${url}`)}`);
