# `verify` passed a bucket that had lost a volume which the disk still had

> Area: storage.

**Found by** an independent test of the operator's tools.

**How it showed.** `verify --data --bucket` exited with 0, and a disk that was then refilled lacked that history.

**Cause.** Rows are read from the disk where they can be, and the trial refill reads only what a start needs. So nothing read the objects of the latest volumes.

**Fix.** `verify` downloads and hashes the object of every volume that is still on the disk.

**Cost.** It reads up to `bucket-keep-local` more from the bucket, also with `--from`.

**Test.** `TestVerifyFailsIfTheBucketHasLostAVolumeThatTheDiskStillHas` in `internal/node/reader`.
