import dns from "node:dns";
import type { LookupFunction } from "node:net";

/** How long the system's resolver has to itself. It gives a silent name server 5 s, which is longer than any dial may take. */
const HEAD_START_MS = 250;

/** Returns a lookup that also asks each name server, if the usual way is slow. Only that way may say that a name does not exist. */
export function overlappingLookup(
  usual: LookupFunction = (host, options, done) => dns.lookup(host, options, done),
  servers = () => dns.getServers(),
): LookupFunction {
  return (host, options, callback) => {
    const resolvers: dns.promises.Resolver[] = [];
    let done = false;
    const finish: typeof callback = (...answer) => {
      if (done) return;
      done = true;
      clearTimeout(timer);
      for (const resolver of resolvers) resolver.cancel();
      callback(...answer);
    };
    const ask = async (server: string) => {
      const resolver = new dns.promises.Resolver();
      resolver.setServers([server]);
      resolvers.push(resolver);
      const answers = await Promise.allSettled([resolver.resolve4(host), resolver.resolve6(host)]);
      const found = answers
        .flatMap((answer) => (answer.status === "fulfilled" ? answer.value : []))
        .map((address) => ({ address, family: address.includes(":") ? 6 : 4 }));
      if (found[0]) finish(null, options.all ? found : found[0].address, found[0].family);
    };
    const timer = setTimeout(() => {
      const all = servers();
      if (all.length > 1) for (const server of all) ask(server).catch(() => {}); // The usual way is still open.
    }, HEAD_START_MS);
    usual(host, options, finish);
  };
}

/** Returns a lookup whose addresses begin so many places further on. Node keeps to the first that takes a connection, as a frozen server's kernel does. */
export function rotated(lookup: LookupFunction, places: number): LookupFunction {
  return (host, options, callback) =>
    lookup(host, options, (error, found, family) => {
      if (!Array.isArray(found)) return callback(error, found, family);
      const first = places % found.length;
      callback(error, [...found.slice(first), ...found.slice(0, first)]);
    });
}
