# `verify` passed a bucket that could not refill a disk

> Area: storage.

**Found by** an independent test of storage.

**How it showed.** One bit was wrong in the bucket's copy of a table. `verify` passed, and the archive then exited at each start on a new disk.

**Cause.** `verify` read only `volumes/`.

**Fix.** With `--data` and `--bucket` it makes a real refill in a temporary folder, and fails if that passes over any catalog. `verify --node` has no keys to the bucket, and still checks only what the node serves.

**Cost.** The time and room of one refill.

**Test.** `TestVerifyFailsIfTheBucketCannotRefillADisk` in `internal/node/reader`.
