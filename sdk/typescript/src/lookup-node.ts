import dns from "node:dns";
import type { LookupFunction } from "node:net";

/** An answer is kept for so many times as long as it took, up to the limit. */
const KEEP_FACTOR = 5;
const LONGEST_KEEP_MS = 30_000;

type Answer = Parameters<Parameters<LookupFunction>[2]>;

/** Node runs only two look-ups at once, and cannot cancel one. So dials share them, and one that gives up leaves the answer to the next. */
const answers = new Map<string, Promise<Answer>>();

function ask(host: string, options: dns.LookupOptions): Promise<Answer> {
  const [question, began] = [JSON.stringify([host, options]), performance.now()];
  let answer = answers.get(question);
  if (answer) return answer;
  answers.set(question, (answer = new Promise((resolve) => dns.lookup(host, options, (...all) => resolve(all)))));
  void answer.then(([error]) => {
    const keepMs = error ? 0 : Math.min(KEEP_FACTOR * (performance.now() - began), LONGEST_KEEP_MS);
    setTimeout(() => answers.delete(question), keepMs).unref();
  });
  return answer;
}

/**
 * Returns the system's lookup, whose addresses begin so many places further on. Node keeps to the first that takes a
 * connection, as a frozen server's kernel does. It tells `onLookup` when it begins, with a promise of its end.
 */
export function systemLookup(places: number, onLookup: (ended: Promise<void>) => void): LookupFunction {
  return (host, options, callback) =>
    onLookup(
      ask(host, options).then(([error, found, family]) => {
        if (!Array.isArray(found)) return callback(error, found, family);
        const first = places % found.length;
        callback(error, [...found.slice(first), ...found.slice(0, first)]);
      }),
    );
}
