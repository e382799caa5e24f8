// A real devnet and a real browser. KESTREL and CHROMIUM name the two programs.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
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

// whenCurrent asks again while a node says that it is not current, as it must after a pause of the machine.
export async function whenCurrent(ask, isStale) {
  for (let tries = 1; ; tries++) {
    const answer = await ask();
    if (tries === 100 || !isStale(answer)) return answer;
    await sleep(100);
  }
}

// kestrel runs a command that prints JSON. One that finds no current node ends with 6, or with 1 if it has sent nothing yet.
export async function kestrel(...args) {
  const run = () => promisify(execFile)(process.env.KESTREL, args).catch((error) => error);
  const ended = await whenCurrent(run, ({ code, stderr }) => code === 6 || (code === 1 && stderr.endsWith("the node is not current\n")));
  if (ended instanceof Error) throw ended;
  return JSON.parse(ended.stdout);
}

export const startBrowser = () => chromium.launch({ executablePath: process.env.CHROMIUM });
