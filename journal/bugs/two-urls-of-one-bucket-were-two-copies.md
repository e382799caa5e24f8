# Two URLs of one bucket counted as two copies

> Area: storage.

**Found** by an independent test of pruning. Two archives named one bucket as `127.0.0.1` and as `localhost`. The validator pruned a payment, and once the bucket was emptied nobody had it.

**Cause.** An archive called its copy by the hash of its bucket's URL.

**Fix.** The bucket holds its name, as an object under `names/`. An archive vouches for nothing until it has read the same name twice, two seconds apart. If two write one at once, the store's own dates choose, so no conditional write is needed.
A random name was the first idea. But during a rolling upgrade an archive of 0.4.0 still uses the hash of its URL, and would have counted beside an upgraded one in the same bucket. So the first name is that hash.
An independent test of the fix found that it wrote a name into a bucket that the archive had found to be the wrong one. That check now comes first.

**Cost.** An archive counts for pruning two seconds later after its start, and lists one folder a minute. A copy of a whole bucket counts as the original until its name is deleted, which only delays pruning.

**Test.** `TestArchivesKnowABucketByWhatItHoldsAndNotByItsURL`.
