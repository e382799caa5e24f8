# A proxy's 404 was taken for lost history

> Area: storage.

**Found by** an independent test of storage.

**How it showed.** While a proxy answered 404 for a store that was down, final payments were `pruned`, and `verify` exited with 7.

**Cause.** minio-go makes up the code `NoSuchKey` for any 404 whose body is no S3 error.

**Fix.** An object is missing only if the answer's own XML says so.

**Cost.** None.

**Test.** `TestAProxysPageIsNoAnswerOfTheStore` in `internal/state/bucket/s3`.
