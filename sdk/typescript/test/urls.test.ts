// The recorded spellings of URLs that hold a token.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { inspect } from "node:util";
import { Client, Index } from "../src/index.js";
import { repository } from "./vectors.js";

async function expectHidden(url: string, token: { token?: string } = {}): Promise<void> {
  const index = new Index({ url, ...token });
  for (const failing of [() => Client.connect({ urls: [url], ...token }), () => index.status()]) {
    const error = await failing().then(
      () => assert.fail(`${url} answered`),
      (error) => error,
    );
    assert.doesNotMatch(inspect([error, index], { depth: 9 }), /secret/i, url);
  }
}

test("the recorded URLs show no token", async () => {
  const lines = readFileSync(`${repository}internal/lab/retrytest/urls.txt`, "utf8").trim().split("\n");
  for (const line of lines.filter((line) => !line.startsWith("#"))) await expectHidden(JSON.parse(line));
});

test("no error shows a token that has a second line", () =>
  expectHidden("http://127.0.0.1:1", { token: "SECRET\n# for the till" }));
