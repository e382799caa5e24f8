# A false stamp outlived its refusal

> Area: clients.

**Found by** an independent test of [the first fix](one-node-spoils-what-a-card-signs.md).

**How it showed.** The first of three nodes told a false stamp, and refused `kestrel_block` for good. The Go and TypeScript tills lost every other sale.

**Cause.** A read ends at one node's `never`, and the till then fell back on the word that it doubted.

**Fix.** That refusal is the node's failure, and the next one is asked for the block, as in Java.

**Cost.** None.

**Test.** `TestAFalseStampCostsOneTapWhichIsReported`, whose liar now refuses blocks too, and the SDK's "past a node that refuses to show one".
