# A maintenance page was taken for an empty bucket

> Area: storage.

**Found by** an independent test of storage.

**How it showed.** An archive on a new disk met a page with status 200, and began afresh without its history.

**Cause.** minio-go decodes any XML document as a listing without entries.

**Fix.** An answer with status 200 must be a listing, a region or the whole object, as was asked. Requiring Amazon's name for the region's element failed against SeaweedFS, so only pages and errors are refused there. An archive that has begun afresh all the same [finds its catalogs later](archive-on-its-backup-never-gets-its-buckets-history.md).

**Cost.** None.

**Test.** `TestAProxysPageIsNoAnswerOfTheStore` in `internal/state/bucket/s3`.
