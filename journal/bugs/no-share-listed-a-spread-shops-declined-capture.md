# No share listed a spread account's declined capture as outgoing

> Area: index.

**Found** by an independent test that compared shares with a whole index, which missed one declined capture.

**Cause.** A capture that finds no hold is shown with its signer as the payer. A spread account is listed in the share of its leg's other end, and no leg has that payer.

**Fix.** It is listed in the share of the payer that the capture names, to which nodes send it.

**Test.** `TestTheSharesListEachDeclinedCaptureOfASpreadAccountOnce`.
