# Some restores asked nobody to recheck

> Area: index.

**Found** by an independent test of the index. A provisional payment was announced, the index's host was lost, and the chain revoked the payment. A new index started, and the backup's endpoints were then loaded as the manual says. The shop heard neither a revocation nor `provisional.recheck`.

**Cause.** The index asked for rechecks once, at the first start without its file of notes, when it had no endpoints yet. An old copy of that file passed for a current one too, and so did one whose last lines a power cut had taken.

**Options.** The file could list its endpoints, and name the boot that wrote it. But a database and its notes that are restored together look just as they do after a crash, so no mark on a disk can tell.

**Fix.** A process vouches only for the endpoints that it has added, or asked to recheck. It asks each other one at the level `provisional` when it first meets it, and all again once it finds the database changed under it. The rule about a missing file is gone. The notes still give exact revocations where they exist.

**Cost.** Such an endpoint gets one `provisional.recheck` at every start of the index. It covers only what was not final when the index stopped.

**Tests.** `TestAnEndpointThatIsLoadedIntoARunningIndexIsAskedToRecheck` and `TestARestoreWithOldNotesHasTheShopRecheckWhatItWasSent`.
