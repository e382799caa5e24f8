// Times whole sales on a devnet, with each till and wallet in its own process. internal/lab/bench/README.md explains the rows.

import { spawn } from "node:child_process";
import { createServer } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseArgs } from "node:util";
import { Devnet, Program } from "../test/devnet.js";
import { distant, listen, writeCertificate } from "./distance.js";

const SALES = 21;
const IDLE_MS = 3000;
const ROUND_TRIP_MS = 60;
/** As in deploy/reader.toml. */
const PUBLIC_RATE = 5000;
const [PAYROLL_ROWS, PAYROLL_AT_ONCE] = [10_000, 1000];

const { values, positionals } = parseArgs({ options: { go: { type: "boolean" } }, allowPositionals: true });
const devnet = new Devnet();
const certificate = join(devnet.folder, "node.pem");
let deviceCommand = [process.execPath, fileURLToPath(new URL("device.js", import.meta.url))];
/** Those of the present row. */
const devices: Device[] = [];

/** A process that runs device.ts, or its twin in Go. */
class Device {
  /** A devnet has five key files. The first device of a row shares its account with no other. */
  readonly #account = devices.push(this) === 1 ? 0 : 1 + (devices.length % 4);
  readonly process = spawn(deviceCommand[0]!, [...deviceCommand.slice(1), devnet.keyFile(this.#account)], {
    stdio: ["pipe", "pipe", "inherit"],
    env: { ...process.env, NODE_EXTRA_CA_CERTS: certificate, SSL_CERT_FILE: certificate },
  });
  readonly #lines = createInterface(this.process.stdout)[Symbol.asyncIterator]();

  static async start(urls?: string[]): Promise<Device> {
    const device = new Device();
    await device.#answer();
    if (urls) await device.do("connect", ...urls);
    return device;
  }

  do(...words: (string | number)[]): Promise<string> {
    this.process.stdin.write(`${words.join(" ")}\n`);
    return this.#answer();
  }

  async #answer(): Promise<string> {
    const { done, value } = await this.#lines.next();
    if (done) throw new Error("a till or a wallet has failed");
    return value;
  }
}

type Pair = [till: Device, wallet: Device];
/** The milliseconds until each had a provisional receipt. */
type Waits = [till: number, wallet: number];

const startPair = (urls?: string[]): Promise<Pair> => Promise.all([Device.start(urls), Device.start(urls)]);
const startPairs = (urls?: string[]) => Promise.all(Array.from({ length: SALES }, () => startPair(urls)));

function waitsSince(began: number, till: Promise<unknown>, wallet: Promise<unknown>): Promise<Waits> {
  const elapsed = () => performance.now() - began;
  return Promise.all([till.then(elapsed), wallet.then(elapsed)]);
}

/** Times a sale, with whatever must come first. */
async function sell([till, wallet]: Pair, first?: () => Promise<unknown>): Promise<Waits> {
  const began = performance.now();
  await first?.();
  const uri = await till.do("request");
  return waitsSince(began, till.do("await", uri), wallet.do("pay", uri));
}

/** Runs one sale after another. They begin at evenly spread points of the 100 ms between partial blocks. */
async function inTurn(sale: (index: number) => Promise<Waits>, prepare?: () => Promise<void>): Promise<Waits[]> {
  const waits: Waits[] = [];
  for (let i = 0; i < SALES; i++) {
    await prepare?.();
    await sleep(100 - (performance.now() % 100) + (100 * i) / SALES);
    waits.push(await sale(i));
  }
  return waits;
}

/** Freezes a process, if one is given, for as long as the work takes. */
async function frozen<T>(pid: number | undefined, work: () => Promise<T>): Promise<T> {
  if (!pid) return work();
  process.kill(pid, "SIGSTOP");
  return work().finally(() => process.kill(pid, "SIGCONT"));
}

async function ready(url: string): Promise<void> {
  while (!(await fetch(`${url}/readyz`).catch(() => undefined))?.ok) await sleep(100);
}

async function connected(): Promise<Waits[]> {
  const pair = await startPair(devnet.readers);
  await sell(pair);
  return inTurn(() => sell(pair));
}

async function idle(silent?: number): Promise<Waits[]> {
  const pairs = await startPairs(devnet.readers);
  await Promise.all(pairs.map((pair) => sell(pair)));
  await sleep(IDLE_MS);
  return frozen(silent, () => inTurn((i) => sell(pairs[i]!)));
}

async function fresh(silent?: number): Promise<Waits[]> {
  const pairs = await startPairs();
  const connect = (pair: Pair) => Promise.all(pair.map((device) => device.do("connect", ...devnet.readers)));
  return frozen(silent, () => inTurn((i) => sell(pairs[i]!, () => connect(pairs[i]!))));
}

