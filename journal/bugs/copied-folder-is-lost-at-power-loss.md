# A copied folder was used before it was on the disk

> Area: storage.

**Found by** an independent test of epochs: `epochs/copied-folder-is-lost-at-power-loss` and `epochs/archive-copy-is-lost-at-power-loss`.

**How it showed.** Validators that had moved by `cp -a` lost their whole folders in a power cut, with the votes that they had synced since. An archive that had verified was gone too, after the older one was removed.

**Cause.** A start synced only the database's log, and `verify` nothing. Both read the copy from the kernel's cache.

**Fix.** Every file and folder of the data is synced when it is opened, also read-only.

**Cost.** The first start or `verify` on a fresh copy waits until the copy is written.

**Test.** `TestACopyIsDurableOnceItHasBeenOpened` in `internal/state/store`.
