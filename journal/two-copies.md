# Prune only what has two other copies

> Area: state. Validators prune only what two other copies hold, and how they count those.

## The problem

A validator pruned what one archive had read back, and without `archives` it pruned by age. One flipped bit in that archive's database [then cost final blocks](bugs/damaged-table-costs-the-only-archive-blocks.md).
Searching the volumes by content got most of them back, but not the rows that lay in the lost table itself. No search can: those bytes had one copy.

## The options

| | |
|---|---|
| Write each row to a volume first, with its key and a checksum | A new format. It cures a lost table, but not a bad sector in a volume, or a lost disk. |
| Count the other validators as copies | They prune the same blocks at the same moment. |
| **Wait for two copies** | Chosen. It covers every kind of damage to one disk, and changes nothing that is stored. |

The price is that a network with one plain archive, or none, stops pruning when it upgrades. A full disk halts a validator and loses nothing, so that is the safer default. `prune-copies` is the way out, and says what it risks.

## Counting

An archive's answer now ends with a name, which is random unless it has a bucket. That keeps an archive with two URLs from counting twice, and a balancer from mixing two archives' answers.
That took a new kind of question, since the previous release refuses a longer answer. Its archives do not know the question, and count for nothing. Asking them the old one too would have doubled the wait for an archive that hangs.

At first an archive with a bucket counted twice. That was wrong: the settings in `deploy/` keep 100 GB on its disk, which at full load is about an hour, and prune after a day. So while one archive was down, the validators left one copy.
Counting the disk only until its first eviction would gain nothing, since the validators' disks are as small until then. So an archive counts once, and is named by its bucket's URL, because archives in one bucket share their objects.

Each archive is now asked from the same seq, and all at once. Before, each went on from where the last had stopped, which is right only for one copy. A further round does that where one archive has a hole.

No speed was measured. The questions are two seconds apart, and on no payment's path.
