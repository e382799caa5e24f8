# A payer's text became a formula in a statement

> Area: strangers.

**Found by** an independent test that followed the leads in the clients (`leads-clients/statement-formula-after-a-semicolon`).

**How it showed.** A spreadsheet that splits at semicolons computed the reference `x;=1000+337;`.

**Cause.** Only the start of a reference was defused.

**Fix.** Every place where a spreadsheet may begin a cell is.

**Cost.** Such a reference gains apostrophes in the statement.

**Test.** `TestAStatementHoldsNoFormula`.
