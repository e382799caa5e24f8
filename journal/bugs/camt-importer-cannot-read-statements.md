# An importer could not read camt.053 statements

> Area: index.

**Found by** an independent test of the connectors.

**How it showed.** iso20022.js threw for every statement, and then read account numbers as floats.

**Cause.** The optional servicer was missing, and a number began with `0x`.

**Fix.** Statements name a servicer, and numbers begin with `K`. Software that was given the earlier number must be given the new one.

**Cost.** The account's number changes.

**Test.** `TestCamt053`.
