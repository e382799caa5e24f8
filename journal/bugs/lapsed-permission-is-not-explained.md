# A founder did not say that its permission had lapsed

> Area: halts.

**Found by** a review of [the permission's stamp](simulator-restores-the-first-start-permission.md).

**How it showed.** A founder was prepared, and then rebooted or started over a day later. Its status and its repeated warning said only that it had no permission, and advised the `disk init` that its operator had already run.
In [a container with a boot id of its own](known-containers-own-boot-id-voids-the-permission.md), that advice never helps.

**Cause.** The reason was logged once, at the start, and not kept.

**Fix.** The status and the warning end with it, while nobody in touch knows of a block.

**Cost.** None.

**Test.** `TestAValidatorSaysWhyItsPermissionHasLapsed` in `internal/node/validator`. `epochs/known-containers-own-boot-id-voids-the-permission` now requires the reason in the status too.
