# Lanes went on accepting while the majority needed validators that were far behind

> Area: load.

This is only half of `history/known-laggards-needed`. The chain still stands until they have caught up, which is [a known issue](../../docs/known-issues.md#load).

**Found by** an independent check of clients' histories.

**How it showed.** Two of five validators returned from a long absence just as two others died. Payments that were accepted after that had their verdicts late, or were dropped.

**Cause.** A lane was open while a majority was live, however far behind its members were. It shut only when its sub-blocks had gone unacknowledged for 270 ms.

**Fix.** A validator that is so far behind that it is sent no sub-blocks does not count towards that majority. The lane answers `cut_off` as soon as it knows of the deaths.

**Cost.** Payments are refused that a very quick catch-up would have finalized in time.

**Test.** `TestNothingIsAcceptedWhileTheMajorityNeedsValidatorsThatAreFarBehind` in `internal/protocol/consensus`.

**What was open at commit 55fcbc4c.** A majority needs validators that are catching up. It stands still until they have: about 3 s after they had missed 20 s. Shown by `majority-needs-laggards.json`.
