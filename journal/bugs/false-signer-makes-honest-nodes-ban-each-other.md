# A false signer made honest read nodes ban each other

> Area: strangers.

**Found by** an independent test of seals.

**How it showed.** One upstream changed a receipt's signer, and the nodes below its follower banned that follower for a minute.

**Cause.** The receipts root does not cover signers, and they were checked only after the partial block had been passed on.

**Fix.** They are checked with the root, when receipts are decoded.

**Cost.** A read node passes over each partial block's receipts once more.

**Test.** `TestAFalseSignerIsNotPassedOn`.
