# An archive that verifies must be the one just taken, and whole

> Area: testing. What `verify` did with each kind of damage to a data folder.

A review found two flaws. The runbook's `cp -a validator archive` put a second archive inside the first, and `verify` then passed the first again.
And `kestrel verify` exited with 1 on a damaged folder, where its help promises 7.

**The procedure** now makes a new folder for each archive. Replacing the old one in place was the alternative, but it leaves no good archive
if the new copy is bad. The runbook's test takes two, and failed on the old procedure: both had 29 blocks.

**The exit code** looked like a matter of one missing case. A test that removes, empties, cuts, zeroes and flips each kind of file in a data folder showed more:

| damage | what `verify` did | cause |
|---|---|---|
| a flipped bit in a blob file, where Pebble keeps large rows | exited with 1 | Pebble 2.1.7 returns the checksum error only when the value is closed, and does not mark it as corruption |
| a blob file missing, cut short, or with a bad footer | crashed | Pebble panics while it reports the corruption |
| the manifest cut short, or its marker file missing | **exited with 0** | Pebble opened an empty database, and an empty chain verifies |
| a row missing from the middle of the history | exited with 1 | it looked like pruned history |

The first two are fixed in the store, so nodes gain from them too. For the third, `verify` now opens the folder read-only and
requires the row that names the chain. Opened for writing, Pebble deletes the files that its manifest does not list, which a check must never do to an archive.

**What it still cannot see.** A folder that has lost only the end of its write-ahead log or manifest can be a valid, shorter chain, just as after a power cut.
The runbook therefore tells operators to note the number of blocks in each archive.
