# A start on a full disk

> Area: state. Why Pebble panicked at a start on a full disk, and which exit status stops the unit.

An independent review saw a validator panic inside Pebble when it started on a nearly full disk, in 2 of 504 starts. Go exits with 2 after a panic, and the unit took
2 for a mistake in the settings. So the node would have stayed down after room was made.

**It was worse than that.** We repeated the sweep twice: 9 of 1,008 starts panicked. And one logged `starting again with an empty store`. It set good data aside as damaged,
and since it was a lone validator, 100 final payments were gone from its chain.

## The cause

`pebble.Open` replays its log and flushes it. The flush starts work in the background: a compaction if there are enough tables, and a scan of any table that deletes a range.
Open then writes a new log and an options file. If that fails, it frees its caches and returns without waiting for the background work. Whichever side loses the race panics.
If that is Open itself, with `element has outstanding references`, our guard recovered, saw an error that was not the system's, and called it damage.

| option | verdict |
|---|---|
| A newer Pebble | 2.1.7 is the newest. |
| Hold compactions back until Open returns | Our first plan, from the review's stack. But a test with range deletions panicked in the scan, which no scheduler controls. |
| Pebble's `vfs.OnDiskFull` | The right idea, but it sees only `ENOSPC`, and not a quota or an I/O error. |
| **A file system that never returns a failed write to Pebble** | Chosen. It reports the error to the node and parks the goroutine, as we already did for Pebble's fatal errors. Open then never cleans up, and the process exits anyway. |

With an error injected into the last write of Open, the test failed in 6 runs of 6 before, and passed 20 of 20 after. Two more sweeps then had no panic, and nothing set aside, in 1,008 starts.

## The exit status

Services now exit with 78 for a mistake in their settings, and the unit gives up only on that. The other commands keep 2, which scripts rely on. Before, a missing key or the wrong genesis exited with 1, and was
restarted every second for ever. A port in use, or an I/O error while reading a file, is not counted as a mistake, because it may pass. We did not run systemd itself: the test reads the unit's file.
