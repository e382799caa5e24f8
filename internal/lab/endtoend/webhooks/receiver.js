// PUT /secret sets the endpoint's secret. POST / takes a webhook. GET / returns what was accepted, and how much was forged.
// The first attempt at every tenth message is refused, so that retries are verified too.
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { Webhook } from "standardwebhooks";

let verifier;
const seen = new Set();
const record = { accepted: [], forged: 0 };

function receive(body, headers) {
  let message;
  try {
    message = verifier.verify(body, headers);
  } catch {
    record.forged++;
    return 400;
  }
  const id = headers["webhook-id"];
  if (!seen.has(id) && seen.add(id).size % 10 === 0) return 500;
  record.accepted.push({ id, message });
  return 204;
}

const server = createServer(async (request, response) => {
  const body = await text(request).catch(() => undefined);
  if (body === undefined) return; // The index was killed.
  if (request.method === "PUT") verifier = new Webhook(body);
  if (request.method === "POST") response.statusCode = receive(body, request.headers);
  response.end(request.method === "GET" ? JSON.stringify(record) : undefined);
});
server.listen(0, "127.0.0.1", () => console.log(`http://127.0.0.1:${server.address().port}`));
