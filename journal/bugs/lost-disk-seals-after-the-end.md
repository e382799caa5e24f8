# A validator that had reported for a successor sealed again after it lost its disk

> Area: finality.

**Found by** an independent test of the core.

**How it showed.** One key of four ran twice. Three validators saw the end and reported, and a successor was exported. One of them then lost its disk, and joined the twin and the fourth. The same money was sealed in both chains.

**Cause.** A report promises that its signer seals nothing more. Only the data folder knew of the end.

**Fix.** The validator saves the end's digest in its note before it reports, and signs nothing while that is there. It leaves the note only if that very end lapses, because its signers had been replaced.

**Cost.** The first question for a report can wait up to 2 s. A validator that cannot write its note does not report. One that loses its disk while it believes a false end seals again only once its note is set aside.

**Test.** `TestAValidatorThatHasReportedSealsNothingAfterItLosesTheEnd` and `TestAnEndByRetiredOperatorsLeavesTheNoteWhenItLapses` in `internal/protocol/seal`.
