import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import type { Level } from "../src/index.js";
import { type Evidence, decide } from "../src/verdict.js";
import { repository } from "./vectors.js";

const FLAGS = {
  rival: "rival",
  loose: "looseId",
  denied: "denied",
  said: "saidExpired",
  others: "othersOpen",
} as const;

function parse([wanted, ...words]: string[]): Evidence {
  const evidence: Evidence = { wanted: wanted as Level };
  for (const word of words) {
    const [fact, level] = word.split("@") as [string, Level | undefined];
    if (!level) evidence[FLAGS[fact as keyof typeof FLAGS]] = true;
    else if (fact === "absent") evidence.absent = level;
    else evidence.receipt = { outcome: fact, level };
  }
  return evidence;
}

test("the recorded verdicts", () => {
  const lines = readFileSync(`${repository}internal/verdict/cases.txt`, "utf8").split("\n");
  for (const line of lines.filter((line) => line && !line.startsWith("#"))) {
    const [given, want] = line.split(" -> ");
    const verdict = decide(parse(given!.trim().split(/ +/)));
    const detail = verdict.why ?? (verdict.await && `await ${verdict.await}`);
    assert.equal(detail ? `${verdict.answer}, ${detail}` : verdict.answer, want, line);
  }
});
