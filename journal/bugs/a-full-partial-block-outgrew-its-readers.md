# A full partial block was too large for its readers

> Area: halts.

**Found** in a review, by multiplying. Version 5's partial blocks grew to 262,144 payments, and the messages between nodes with them. Two limits at the API stayed. Either would have stopped a reader at the same block for good.

| reader | its limit | what it must take | cure |
|---|---|---|---|
| the SDK in Node, following all receipts | the `ws` package's default of 100 MiB | 94 MiB of plain purchases, or 119 to 146 of sales | 256 MiB, as in Go |
| `kestrel verify` | 256 MiB for a block's receipts and sub-blocks, so about 380,000 payments | up to 1,310,720 payments | `kestrel_block` takes a `part`, and a large block comes in ten calls |

**Tests.** The SDK's `connection.test.ts`, and `TestABlockThatIsTooLargeForOneAnswerComesInPieces`.

**Left.** The load still copies each block's sub-blocks in one call, so it cannot check a run with a block of over about 800,000 payments.
