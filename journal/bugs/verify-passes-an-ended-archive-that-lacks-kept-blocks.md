# `verify` passed an ended archive that lacked kept blocks

> Area: storage.

**Found by** an independent test of the operator's tools.

**How it showed.** An archive was cut off before the end. It verified, without a sealed payment that the successor keeps.

**Cause.** The range ended at the lower of the node's final block and the base.

**Fix.** Without `--to`, a node or folder that has not locked the base gives exit code 1.

**Cost.** None.

**Test.** `TestVerifyFailsAFolderThatIsShortOfItsSuccessorsBase` in `internal/cli`.
