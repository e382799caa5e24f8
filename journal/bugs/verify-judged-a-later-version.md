# `verify` judged a later version by its own rules

> Area: answers.

**Found by** an independent test of version 6.

**How it showed.** After the switch to version 6, a seizure took a frozen shop's reserves. The `verify --node` of 0.4.0 then exited with 7, and called the receipt false.

**Cause.** Nodes serve it as a client of version 5, but it executes. With `--data` it checked the chain's version, and with `--node` it did not.

**Fix.** `verify` asks to be upgraded on any chain whose version is later than its own. 0.4.0 cannot be changed, so the upgrade's steps say to replace that first.

**Test.** `TestALaterVersionIsNotJudgedByOurRules`.
