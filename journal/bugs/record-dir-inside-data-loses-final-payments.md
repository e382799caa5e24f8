# A `record-dir` inside `data` protected nothing

> Area: finality.

**Found by** an independent test of the core.

**How it showed.** The records went back with snapshots of the data, and `resume` undid sealed payments.

**Cause.** Nothing compared the folders.

**Fix.** A validator exits with 78 if `record-dir` or `runtime-dir` lies in `data`, also through a link.

**Cost.** Such an installation must move the folder. One beside `data` on the same volume is not noticed.

**Test.** `TestAValidatorKeepsNoRecordAndNoMarkerInItsDataFolder`.
