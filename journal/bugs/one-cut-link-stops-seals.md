# One cut link stopped all sealing

> Area: halts.

**Found by** an independent check of clients' histories.

**How it showed.** Three validators ran, and one link was cut. Blocks became final, and none was sealed.

**Cause.** A validator counted only the signatures that came straight from their signers.

**Fix.** While a block is unsealed, a validator offers one peer all the signatures that it has, and gets back what that has more. It keeps a peer that has news. Answering every repeat was rejected: with a third of 40 down, that would be some 100 kB a second from each.

**Cost.** Up to 1.8 kB each way for each repeat, and nothing while a round takes under 250 ms.

**Test.** `TestSignaturesGoRoundACutLink`.
