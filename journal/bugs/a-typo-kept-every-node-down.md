# One typo kept every node down after a power cut

> Area: halts.

**Found** by an independent test of a newcomer's set-up. A group's file lacked a digit of one address, and was copied to every node. They ran on with the earlier members. After a power cut all four validators exited with 78, which no supervisor restarts.

**Cause.** A start took for a wrong setting what a reload only logs. The same held for the access file and the certificate. No metric showed a refused file.

**Fix.** One type, `reloadedFiles`, judges all three. A node that has run before, and any index, starts without the file: that lets nobody in, and the next reload takes it once it is mended. Only a node on an unused folder still exits with 78, since its operator is at hand. `kestrel_refused_settings` pages.
An index answers `unavailable` wherever it would need a file that it has never read. At first only the settlement did, and an independent test of the fix got `not_found` for a member's final payment.

An edit that was dated over a minute ahead was refused for good, because the verdict was kept with the file's text. It now lapses at that time.

**Cost.** An operator who gives a used node a wrong path sees it in the log and the alert, and no longer in the exit code.

**Tests.** `TestAServerThatHasRunStartsInSpiteOfAFileThatAReloadPutsUpWith`, `TestAServerThatHasRunStartsWithoutItsCertificateAndServesNobodyInTheClear`, `TestAFileThatWasFaultyAtTheStartGivesNoFalseNo`, `TestASettlementLeavesOutNoGroupThatWasFaultyAtTheStart` and `TestAnEditThatIsDatedAheadCountsOnceItsTimeHasCome`.
