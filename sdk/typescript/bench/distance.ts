// Puts TLS and a round trip before a node on this machine.

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import net from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import tls from "node:tls";

const HOST = "127.0.0.1";

/** Writes a key and its self-signed certificate into one file. */
export function writeCertificate(file: string): void {
  const kind = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=node".split(" ");
  const rest = ["-addext", `subjectAltName=IP:${HOST}`, "-keyout", file, "-out", file];
  execFileSync("openssl", [...kind, ...rest], { stdio: "pipe" });
}

export async function listen(server: net.Server): Promise<number> {
  await once(server.listen(0, HOST).unref(), "listening");
  return (server.address() as net.AddressInfo).port;
}

/** Returns an https URL of the node, at which the TCP handshake and each later exchange take a round trip. */
export async function distant(url: string, roundTripMs: number, certificateFile: string): Promise<string> {
  const pem = readFileSync(certificateFile);
  const secure = tls.createServer({ key: pem, cert: pem }, (caller) => join(caller, Number(new URL(url).port), 0));
  const securePort = await listen(secure);
  return `https://${HOST}:${await listen(net.createServer((caller) => join(caller, securePort, roundTripMs)))}`;
}

function join(caller: net.Socket, port: number, roundTripMs: number): void {
  const callee = net.connect(port, HOST);
  copy(caller, callee, roundTripMs / 2, roundTripMs);
  copy(callee, caller, roundTripMs / 2, 0);
}

function copy(from: net.Socket, to: net.Socket, delayMs: number, handshakeMs: number): void {
  let queue: Promise<unknown> = Promise.resolve();
  const later = (step: () => void) => {
    queue = Promise.all([queue, delayMs && sleep(delayMs + handshakeMs)]).then(step);
    handshakeMs = 0;
  };
  from.setNoDelay();
  from.on("data", (bytes) => later(() => to.write(bytes)));
  from.on("close", () => later(() => to.destroy()));
  from.on("error", () => {}); // "close" follows.
}
