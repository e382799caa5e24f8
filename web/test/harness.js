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

// kestrel runs a command that prints JSON.
export const kestrel = async (...args) => JSON.parse((await promisify(execFile)(process.env.KESTREL, args)).stdout);

export const startBrowser = () => chromium.launch({ executablePath: process.env.CHROMIUM });
