# The audit called a true refusal wrong

> Area: tests.

**Found by** repeating the audit's run C.

**How it showed.** Two sends of an issue were refused as `unsettled`, and the checker reported a valid payment called invalid. The issuer's cap had been lowered one partial block earlier, which was not locked yet.

**Cause.** The checker allowed `unsettled` only beside a rival for the act's version. The API allows it for anything unlocked that stands in the way.

**Fix.** It also allows it for an issue or a redemption, if the issuers' limits changed in the second before.

Two faults of the lab were mended with it. `starve` moved the validators to the machine's first processors, and left them there, even if the audit was confined to others. And a change of keys that failed did not say why.

**Cost.** None.

**Test.** `TestAnIssueIsUnsettledOnlyJustAfterItsCapHasChanged`.
