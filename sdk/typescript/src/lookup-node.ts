import dns from "node:dns";
import type { LookupFunction } from "node:net";

/**
 * Returns the system's lookup, whose addresses begin so many places further on. Node keeps to the first that takes a
 * connection, as a frozen server's kernel does. It tells `onLookup` when it begins, with a promise of its end.
 */
export function systemLookup(places: number, onLookup: (ended: Promise<void>) => void): LookupFunction {
  return (host, options, callback) =>
    onLookup(
      new Promise((end) =>
        dns.lookup(host, options, (error, found, family) => {
          end();
          if (!Array.isArray(found)) return callback(error, found, family);
          const first = places % found.length;
          callback(error, [...found.slice(first), ...found.slice(0, first)]);
        }),
      ),
    );
}
