# An estimate passed transfers that were sure to be declined

> Area: answers.

**Found by** an independent test of Ethereum's libraries.

**How it showed.** Transfers of odd amounts, and from or to frozen accounts, passed `eth_estimateGas` and got status 0.

**Cause.** The estimate checked only the balance.

**Fix.** It also checks the smallest unit, and for accounts that the caller may read, freezes and the key's authority. The manual lists the causes of status 0, and tells watchers to read receipts. Reserves are still not foreseen.

**Cost.** An estimate reads more records.

**Test.** `TestAnEstimateForeseesWhatItsCallerMayKnow`.
