# Validators served a partial block that no read node could decode

> Area: halts.

**Found by** an independent test of seals.

**How it showed.** An address was frozen, and sent a transfer of nothing, in one partial block. A read node that caught up banned every validator.

**Cause.** The encoder took any paid debit as proof that its payer was older than the partial block, and named it by number.

**Fix.** Only a debit of more than nothing proves that.

**Cost.** None that is known. It was not timed.

**Test.** `TestAPastFrameGivesNoNumberToAnAccountThatItOpensWithoutMoney`.
