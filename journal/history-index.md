# Finding old purchases without random writes

> Area: state. An id starts with its expiry, so history is indexed without random writes.

An index row for each payment under a random key costs Pebble about 4 µs and rising, more than a
read node may spend on a payment altogether. But an id starts with its expiry, and the ledger already
groups purchases by that second. When it forgets a second, the replica writes the group as one row of
16 bytes a purchase. The first idea was to sort the row. That buys nothing: the row has to be read
whole anyway, and a scan is cheaper than the read.

The dangerous answer is "expired", because it tells a wallet to pay afresh. It rests on a row being
absent, and there were three ways for a row to be absent by mistake:

- It had left the ledger, and its batch was not committed yet. The store now lets readers see the open batch.
- It was pruned between a reader's check of the history and its read. The check now comes after the read.
- A checkpoint was saved on another goroutine, and a crash lost the batch with the row. A start from that
  checkpoint would never write it again. The first version had this bug. The store now records how far the
  index reaches, and a start uses no checkpoint beyond that. The same rule makes a jump to a snapshot atomic
  with the rows that go with it.

The state root commits to where each remembered purchase was settled, not only to its id. So after a
snapshot a node knows that a purchase was paid in a frame that it lacks, and says "pruned", not "dropped".

## What reaches the disk

Frames take 20.7 bytes a payment, of which 8 are the benchmark's reference. Tables are interleaved in every
flush, so Pebble's compactions would copy old frames again. Rows of 1 KiB and more therefore go to Pebble's
value files, and nothing is compressed. `BenchmarkFollow` writes 88 bytes a payment: frame and index twice
each (log and flush) make 73, and two checkpoints of up to 18 MiB most of the rest.
The same run without value files has not been measured.

On a full disk Pebble exits, panics, or retries for ever, depending on the file that it was writing.
Each write now goes through a guard that turns all three into one error. A test fills the disk for each kind of file.
