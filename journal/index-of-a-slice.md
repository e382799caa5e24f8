# An index takes one home with a proof, or a share without the fee account

> Area: clients. An index of a home asks for each slice and checks it. Shares divide a fee account by the other end of each payment. A settlement covers any span.

**The index of a home is removed,** with `kestrel_slice`, before any release had it. An independent test found three faults in its first hour: it stopped for good after a short outage in which its read node restarted, it announced a leaver's later payments,
and it never announced a leaver's paid request. The commit 41c14f0e has the code. Shares and settlements stay.

**The problem.** One index stores [59,000 to 93,000](index-intake.md) retail payments a second, which is less than the chain makes. Shares by address did not divide that: the share with the fee account held 84 to 87% of all payments.
And a processor's index had to name its accounts, of which a node filters at most 10,000, and believe that it was sent all.

## A home

| how the receipts come | why not |
|---|---|
| The sliced nodes' feed | It starts again at a recent block after ten minutes, and an index may lose nothing. The index would also need a second copy of locks, revocations, conflicts, seals and ends. |
| A filter `home` in the subscription | The hub would cut each partial block on the path to every till, and the index would have no proof. |
| A list of accounts, renewed at each move | It ends at 10,000, needs a token for every member, and has no proof. |
| **The usual subscription without receipts, and one call for each partial block's cut** | Chosen. It costs a round trip, which 16 calls in flight hide, and hexadecimal doubles the cut. |

The node keeps no state for it, so a sliced node serves it from its disk, as far back as it retains. Where no node can cut, the index takes 600 partial blocks whole, checks their root, and tries again.
The Writer filters by its own members in both cases. It needs a roster only for those who came before it began, since every move is among the home's receipts.

**Members come and go, so a no needs care.** A newcomer is exactly an index that has skipped the past, for which every query already had a rule. So a query narrows its view to the account's stay, and the old rules do the rest.
Leaving needed new ones. A hold that leaves while it is open has no status, or the index would announce the expiry of one that was captured. A payment's refunds are marked incomplete. The endpoint is told, since silence would read as no sales.

A home with the fee account, at 5,000 retail payments a second on three shared cores with SQLite, stayed within 104 ms, and its 47,579 rows agreed with the chain. That was one run of 12 s.

## Shares

An account that most payments pay cannot be in one share. With `--spread`, each of its payments lies in the share of the other end. The first idea was the sale's payee, but then a fee's refund, which goes to the payer, would lie in a share without its sale.
What such an account pays goes to every share, because each refund builds on all its earlier ones.

These ran on one quiet 32-core machine with `scripts/index-bench`: one validator and the read node on nine cores, the load on six, four indexes on five, and four PostgreSQL 15 servers on twelve. Each is one run of the retail mix at 100,000 a second.

| | the shares' part of all payments | most behind | compared with the chain |
|---|---|---|---|
| no spread, 32 s, no kills | 41, 43, 49 and **84%** | 1.5, 2.0, 2.7 and **13.2 s** | all agree |
| spread, 120 s, each killed once | about even | 3.7 to 6.2 s before the kills, and **20 to 32 s** at the end | broke off, see below |

**The aim of 2 s is missed.** The servers used 10.6 of their 12 cores for 138,000 rows a second, or 76 µs a row, where 175,000 were needed. In the second run the host withheld about a tenth of the processor time, and the chain refused 4% of the load.
The comparison found one row too few. That was its own mistake, as a smaller run with a paused validator then showed: a capture that finds no hold is rightly not listed for the payer that it names.

**Keys for nobody.** The profile was all B-tree inserts, about 8.4 for each payment. But a share holds only one end of most payments, and answers for no other. So a share that spreads now leaves those keys out, and in PostgreSQL the indexes skip them.

| filling one share with 214,513 payments, in turn on three cores | PostgreSQL's processor time | its log |
|---|---|---|
| all keys | 49.5 and 42.7 µs a payment | 1,272 bytes |
| only its own | 31.6 and 30.2 | 1,006 |

At that rate the four would need about 9 of the 12 cores. **That has not been run.** The full measurement needs about 120 GB of disk:

    VALIDATORS=1 RATE=100000 MIX=retail DURATION=600 KILLS=4 SERVERS=4 \
        CHAIN_CORES=0-8 LOAD_CORES=9-14 INDEX_CORES=15-18 DATABASE_CORES=19-31 scripts/index-bench

A first version left out those keys in every index of some accounts. But the books find a changed account's payments by its keys, and an issuer need not be held. Now only a spreading share does it, and it recounts such an account by reading all rows.

## Closing a day

The books already counted by the quarter of an hour, so a settlement of any span adds up whole quarters, and reads the rows of its two edges. It refuses an edge of over 262,144 payments, since a whole quarter at the full rate would outlast a query's ten seconds.
In `BenchmarkBooks`, on SQLite and three busy cores, the command took 28 ms for a day of 10,000 sales and 29 ms for one of two million. With both ends inside a quarter it took 47 and 178 ms.

Issued less redeemed is not what two banks owe each other: a customer's payment to the other bank changes neither. A position counts all that crosses the border of a bank's group, with its issuer inside. Those of all banks then add up to zero, and each needs only its own list of customers.
