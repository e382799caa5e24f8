# A standby host sealed a second side

> Area: finality.

**Found by** an independent test of the fixes to sealing and recovery.

**How it showed.** A newcomer was tried out on a standby host before its act, and served on another. One key of four ran twice, and the newcomer sealed on its side. It then failed over to the standby, and sealed the same money on the other side.

**Cause.** [An unreleased fix](restarted-newcomer-stops-sealing.md) showed that the host had signed nothing, and took that to mean that the key had not.

**Fix.** That rule is gone. Only a process that is older than its seat knows that its key is new.
A limit on the gap between two processes would only narrow the fault, since one pledge takes milliseconds. Nor would the witnesses' word do, since those of the second side never saw the other host.

**Cost.** A newcomer that restarts before its first vote again counts as a new host.

**Test.** `TestAStandbyHostDoesNotKnowWhatItsKeyHasPledged`.
