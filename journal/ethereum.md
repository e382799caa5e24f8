# Ethereum transfers as an edge

> Area: clients. Ethereum transfers as a thin edge.

The problem: let stock Ethereum clients pay, without an EVM and without slowing purchases. Three of Kestrel's habits stood in
the way. Ids start with an expiry, lanes take payments in any order, and 'paid' is shown before it is irrevocable.
The options below were weighed on paper, not measured.

**The id.** The plan was to use the transaction hash. But every part of the node reads an id's first four bytes as an expiry, and
two hashes in five would look long expired. 'Expired' tells a wallet to pay afresh, which is the worst wrong answer there is. So the
id is the hash with those bytes set to an expiry that never comes. The waiting room, the verdicts, the receipts tree and the proofs
then needed no second case. People will still paste a hash where an id belongs, so at first the API took an implausible expiry for a hash.
That guess was wrong for a real purchase made with a clock set years back: the node answered about another id, and said `pending` for ever.
Now an id is always an id. The node refuses one only if it knows a transaction with that hash, which covers every transfer that has executed in its history.

**The index.** Purchases are indexed by expiry, with no random writes. A hash says nothing about time, so transfers pay for a row each,
and for a list of each block's rows, which is the only way to prune them. Eight-byte keys would have fitted the store as it was, but a
payer can grind a collision with somebody's old transfer, so the store learned longer keys.

That had a price at once. The first run with 40 validators broke promise 8 113 times: nodes called settled transfers dropped or pending.
The store's queue of unwritten batches matched rows by table and number alone, so while a block's rows waited for the disk, each name found
the last of them. The simulator's disk has no such queue; the checker caught it.

**The payer travels with the transaction.** Recovering it is the signature check, and costs more than all else. With the claimed
payer in the body, decoding is cheap, validators compare, and read nodes recover nothing.

**Order.** Routing each payer to one home lane gives order for free, but adds a hop across regions and needs its own failover.
Queueing gaps in the ledger would be state that nobody pays for. Instead a lane takes nonce n only when n − 1 is in that lane or in the
provisional chain, and the node that took the call holds it until then. The lane stays pure, so the simulator runs the rule. The price
is one partial block for each change of node within a run, and that a client which awaits nonce 1 before it sends nonce 0 is refused
after two seconds, where Ethereum would have queued it.

**A block is a partial block.** A receipt names its block's hash, and a locked receipt can lie in a Kestrel block that has no hash yet.
A true Ethereum hash covers the parent's, so a node that starts from a snapshot could not compute one unless it were part of the
consensus. The hash therefore ends with the number, and resolves without an index. go-ethereum's client ignores the hash that it is
sent and computes its own, so nodes remember those for a while as aliases.

**What the clients taught.** They poll for receipts every few seconds, so a look-up waits for a transfer that is on its way instead of
answering null. They never send again, so the node does. And the npm wrapper of `cast` exits with 0 whatever happens: a test of a
refused replay failed for that reason alone, and now reads the message.
