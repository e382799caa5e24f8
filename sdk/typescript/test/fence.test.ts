import assert from "node:assert/strict";
import { test } from "node:test";
import { cancelKey } from "../src/cancel.js";
import { holdFenceKey, requestFenceKey } from "../src/fence.js";
import { captureOf, keyChangeOf, purchaseId, purchaseOf } from "../src/index.js";
import { cancellationOf } from "../src/kind-cancel.js";
import { withCapture, withRelease } from "../src/kind-capture.js";
import { keyChangeDetails, keyTag } from "../src/kind-keys.js";
import { vectors } from "./vectors.js";

test("fences, cancellations and kept keys are encoded as the vectors have them", () => {
  const chain_id = vectors.genesis.chain_id;
  for (const { purchase, id, request, attempt, capture, release, cancels, fence_key, cancel_key } of vectors.version_5
    .fences) {
    const { details, ...plain } = { chain_id, ...purchase };
    const made = request
      ? purchaseOf(request, purchase.payer, attempt)
      : cancels
        ? cancellationOf(cancels, purchase.expiry, purchase.salt)
        : release
          ? withRelease(plain, release.hold, release.from, release.fence)
          : withCapture(plain, captureOf(purchase)!);
    assert.equal(purchaseId(made), id);
    if (cancels) assert.equal(cancelKey(cancels), cancel_key);
    else
      assert.equal(
        request ? requestFenceKey(request, purchase.payer) : holdFenceKey((capture ?? release).hold, purchase.payee),
        fence_key,
      );
  }
  const { keys, change, purchase } = vectors.version_5.keep_only;
  assert.deepEqual(
    keys.map(({ key, ...grant }: any) => keyTag(key, grant)),
    change.keep,
  );
  assert.deepEqual(keyChangeOf(purchase), { action: "keep_only_keys", ...change });
  assert.deepEqual(keyChangeDetails(keyChangeOf(purchase)!), purchase.details);
});
