# Measuring a purchase's wait

> Area: testing. What a wait is, and on whose clock.

A wait runs from a purchase's first *scheduled* send to the event at its shop. The generator's own lateness
is therefore inside every figure, and is reported beside them as `send_lag_ms`. At 25,000/s its p99 was 2 ms.

**Who subscribes to what.** If every read node sent every receipt, 300 of them at 25,000/s would make 7.5
million receipts a second to decode. Each read node's shop takes one `Share` of the payees instead, so the
work is the rate times the number of regions. Several hosts split each share again, which keeps a purchase's
wallet and shop on one host, and so on one clock.

I first planned one subscription for each read node. It cannot both stay, to record how that node comes back,
and leave, as a real shop would. So there are two on one connection: a witness without receipts that never
moves, and a shop that moves with its cursor. The witnesses also tell the shops which nodes are well. A shop
leaves only for a node that has been well for 200 ms, or all would rush to whichever first broke a silence
of the whole chain.

**Signing ahead.** Times are known in advance, so up to a million rows are signed before the start, and the
start is put off by an estimate of that work. A 30 s run at 25,000/s then signs nothing while it measures.
The signed rows hold no pointers, so the garbage collector does not walk them. Longer runs sign as the queue drains.

**Memory** follows the rate, not the length of the run: a purchase is forgotten when it ends, the mix is
generated twice instead of stored (once to learn which payers are funded), and waits go into DDSketch
histograms, which also add up across hosts. A trace is held in memory whole. I have not run 30 minutes.

**The first revocation scenario revoked nothing.** It isolated the proposer with three other validators.
The minority's logs showed partial blocks revoked, and no shop had seen one: isolation also cuts validators
off from their read nodes. A partition only takes back a 'paid' if a shop is on the wrong side of it, so
faults gained `"followers": true`. With it, five validators at 1,000/s revoked 162 purchases in one cut.
Without `"expect": {"revoked": true}` the first version would have passed and shown nothing.
