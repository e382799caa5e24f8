// Serves the wallet on localhost, where browsers allow passkeys without HTTPS.
//
//     node examples/passkey/serve.mjs CHAIN_ID NODE_URL...
import { readFileSync } from "node:fs";
import { createServer } from "node:http";

const [chainId, ...urls] = process.argv.slice(2);
if (urls.length === 0) throw new Error("usage: serve.mjs CHAIN_ID NODE_URL...");

const read = (path) => readFileSync(new URL(path, import.meta.url));
const files = new Map([
  ["/", ["text/html", read("index.html")]],
  ["/wallet.js", ["text/javascript", read("wallet.js")]],
  ["/sdk.js", ["text/javascript", read("../../web/js/sdk.js")]],
  ["/config.json", ["application/json", JSON.stringify({ chainId, urls })]],
]);

const server = createServer(({ url }, response) => {
  const [type, body] = files.get(url) ?? ["text/plain"];
  response.writeHead(body ? 200 : 404, { "Content-Type": type }).end(body);
});
server.listen(process.env.PORT ?? 7800, "127.0.0.1", () => console.log(`http://localhost:${server.address().port}`));
