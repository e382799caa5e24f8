// A real network, from the Go program in this repository.

import { type ChildProcess, execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { RLP } from "@ethereumjs/rlp";
import { secp256k1 } from "@noble/curves/secp256k1.js";
import { keccak_256 } from "@noble/hashes/sha3.js";
import { fromHex, toBigInt, toHex } from "../src/bytes.js";
import type { Connection } from "../src/connection.js";
import { EthereumSigner, type Hex, Key, RpcError, StaleError } from "../src/index.js";
import { repository } from "./vectors.js";

/** A child process, and what it prints. */
export class Program {
  readonly process: ChildProcess;
  readonly #lines: AsyncIterator<string>;
  readonly #ended: Promise<unknown>;

  constructor(command: string, ...args: string[]) {
    this.process = spawn(command, args, { stdio: ["ignore", "pipe", "inherit"] });
    this.#lines = createInterface(this.process.stdout!)[Symbol.asyncIterator]();
    this.#ended = once(this.process, "exit");
  }

  async line(): Promise<string> {
    const { done, value } = await this.#lines.next();
    if (done) throw new Error(`${this.process.spawnfile} has ended`);
    return value;
  }

  async stop(signal: NodeJS.Signals): Promise<void> {
    this.process.kill(signal);
    await this.#ended;
  }
}

/** Returns an answer that a script can play back. One from just after a pause of the machine would stay stale for ever. */
export async function currentAnswer(node: Connection, method: string, params: object = {}): Promise<any> {
  for (let tries = 1; ; tries++, await sleep(100)) {
    try {
      const answer = await node.call<any>(method, params, 30_000);
      if (!answer.as_of?.stale) return answer;
      throw new StaleError();
    } catch (failure) {
      const passes = failure instanceof StaleError || (failure instanceof RpcError && failure.retry !== "never");
      if (!passes || tries === 300) throw failure;
    }
  }
}

const month = new Date().toISOString().slice(0, 7);

/** Returns a payout's id with the month in which the tests began. */
export const dated = (name: string) => `${name}-${month}`;

export class Devnet {
  readonly folder = mkdtempSync(join(tmpdir(), "kestrel-sdk-"));
  validators: string[] = [];
  readers: string[] = [];
  sliced: string[] = [];
  dashboard = "";
  index = "";
  indexTokenFile = "";
  /** The path of the program. */
  kestrel = "";
  ethereum = { eth_key: "", eth_chain_id: 0 };
  #program: Program | undefined;
  readonly #added: Program[] = [];
  #acts = 0;

  /** Builds a Go package, and returns the program's path. */
  build(name: string): string {
    const program = join(this.folder, name.replaceAll("/", "-"));
    execFileSync("go", ["build", "-o", program, `./${name}`], { cwd: repository, stdio: "inherit" });
    return program;
  }

  async start(size = 4, readerCount = 1): Promise<void> {
    const shape = [
      "--validators",
      `${size}`,
      "--readers",
      `${readerCount}`,
      "--accounts",
      "100",
      "--dir",
      join(this.folder, "network"),
    ];
    this.kestrel = this.build("cmd/kestrel");
    this.#program = new Program(this.kestrel, "devnet", "--json", ...shape);
    const { validators, readers, sliced, dashboard, index, index_token_file, eth_key, eth_chain_id } = JSON.parse(
      await this.#program.line(),
    );
    Object.assign(this, {
      validators,
      readers,
      sliced,
      dashboard,
      index,
      indexTokenFile: index_token_file,
      ethereum: { eth_key, eth_chain_id },
    });
  }

  /** Starts one more read node, and returns its URL once it is ready. */
  async addReader(...args: string[]): Promise<string> {
    const chain = ["--genesis", `${this.folder}/network/genesis`, "--seeds", this.validators[0]!];
    const own = ["--listen", "127.0.0.1:0", "--data", `${this.folder}/reader-${this.#added.length}`];
    const reader = new Program("sh", "-c", 'exec "$@" 2>&1', "sh", this.kestrel, "reader", ...chain, ...own, ...args);
    this.#added.push(reader);
    let address;
    while (!address) address = /(?:serving|started).*?(127\.0\.0\.1:\d+)/.exec(await reader.line())?.[1];
    while (!(await fetch(`http://${address}/readyz`)).ok) await sleep(50);
    return `http://${address}`;
  }

  async #run(...args: string[]): Promise<string> {
    return (await promisify(execFile)(this.kestrel, args)).stdout;
  }

  /** Drafts an act, has the operators sign it, and submits it. */
  async decide(...draft: string[]): Promise<void> {
    const [file, nodes] = [`${this.folder}/${this.#acts++}.act`, ["--node", this.validators.join()]];
    const source = draft[0] === "end" ? ["--genesis", `${this.folder}/network/genesis`] : nodes;
    await this.#run("act", "draft", ...draft, "--out", file, ...source);
    for (const operator of [0, 1, 2])
      await this.#run("act", "sign", file, "--key", `${this.folder}/network/keys/operator-${operator}.key`, "--yes");
    await this.#run("act", "submit", file, ...nodes, "--timeout", "5m");
  }

  /** Begins a new epoch, by giving a validator another key. */
  async rekey(validator: number): Promise<void> {
    const made = await this.#run("key", "new", `${this.folder}/network/keys/validator-${validator}.key.next`, "--json");
    await this.decide("validators", `--rekey=${validator}=${JSON.parse(made).public_key}`);
  }

  async stop(): Promise<void> {
    await Promise.all(this.#added.map((reader) => reader.stop("SIGKILL")));
    await this.#program?.stop("SIGTERM");
    rmSync(this.folder, { recursive: true });
  }

  /** Returns the key of a funded account. */
  key(index: number): Key {
    return Key.fromSeed(readFileSync(this.keyFile(index), "utf8"));
  }

  keyFile(index: number): string {
    return join(this.folder, "network", "keys", `account-${index}.key`);
  }

  /** Returns a new Ethereum wallet's signer. */
  ethereumSigner(): EthereumSigner {
    const secret = secp256k1.utils.randomSecretKey();
    const address = toHex(keccak_256(secp256k1.getPublicKey(secret, false).subarray(1)).subarray(12));
    return new EthereumSigner(address, async (text) => {
      const digest = keccak_256(Buffer.from(`\x19Ethereum Signed Message:\n${text.length}${text}`));
      const signature = secp256k1.sign(digest, secret, { prehash: false, format: "recovered" });
      return toHex(Uint8Array.of(...signature.subarray(1), signature[0]!));
    });
  }

  /** Pays as an Ethereum wallet does, and returns the transaction's hash. Odd nonces make legacy transactions. */
  async transfer(nonce: number, payee: Hex, amount: bigint): Promise<Hex> {
    const chain = BigInt(this.ethereum.eth_chain_id);
    const terms = [21_000, payee, amount * 10n ** 12n, ""];
    const legacy = nonce % 2 === 1;
    const encode = (...tail: bigint[]) =>
      legacy
        ? RLP.encode([nonce, 1, ...terms, ...tail])
        : Uint8Array.of(2, ...RLP.encode([chain, nonce, 1, 1, ...terms, [], ...tail]));
    const digest = keccak_256(legacy ? encode(chain, 0n, 0n) : encode());
    const signature = secp256k1.sign(digest, fromHex(this.ethereum.eth_key), { prehash: false, format: "recovered" });
    const v = BigInt(signature[0]!) + (legacy ? 35n + 2n * chain : 0n);
    const params = [toHex(encode(v, toBigInt(signature.slice(1, 33)), toBigInt(signature.slice(33))))];
    const body = JSON.stringify({ jsonrpc: "2.0", id: 1, method: "eth_sendRawTransaction", params });
    // A starved validator may refuse, and an Ethereum wallet then sends the same transaction again.
    for (; ; await sleep(100)) {
      const { result, error } = await (await fetch(this.validators[0]!, { method: "POST", body })).json();
      if (!error) return result;
      if (!/working majority|txpool is full/.test(error.message)) throw new Error(error.message);
    }
  }

  /** Isolates the proposer and the witness for three seconds. It returns once the cut is in force. */
  async cutOff(witness: string): Promise<void> {
    const [headers, body] = [{ "Content-Type": "application/json" }, JSON.stringify({ do: "cut-off", witness })];
    for (; ; await sleep(100)) {
      const response = await fetch(`${this.dashboard}/devnet/fault`, { method: "POST", headers, body });
      const text = await response.text();
      if (response.ok) return;
      if (response.status !== 409) throw new Error(text); // 409 says that the last cut is not over yet.
    }
  }

  /** Returns the process id of the node with this URL. */
  pid(url: string): number {
    const processes = execFileSync("ps", ["-A", "-ww", "-o", "pid=,ppid=,args="], { encoding: "utf8", maxBuffer: 1e8 });
    const own = new RegExp(`^ *(\\d+) +${this.#program?.process.pid} .*--listen[ =]${new URL(url).host}\\b`, "m");
    const pid = own.exec(processes)?.[1];
    if (!pid) throw new Error(`no node of ours listens at ${url}`);
    return Number(pid);
  }
}
