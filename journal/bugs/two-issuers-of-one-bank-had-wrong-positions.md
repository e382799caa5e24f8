# Two issuers of one bank had wrong positions

> Area: index.

**Found** by an independent test of the index. A bank's group held two issuers, which issued 500 and 300 to its own float, and a customer paid 40 to another bank. The settlement gave the group −40, but its issuers +260 and +460.

**Cause.** An issuer counted as being on its group's side, but not on that of the group's other issuer.

**Fix.** A side is a group with all of its issuers. `kestrel settlement --month` also asks by the month again, so that it works at an index of 0.4.0, and shows no position where the index gives none.

**Test.** `TestTheIssuersOfOneBankShareItsPosition`.
