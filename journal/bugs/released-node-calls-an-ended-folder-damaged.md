# 0.2.0 called an ended folder damaged, and set its history aside

> Area: storage.

**Found by** an independent test of the operator's tools.

**How it showed.** An archive of a chain in version 3 learnt of a successor in version 4, and was rolled back. 0.2.0's `verify` exited with 7, and its node began on an empty folder.

**Cause.** The folder held a genesis that 0.2.0 cannot read, but its format went only by its own chain's version.

**Fix.** The write that saves a successor also raises the format to that of its version, so 0.2.0 refuses the folder untouched.

**Cost.** Such a node cannot go back.

**Test.** `TestAnEndedFolderGetsTheFormatOfItsSuccessorsVersion` in `internal/node/daemon`.
