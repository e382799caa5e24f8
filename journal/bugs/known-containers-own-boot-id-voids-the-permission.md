# A container with a boot id of its own voids the permission for the first start

> Area: halts.

**Open:** see [the known issues](../../docs/known-issues.md#halts).

**Found by** a review of [the permission's stamp](simulator-restores-the-first-start-permission.md), and shown by `epochs/known-containers-own-boot-id-voids-the-permission`, which mounts another boot id as such an engine would. We have not run an engine.

**How it showed.** The founder said that its permission had lapsed, and the chain did not begin. The release's image has no shell, so `disk init` and the validator run in two containers. The systemd unit is not affected, nor a container that sees the host's boot id.

**Cause.** The stamp holds the boot id, so that an image of the host does not bring the permission back.

**Still open.** The validator sees the same files under another boot id, as it does on a restored image, where it must not begin a second chain. Mounting the host's boot id cures it, and [the image's documents](../../docs/releases.md#the-image) now say so.

**Test.** The script.
