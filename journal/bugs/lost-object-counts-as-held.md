# An object that the bucket had lost counted as held for weeks

> Area: storage.

**Found by** an independent reading of the storage code.

**How it showed.** In a test, an archive whose bucket had lost volumes listed none of their rows as damaged, and so fetched nothing while another archive still had them. After a restart it also forgot the wrong volumes that it had found.

**Cause.** An audit read one volume every ten minutes, which takes four weeks for a terabyte. Its findings were only in memory until a scrub came to them.

**Fix.** Each audit also compares a listing with the volumes that the folder has uploaded, and confirms each loss with a read. It saves the numbers of the doubted volumes in a row, and reads one of those again, so that a doubt ends with its cause.

**What is left.** Above 32,768 volumes one audit lists a sixteenth of them, or a 256th. Wrong bytes of the right length still wait for their turn: a listing has only what the store noted at the upload, so nothing but a read can show them.

**Cost.** Up to 33 requests and two passes over the table of uploads for each save, none on a payment's path. The previous release ignores the new row.

**Test.** `TestOneAuditFindsAllThatTheBucketHasLostOrCut` and `TestWhatAuditsHaveFoundOutlastsARestart` in `internal/state/store`.
