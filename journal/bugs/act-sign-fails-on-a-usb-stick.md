# An act could not be saved on a medium without hard links

> Area: answers.

**Found by** an independent test of the fixes to the act commands (`input/act-sign-fails-on-a-usb-stick`).

**How it showed.** `act sign --out` failed on FAT, on which acts are usually carried. It also dropped the signatures of an existing copy, and hung on a pipe.

**Cause.** [The fix that keeps it from overwriting a key](act-out-overwrites-a-key.md) named the file by a link, and read whatever was in the way.

**Fix.** Without links it takes the name exclusively, and then renames the draft over that. It adds an existing copy's signatures, and reads only regular files.

**Cost.** On such a medium a crash can leave an empty file.

**Test.** `TestSavingKeepsOtherFilesAndSignaturesWithOrWithoutLinks`.
