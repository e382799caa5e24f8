# A node that lagged denied a key that had just been added

> Area: answers.

**Found by** the checker, in retail runs on 60 hosts.

**How it showed.** Every such run had sends refused as `behind` without a fault, up to 300 in a million. After a power cut, one valid key was denied as `key_unknown`, which says "never retry".

**Cause.** A node judged a payment by its own head, and vouched for that while it was current, which allows 450 ms of lag. Beyond that it refused at once, although its lane was open.
A lane judged a card's stamp, a transfer and a stopped account in the same way.

**Fix.** [Lag holds a payment](../lag-holds-a-payment.md). A refusal that a later partial block might lift stands only once the node has all that was locked when the send arrived.

**Cost.** A true denial takes about 0.1 s longer at a validator, and 0.6 s at a read node. A client [hedges meanwhile](known-held-denials-set-off-hedges.md), which costs it seconds.

**Test.** `TestLagHoldsASendAndNeverDeniesIt` and `TestAStaleNodeHoldsTheRepeatOfAnExpiredPurchaseUntilItKnows` in `internal/node/rpc`, `TestALaneThatLagsHoldsWhatItsOldStateWouldDeny` in `internal/node/validator`,
and `TestAValidatorHasAllThatWasLockedWhenItSaysThatItKnows` in `internal/protocol/consensus`.
