import assert from "node:assert/strict";
import { readFileSync, readdirSync } from "node:fs";
import { test } from "node:test";

const sources = new URL("../../src/", import.meta.url);

/** Those of types count too, so this reads the sources and not what they compile to. */
function importsOf(file: string): string[] {
  const text = readFileSync(new URL(file, sources), "utf8");
  return [...text.matchAll(/from "\.\/(.+)\.js"/g)].map(([, name]) => `${name}.ts`);
}

test("no module imports itself, however indirectly", () => {
  const cleared = new Set<string>();
  const visit = (file: string, path: string[]) => {
    assert.ok(!path.includes(file), [...path, file].join(" imports "));
    if (cleared.has(file)) return;
    for (const imported of importsOf(file)) visit(imported, [...path, file]);
    cleared.add(file);
  };
  assert.ok(importsOf("index.ts").includes("client.ts"));
  for (const file of readdirSync(sources)) visit(file, []);
});
