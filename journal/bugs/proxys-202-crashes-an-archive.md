# A proxy's page with status 202 passed for an empty bucket

> Area: storage.

**Found by** checking our assumptions against the source of minio-go 7.4.1 and Amazon's API reference.

**How it showed.** In a test, a page with status 202 or 206 gave an empty listing, and a read after a 202 crashed. An answer that a proxy ended early passed for an object that is cut short.

**Cause.** The library counts 200, 202, 204 and 206 as success. After a 202 with a page it returns no result and no error. It compares no `Content-Range` with the request. [Our guard](maintenance-page-is-taken-for-an-empty-bucket.md) looked only at status 200.

**Fix.** A read's answer must be a 200 of the right shape, or a 206 for the range that was asked for. Its body must be as long as that range.

The other assumptions held:

| assumption | what we found |
|---|---|
| A listing is whole, or fails. | The library follows continuation tokens, and fails if one is lacking. It stops silently only when its context ends, which we check. |
| Only `NoSuchKey` and 416 mean a loss. | Without the right to list, Amazon answers 403 for a missing key. That counts as out of reach. |
| A failed upload leaves nothing. | The library aborts it, even after its context has ended. A killed process cannot, so the manual asks for a rule that does. |
| A write's success is not trusted. | Every object is read back, and every catalog and file must be listed. |

**Cost.** None.

**Test.** `TestAProxysPageIsNoAnswerOfTheStore` and `TestAnAnswerThatBreaksOffOrIsOfAnotherRangeIsNoLoss` in `internal/state/bucket/s3`.
