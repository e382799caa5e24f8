# A restarted archive reported lost payments as missing for good

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/archive-forgets-what-is-lost`.

**How it showed.** Once the validators had pruned the time of an earlier loss, an archive that was restarted never again said that it lacked nothing.

**Cause.** It kept the holes that were given up only in memory, and no validator still knew of them.

**Fix.** They are saved.

**Cost.** One more row, which earlier builds ignore. An archive that never heard of the loss before the validators pruned still counts those blocks as missing.

**Test.** `TestWhatIsLostIsRememberedThroughARestart` in `internal/node/backfill`.
