# An overloaded chain skipped a slot, and dropped all that was due in it

> Area: load.

**Found by** [simulated overloads of uneven hosts](../tracing-overload-drops.md).

**How it showed.** In 3 seeds of 48, with no fault, 300 to 470 accepted payments were dropped at once.

**Cause.** Two slow proposers in a row put the chain over a second behind. A new block was never dated back by more than two slots, so it passed over one in which pooled sub-blocks were due.

**Fix.** While the chain is at most four slots behind, a proposer skips no slot in which one of its pooled sub-blocks is due. After a longer outage the limit is still two.

**Tried first.** Going further back only while a third of the lanes were full cured one seed of three. A limit of six everywhere cured all three,
but a restart that zeroes the marks relies on old sub-blocks having lapsed eight slots later.

**Cost.** Up to two more blocks after a halt of about two seconds, before the chain is on time again. The saved payments' verdicts are late. No rule for voters has changed.

**Test.** `TestAChainThatFallsTwoSecondsBehindSkipsNoAcceptedPayment` in internal/protocol/consensus.
