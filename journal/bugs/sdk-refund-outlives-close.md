# A refund went on after its client was closed

> Area: clients.

**Found by** an independent test of the clients: `clients/sdk-refund-outlives-close`.

**How it showed.** A refund that waited for an index kept polling after `close()`, so the process never ended.

**Cause.** That loop touched only the index, and never the client.

**Fix.** `close` aborts the SDK's refunds, and Go's looks at the client before each pause.

**Cost.** None.

**Test.** `TestARefundThatWaitsForItsIndexEndsWithTheClient`, and its twin in the SDK's `refund.test.ts`.
