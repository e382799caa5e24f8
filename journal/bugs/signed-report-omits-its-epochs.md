# A signed report did not cover its validator's epochs

> Area: finality.

**Found by** a reading of the fix that [signed the reports](export-counts-unsigned-reports.md).

**How it showed.** In a unit test, a report still counted once the proof of its latest epoch had been taken out of the answer. The export would then ask for no reports of that epoch, which may have sealed.

**Cause.** The signature covered only the latest pledges.

**Fix.** It also covers the act that began the signer's latest epoch.

**Cost.** One more field in `reports`.

**Test.** `TestAReportCountsOnlyWithTheEpochsThatItsSignerKnows`.
