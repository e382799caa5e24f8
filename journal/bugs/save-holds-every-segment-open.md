# A save held every segment open

> Area: storage.

**Found by** an independent reading of the storage code.

**How it showed.** With a low limit on open files, saves failed. A ledger can have 16,000 segments, and a node leaves 2,500 files to its store.

**Cause.** An open file was what kept a segment from vanishing during a save.

**Fix.** The node's own save pins the segments by name, and opens one only to read it. A backup is another process with its own limit, and still holds them open.

**Cost.** Segments that a checkpoint drops during a save stay until the next checkpoint after it.

**Test.** `TestASaveKeepsItsSegmentsWithoutHoldingThemOpen` in `internal/state/store`.
