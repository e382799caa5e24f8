import assert from "node:assert/strict";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { build } from "esbuild";
import { WebSocket } from "ws";
import { accepted, serve, settled } from "./scripted.js";
import { purchase, repository, vectors } from "./vectors.js";

test("the bundle for browsers pays with nothing but what a page has", async (t) => {
  const { outputFiles, metafile } = await build({
    stdin: { contents: `export * from "@kestrel/sdk"`, resolveDir: `${repository}sdk/typescript` },
    platform: "browser",
    bundle: true,
    minify: true,
    globalName: "sdk",
    write: false,
    metafile: true,
  });
  assert.ok(!Object.keys(metafile.inputs).some((file) => file.includes("node_modules/ws/")));
  t.diagnostic(`${outputFiles[0]!.contents.length} bytes`);

  const url = await serve(t, 0, { kestrel_send: () => accepted, kestrel_payment: () => settled("final") });
  const page = { WebSocket, AbortController, crypto, TextEncoder, performance, setTimeout, clearTimeout };
  const level = await runInNewContext(
    `${outputFiles[0]!.text}
    sdk.Client.connect({ urls: ["${url}"] }).then((client) =>
      client.pay(sdk.Key.fromSeed("${vectors.keys.payer.seed}"), ${JSON.stringify(purchase(0))})
        .then((receipt) => receipt.level)
        .finally(() => client.close()))`,
    page,
  );
  assert.equal(level, "final");
});