async function firstTap(pay: (wallet: Device, uri: string, urls: string[]) => Promise<unknown>): Promise<Waits[]> {
  const urls = await Promise.all(devnet.readers.map((url) => distant(url, ROUND_TRIP_MS, certificate)));
  const till = await Device.start(devnet.readers);
  const wallets = await Promise.all(Array.from({ length: SALES }, () => Device.start()));
  return inTurn(async (i) => {
    const [began, uri] = [performance.now(), await till.do("request")];
    return waitsSince(began, till.do("await", uri), pay(wallets[i]!, uri, urls));
  });
}

/** The till only follows its account, and its node freezes at the tap. Another client has made the request. */
async function quiet(silent: number): Promise<Waits[]> {
  const wallet = await Device.start(devnet.readers.slice(1));
  let uri: string, following: Promise<string>;
  const prepare = async () => {
    await ready(devnet.readers[0]!);
    const till = await Device.start(devnet.readers);
    uri = await till.do("request");
    await till.do("connect", ...devnet.readers);
    following = till.do("follow");
    await sleep(300 + 1000 * Math.random()); // Any point between two heartbeats.
  };
  return inTurn(() => frozen(silent, () => waitsSince(performance.now(), following, wallet.do("pay", uri))), prepare);
}

/** Sales beside a loop of `pay` calls, from the same address and at one public read node. */
async function payroll(): Promise<Waits[]> {
  const placeholder = createServer();
  const address = `127.0.0.1:${await listen(placeholder)}`;
  placeholder.close();
  const reader = new Program(
    devnet.kestrel,
    "reader",
    `--genesis=${join(devnet.folder, "network", "genesis")}`,
    `--data=${join(devnet.folder, "public")}`,
    `--seeds=${devnet.validators}`,
    `--listen=${address}`,
    `--limit-source-rate=${PUBLIC_RATE}`,
    "--log-level=error",
  );
  try {
    const url = `http://${address}`;
    await ready(url);
    const [employer, pair] = await Promise.all([Device.start([url]), startPair([url])]);
    const [began, waits] = [performance.now(), [] as Waits[]];
    let tookMs = 0;
    const paying = employer.do("payroll", devnet.key(1).address, PAYROLL_ROWS, PAYROLL_AT_ONCE);
    const selling = async () => {
      for (; !tookMs; await sleep(100 * Math.random())) waits.push(await sell(pair));
    };
    await Promise.all([paying.finally(() => (tookMs = performance.now() - began)), selling()]);
    console.log(`${PAYROLL_ROWS} calls of pay, ${PAYROLL_AT_ONCE} at once: ${(tookMs / 1000).toFixed(1)} s`);
    return waits;
  } finally {
    await reader.stop("SIGTERM");
  }
}

const firstNode = () => devnet.pid(devnet.readers[0]!);
const rows: Record<string, () => Promise<Waits[]>> = {
  connected,
  idle,
  new: fresh,
  "first-pay": () => firstTap((wallet, uri, urls) => wallet.do("connect", ...urls).then(() => wallet.do("pay", uri))),
  "first-tap": () => firstTap((wallet, uri, urls) => wallet.do("tap", uri, ...urls)),
  "idle-silent": () => idle(firstNode()),
  "new-silent": () => fresh(firstNode()),
  "quiet-silent": () => quiet(firstNode()),
  payroll,
};

function describe(waits: number[]): string {
  const sorted = waits.map(Math.round).sort((a, b) => a - b);
  return `${sorted[sorted.length >> 1]} (${sorted.at(-1)})`.padEnd(12);
}

try {
  const names = positionals.length > 0 ? positionals : Object.keys(rows);
  if (!names.every((name) => Object.hasOwn(rows, name))) throw new Error(`the rows are ${Object.keys(rows)}`);
  writeCertificate(certificate);
  if (values.go) deviceCommand = [devnet.build("sdk/typescript/bench/go")];
  await devnet.start(3, 3);
  console.log(`${values.go ? "Go" : "TypeScript"}: median (worst) ms to a provisional receipt`);
  for (const name of names) {
    await Promise.all(devnet.readers.map(ready));
    const waits = await rows[name]!().finally(() => devices.splice(0).forEach((device) => device.process.kill()));
    const [till, wallet] = [describe(waits.map((w) => w[0])), describe(waits.map((w) => w[1]))];
    console.log(`${name.padEnd(13)} till ${till} wallet ${wallet}`);
  }
} finally {
  await devnet.stop();
}
