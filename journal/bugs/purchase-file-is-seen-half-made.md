# A purchase's file could be seen half made

> Area: clients.

**Found by** an independent test of the clients: `clients/purchase-file-is-seen-half-made`.

**How it showed.** Of several runs of `pay --purchase` at once, some found the file empty. One that was killed while saving left a file that failed every later run.

**Cause.** The file was created under its name, and written afterwards. So were key files.

**Fix.** `fsync.Create` writes and syncs a draft, and links that to the name.

**Cost.** A kill can leave a private `.draft-` file behind. On a file system without links the file is still written in place.

**Test.** `TestACreatedFileIsNeverSeenHalfMadeNorReplaced`.
