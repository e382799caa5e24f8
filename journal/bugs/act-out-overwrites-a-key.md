# The output of `act sign` or `act combine` could overwrite a key

> Area: storage.

**Found by** a test that followed the leads in the core: `leads-core/act-out-overwrites-a-key`.

**How it showed.** `act sign --key operator.key --out operator.key` succeeded, and the key was gone. The file of another issue could be replaced likewise.

**Cause.** Saving an act renamed it over whatever had that name.

**Fix.** It replaces only a file that loads as the same act. The runbook names each approved file after its act.

**Cost.** A script that reuses one name for different acts must remove the file first.

**Test.** `TestSigningAndCombiningReplaceOnlyACopyOfTheSameAct` in `internal/cli`.
