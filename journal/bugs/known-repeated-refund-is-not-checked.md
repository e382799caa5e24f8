# A repeated refund was the index's word, and a balance could leave it out

> Area: index.

**Found by** an independent test of the clients: `leads-clients/known-repeated-refund-is-not-checked` and `leads-clients/balance-misses-a-repeated-refund`.

**How it showed.** A repeat returned no proof, and an altered row passed for a refund that was never made. A balance that was read just afterwards did not reflect the receipt.

**Cause.** The refunder returned the index's row, and so neither checked it nor noted its seq.

**Fix.** It asks the nodes for the proof, compares the terms, and notes the seq. Only if the nodes in reach have pruned the refund does it return the index's row, and the guides say so. The SDK's `submit` now notes a repeated act's seq too.

**Cost.** A repeat takes one more question, and needs a node.

**Test.** `TestARepeatedRefundIsProven`, and its twin in the SDK's `refund.test.ts`.
