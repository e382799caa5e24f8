// A real devnet and a real browser. KESTREL and CHROMIUM name the two programs.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

export async function startDevnet(...flags) {
  const child = spawn(process.env.KESTREL, ["devnet", "--json", ...flags], { stdio: ["ignore", "pipe", "inherit"] });
  const exited = once(child, "exit");
  const stop = () => (child.kill("SIGINT"), exited);
  for await (const line of createInterface(child.stdout)) return { ...JSON.parse(line), stop };
  throw new Error("the devnet ended before it was ready");
}

// startIndex runs another index of a devnet until the test ends, and returns its URL.
export async function startIndex(t, devnet, ...flags) {
  const index = spawn(process.env.KESTREL, ["index", "--listen", "127.0.0.1:0", "--node", devnet.validators[0], "--log-format", "json", ...flags], { cwd: devnet.dir });
  const exited = once(index, "exit");
  t.after(() => (index.kill(), exited));
  return JSON.parse((await once(createInterface(index.stderr), "line"))[0]).url;
}

// kestrel runs a command that prints JSON.
export const kestrel = async (...args) => JSON.parse((await promisify(execFile)(process.env.KESTREL, args)).stdout);

export const startBrowser = () => chromium.launch({ executablePath: process.env.CHROMIUM });
