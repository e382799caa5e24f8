# Journal

One file for each key decision: the problem, the options and their numbers, the choice, and what failed. Bugs have [a journal of their own](bugs/README.md).
Figures here are from the day of the decision, often on a busy machine, and paths may have moved since. Current figures are in [docs/performance.md](../docs/performance.md).

An entry is marked **open** while one of the [known issues](../docs/known-issues.md) links to it. The others are settled.
A new entry begins with its title, an empty line, and a line such as `> Area: consensus. What was decided, in a sentence.`

<!-- The rest is generated by: go test ./internal -run Journal -update -->

## Consensus

- **Open:** [What recovery still cannot do](limits-of-recovery.md). What recovery cannot do, the cures that were built, and how they failed.
- **Open:** [Signing the order to resume](signing-the-order.md). A cold start needs the word of something that outlives the hosts: the operators' keys, or for a first start a memory that is older than the chain.
- [A region comes back](a-region-comes-back.md). History and the read nodes' stream cross a thin link once. What fills the link after that is the region's shops.
- [Clients and indexes at the end of a chain](adopting-a-successor.md). Clients poll for nothing, stop at a signed end, and go on only when the successor is named. An index counts on through both chains.
- [Anchors](anchors.md). A small synced record outside every image proves a disk after a power cut. One table says what a validator may then do.
- [Who sends the bodies](bodies-by-owner.md). Sub-blocks go from their owner to everyone, not through the proposer. Both were built.
- [Catching up from receipts](catching-up-in-brief.md). A validator that is far behind executes from receipts, and fetches the sub-blocks later.
- [Chain time that wrong clocks cannot move](chain-time.md). Chain time runs on monotonic clocks, and wall clocks can only make it drift.
- [Choosing the side of a fork](choosing-a-side.md). One rule says which side of a fork `compare`, `export` and a refill take; an archive follows its bucket.
- [A cold start takes an order](cold-start.md). Disks that cannot prove themselves go on only if all answer and an operator names the epoch. That replaced the permission, the record and `disk trust`.
- [Coming back](coming-back.md). When a node that was away may call itself current, and how fast it gets there.
- [Deleting restarts](deleting-restarts.md). With anchors a majority simply runs, so restarts went. A consent in an old folder still binds.
- [Saying that the chain has halted, and who is at fault](diagnosing-halts.md). Each node samples itself and its peers, names what is wrong with each, and damps what it logs.
- [Changing the validators](epochs.md). The validators change without a pause, and an old disk cannot forget what it promised in the next epoch.
- [A first start is not a lost disk](first-start.md). A chain begins only on an operator's permission, and empty disks never add up to a quorum.
- [Starting on a disk that may have forgotten](forgetful-disks.md). No start trusts its disk: it sits out every round that an earlier run can have touched.
- [Making a fork impossible to hide](forks.md). Every header commits to all its ancestors, so that no snapshot can hide a fork; a node that finds one halts.
- [What one lying validator could do to the first core](lying-validators.md). What one liar could do to the first core, and what it still can.
- [Three halts of a majority that could have run](needless-halts.md). A late answer with history is used, rounds do not rise during a wait for witnesses, and wall clocks may be centuries wrong.
- [One table for a lane's nonces](nonce-table.md). A lane looks a nonce up in one table, not in one for each expiry. The gain was not measured alone.
- [Old disks on a whole minority](old-disks.md). A whole minority of disks may be old. A marker in the host's memory lets most restarts prove that theirs is not.
- [Showing 'paid' when it is streamed, or only when it is locked](paid-when-streamed.md). 'Paid' shows when it is streamed, not only once it is locked. Both were built.
- [Noticing a silent proposer](pulses.md). A silent proposer is missed by its pulses, not by its progress. The timers before and after.
- [A restart needs its validators' consent](restart-consent.md). A restart by the operators' keys counts only once the validators that it keeps have stopped at its base.
- [Retired keys, removed validators, and changes that would halt the chain](retired-keys.md). A validator without a seat still hands over history, and a change that would halt the chain is refused.
- [Where a returning validator's time went](returning-validators.md). Seven delays in a return, and neighbours that fetch across a distance only once.
- [Rotating Raft's leader, and keeping what a dead proposer streamed](rotation.md). A term has one owner, an announcement is an ordinary append, and whoever holds the most succeeds a dead proposer.
- [Seals](seals.md). A fourth level that withstands lying validators: why two rounds, why handovers, and what it costs.
- [One chain id, one history](successors.md). Why a loss ends the chain id, and the holes that attacking that design found.
- [A host that was suspended](suspended-hosts.md). The clocks count a suspension, so a node that wakes knows that it is stale.
- [Taking the core apart](taking-the-core-apart.md). A log, an election, a mempool and one reader of delays in place of one type, and what each deletion cost.
- [One experiment for each unproven mechanism](unproven-mechanisms.md). One experiment for each mechanism of the transport that had none. Raw system calls, offload, TCP for near peers and read nodes' lower priority went.
- [A waiver binds only the clients that name it](waivers-by-consent.md). A waiver binds only the clients that name it, and a lane refuses a change that would need one.
- [When a lane cuts a sub-block](when-a-lane-cuts.md). Lanes cut on the proposer's beat, not on a timer. Both were built.

## State

- **Open:** [Proofs of absence](proofs-of-absence.md). Each closed second and the paid links are tries of fingerprints under the state root, so one page proves a no.
- **Open:** [Version 6](version-6.md). Five rules that make a freeze, a stop and a key's limits bind a validator that lies. No format changes, so the clients of version 5 stay.
- [Account keys](account-keys.md). A payment without authority is void, the header commits to signers, and only what gives authority names a version.
- [Administrative acts travel as payments](administrative-acts.md). An act travels as a payment and names the version that it changes; a reserve bounds new accounts.
- [Dropping bodies, archives, and verifying a range](archives.md). Validators may drop signed payments, a read node can keep them, and `verify` starts from ledgers that are kept along the way.
- [Getting history back after a snapshot](backfill.md). A validator gets its history back after a snapshot.
- [Cards](cards.md). A stamp keeps a reader from post-dating a tap. What a till that finishes alone still loses.
- [Dated payouts, and the limit on records](dated-payouts.md). A payout's date is the one in its name, so its records can end. The operators set the limit on records.
- [Did this issue of money execute?](fate-of-an-act.md). Each issue has a salt, and a node proves which act used a version.
- [A feed that keeps nothing for its subscribers](feed-cursors.md). The feed keeps nothing for a subscriber; the cursor says it all.
- [Free accounts, and declines that say why](free-accounts.md). Only accounts that are opened faster than a daily allowance keep the reserve, and a decline carries a proven reason.
- [Freezes](freezes.md). Freezes are acts whose version lies in the account's record. Old tills are spared the new reasons.
- [Giving up a copy of history](giving-up-a-copy.md). An archive reads a range before it vouches for it, and a node with a bad sector starts afresh only if others have its data.
- [History in a bucket](history-in-a-bucket.md). Archives move volumes to an object store, and come back from it; copying a running folder.
- [Finding old purchases without random writes](history-index.md). An id starts with its expiry, so history is indexed without random writes.
- [Keeping only some keys](keeping-only-keys.md). The owner says which keys stay, since the ledger cannot tell a theft from a rotation. Why origins stay too.
- [One home for each kind of payment](kinds-of-payment.md). Who signed, what is asked and what happened are kept apart. A kind's own terms travel unread, and one function moves money.
- [Undo by layers, and a ledger that lags behind finality](ledger-layers.md). Undo is dropping a layer, and heavy work lags behind finality.
- [Packed keys](packed-keys.md). A card in 82 bytes, without shared terms, and the memory that it really takes.
- [A start on a full disk](panics-on-full-disks.md). Why Pebble panicked at a start on a full disk, and which exit status stops the unit.
- [Passkeys](passkeys.md). A P-256 key endorses a one-off send key, so a tap needs one prompt. What a fifth of such payers cost.
- [One store for all state that outlasts a payment](records.md). All lasting state lies in one log of records, with one proof and one bound on its growth.
- [Later accounts, and snapshots in pieces](sections.md). Accounts and snapshots come in sections that are checked alone. Addresses are stored and sent once, a checkpoint copies nothing, and frames name every account by number.
- [A currency's smallest unit](smallest-unit.md). An odd amount moves only if it leaves its payer with a whole balance.
- [Taking the replica apart](taking-the-replica-apart.md). The replica's reader became seven types, each with its own state.
- [Prune only what has two other copies](two-copies.md). Validators prune only what two other copies hold, and how they count those.
- [A few large files for history](volumes.md). History moves out of Pebble into a few large files, so their number hardly grows.

## Clients

- **Open:** [A new process's first tap](first-tap.md). A node answers a new client's first calls before they arrive, and a payment can go with the upgrade.
- **Open:** [Telling a slow subscriber that its events are old](slow-subscribers.md). The node marks events that wait to leave its host, and the libraries mark all that are two seconds old.
- **Open:** [Ten million tills](tills.md). Handshakes take turns, and busy accounts get their receipts in binary. 400 read nodes miss 300 ms.
- [What a send costs the node that takes it](api-cost.md). What a send costs, and which libraries parse it.
- [Leaving a connection that is backed up](backed-up-connections.md). A client bounds the sends that queue on one connection, and takes the rest to another validator.
- [Books for 50,000 merchants](books.md). Balances are worked back from a node's, and a background task adds up flows between sets of groups.
- ["I cannot know" is not "no"](cannot-know-is-not-no.md). A refusal of one send has no scope, and a node without history asks before it says `null`.
- [Capping refunds](capping-refunds.md). The ledger keeps a few Merkle roots for each shop, and each refund brings its payment and its tally.
- [Which clock sets a purchase's expiry](client-clock.md). Expiries follow the chain's time, whatever the device's clocks do.
- [What a client takes on trust](client-trust.md). What a client proves, and what it takes on trust.
- [A compact encoding for sends](compact-sends.md). A binary encoding cuts a send to a third, and its answer to a few bytes.
- [3,000 payments at once from TypeScript](concurrent-pay.md). A busy TypeScript client took its own delay for a silent node.
- [Letting a person see a revocation](devnet-page.md). Letting a person see a revocation.
- [Ethereum transfers as an edge](ethereum.md). Ethereum transfers as a thin edge.
- [An explorer, and blocks in order](explorer.md). The index serves the explorer, and moving lists hold still under the pointer.
- [A decline that fences](fences.md). A decline rules out its account's earlier attempts, so it is safe with its block. Shops and wallets can cancel.
- [Forwarding a payment so that it is decided once, and its answer comes back](forwarding.md). A forwarded payment is decided once, and its answer survives a change of key or of upstream.
- [Clients that hedge, and leave silent nodes early](hedging.md). Clients that hedge, and leave silent nodes early.
- [Homes, and the header's commitment to slices](homes.md). A header commits to slices, so a small node can prove that none of its shops' payments is missing.
- [What an upstream can make a read node do](hostile-upstreams.md). Whatever sizes a read node's work is signed or bounded, and no upstream can keep it from its seeds.
- [Telling a purchase's id from a transaction's hash](ids-and-hashes.md). An id ends with a fixed suffix, so that a transaction's hash is never called expired.
- [One transaction holds the index's rows, its webhooks and its cursor](index-exactly-once.md). One transaction holds the index's rows, its webhooks and its cursor, and every failure is handled as a crash.
- [The index writes on several connections, and one commit shows the rows](index-intake.md). The index writes on several connections, drops months behind a horizon, and gives a group one endpoint.
- [An index takes one home with a proof, or a share without the fee account](index-of-a-slice.md). An index of a home asks for each slice and checks it. Shares divide a fee account by the other end of each payment. A settlement covers any span.
- [The index's SQL keys start with a segment number](index-segments.md). The index's SQL keys start with a segment number, so writes stay in one place. Both designs were run for 30 minutes.
- [A Java library for tills](java-till.md). A narrow library for Android: its own Ed25519, HTTP in place of a WebSocket, and what a frozen lane costs it.
- [Tokens, and whom a node dials](keeping-strangers-out.md). Bearer tokens with their own limits, and gossip only within trusted networks.
- [Listening at two nodes](listening-at-two-nodes.md). A till takes the first of two proofs. A subscriber keeps a standby without receipts, and moves on lateness.
- [Looking a request up at the node](looking-requests-up.md). Tills replayed the chain for each sale. Nodes now find a request by its terms.
- [The stream to read nodes on lossy links](lossy-stream.md). The stream crosses a lossy link as pieces with parity, on 48 TCP connections.
- [Clients that made seconds out of a hiccup, and lanes that returned behind a gap](multiplied-sends.md). A client waits out a short halt, and leaves a node at its first refusal. A lane that returns numbers afresh.
- [One connection limiter](one-connection-limiter.md). The API, the index and the peers' port share one rule for who loses a connection.
- [One verdict, and a no only on a proof](one-verdict.md). One function says paid, no or undecided, and a no takes a proof.
- [Ordinary set-ups](ordinary-set-ups.md). Switchovers, proxies, mounted secrets, slow webhook endpoints and balances at a recent block.
- [One order, one purchase](payment-requests.md). A salt keeps two orders apart, and the shop's request makes two taps one purchase.
- [Paying many rows, each once](payouts.md). Rows that are paid once without a local file, one proof for a payroll, and 10,000 calls of the SDK at once.
- [Keeping accounts private](privacy.md). One table of who may read what, logins that work at one host, and what proofs and errors gave away.
- [Racing a late upstream, and sparing the validators](racing-upstreams.md). A late upstream is raced, not waited for, and a validator feeds one read node.
- [What a read node costs](read-node-cost.md). A read node's cost was its wake-ups.
- [Refunds that are safe to retry, without the ledger's help](refunds.md). Before version 5, rival refunds share an id, so a retry or a race never gives back too much.
- [The relay tree](relay-tree.md). How the tree forms, repairs itself, and knows that it is stale.
- [Requests that last, and are paid once](requests-paid-once.md). A mark in the salt lets the ledger pay a request once, also for older wallets, and a record outlasts the history.
- [Commands and pages say no more than they know](saying-no-more-than-is-known.md). Commands and pages deny only what they have looked for, and webhooks end with their token.
- [Screening one's own lane](screening.md). Keeping payments out of one's own lane: where the check sits, and what a dead service does.
- [Mistakes that a shop can no longer make](shop-mistakes.md). One call says whether a request is paid, refunds and requests have different salts, and the largest payments' webhooks go first.
- [Keeping shops apart at one index, and saying why it does not follow](shops-at-one-index.md). Tokens keep each shop to its own accounts, a new route is closed by default, and the index says why it does not follow.
- [Leaving a connection that has gone silent](silent-connections.md). A power loss closes no connection, and two Go clients kept theirs.
- [Silent nodes, for clients that are new, idle or quiet](silent-nodes.md). Racing dials, and a watchdog for tills and quiet subscriptions.
- [Sliced read nodes](sliced-nodes.md). A node for tills follows only its homes, from two parents at once, and checks what it must ask them.
- [Slow hosts: the changes together](slow-hosts-together.md). Stalling hosts cost 7 to 15% of the p99, and quiet ones pay for that in processor time.
- [Splits and holds](splits-and-holds.md). An amount is always what its payee receives, and a hold remembers its captures. What fees and ten million holds cost.
- [SQLite's checkpoints run beside the writer](sqlite-checkpoints.md). A second connection copies SQLite's log into the database, so that no commit holds up the webhooks.
- [Stock Ethereum wallets pay once](stock-wallets-pay-once.md). A transfer that may execute gets its hash, and the calls around it wait instead of failing.
- [Every aim for a tap, in both libraries](taps.md). Every aim for a tap, measured with both libraries; the price of a proof; faster heartbeats.
- [Ten thousand shops on one read node](ten-thousand-shops.md). Ten thousand subscriptions on one node.
- [Tracing one payment](tracing-a-payment.md). What a node remembers of its sends, so that an operator can explain one tap.
- [Telling a wallet that 'paid' was taken back](tracking-revocations.md). A question about a payment carries a cursor, so a wallet hears of a revocation.
- [Two parents, and a read node that knows its own slowness](two-parents.md). A read node takes its stream from the first of two near parents, and tells its own slowness from theirs.
- [Typos in addresses](typos-in-addresses.md). Where the commands print checksums, and when they ask before paying.
- [Not waiting for what is silent](waiting-for-the-silent.md). Logs drop lines, dials overlap, and probes try the work that they stand for.
- [Wallets behind a thin link](wallets-behind-a-thin-link.md). Free hedges, and not questions, began the collapse. A payment fetches one proof, compressed, at its nearest read node.
- [No money for the zero address](zero-address.md). The door refuses a payment to the zero address, and the ledger voids it.

## Speed

- **Open:** [Backing off a thin link](backing-off-a-thin-link.md). Validators behind a thin link ask for no sub-blocks, its read nodes keep to one stream, and its shops come home.
- **Open:** [What a real client costs beside the load's wallets](cost-of-a-proof.md). Questions and proofs in binary, each anchor once for a connection, a crowd's absences together, and a line for purchases without room.
- **Open:** [Lag holds a payment](lag-holds-a-payment.md). A node denies a payment only by a state that is provably no older than the send. No payment waits for two handovers, and a thin region keeps its stream.
- **Open:** [Overloads and halts on hosts](limits-on-hosts.md). What the rules for held payments and lagging lanes do at full size.
- **Open:** [Mending the brakes](mending-the-brakes.md). Crowds after a halt or a rush are spread and paced. Small MTUs and floods of questions get fewer payments refused. For longer routes and slow syncs that is unproven.
- **Open:** [No node stays behind: the tables before and after](no-node-stays-behind.md). Forty validators on shared hosts, in three sittings. Retail keeps 300 ms at 100,000 a second where no host loses much over a third of its time, and not at 150,000.
- **Open:** [Overloads: the untraced drops, the seals' pace, and deadlines](overloads-that-end.md). No thread of a lower priority; the chain waits for those that a seal needs; far proposers keep their term; each held payment has a deadline.
- **Open:** [Refusals and lost replies on slow hosts](refusals-on-slow-hosts.md). A slow validator's own backlog does not shut its window. A wallet hears of a forwarded send before it gives its node up.
- **Open:** [A validator that is too slow follows by receipts](shedding-signatures.md). A slow validator sheds the sub-blocks and stays one lock behind; answers are decoded side by side; snapshots go by payments.
- **Open:** [What stolen time did on hosts, and what it did not](stolen-hosts.md). Why cards collapsed on hosts; choosing a successor by how fast it follows; short steps for a slow loop.
- **Open:** [Tracing the misses on full links](tracing-full-links.md). Why the simulator misses promises on full links, seed by seed.
- **Open:** [Tracing the drops in an overload](tracing-overload-drops.md). Two causes of accepted payments that an overload dropped.
- **Open:** [Version 5 on separate hosts](version-5-on-hosts.md). Version 5 on 65 disturbed hosts: what made purchases late, and what was mended.
- [A lane with half of the traffic](a-busy-lane.md). Larger partial blocks, a deputy for the uplink, and why a send still costs 20 µs.
- [300 million accounts](a-countrys-accounts.md). At 300 million accounts, checkpoints are patches to shared extents, loading and replay use all cores, and a snapshot streams ahead.
- [A flat profile](a-flat-profile.md). Where a payment's time goes on hosts, beside its limit. Ten small changes were tried, five stayed, and the whole is no cheaper that we can measure.
- [Admission by delay](admission.md). Admission follows how late the work is, and has no model of the bottleneck. It replaced both gates.
- [An overload to its end](after-a-rush.md). New purchases are held, not refused, beside a returning crowd. Pacing that crowd cost too many purchases, and the shops' backlog was the load's.
- [An hour at 100,000 payments a second](an-hour.md). An hour at 100,000 payments a second, on separate hosts, with its histories compared by sums.
- [Bursts: know the link's speed before the burst](bursts.md). Probes find a link's speed before a burst comes, and only evidence lowers it.
- [Capacity on 40 hosts](capacity-on-hosts.md). How far 40 eight-core validators go, and which step is late first.
- [Capacity is speed while busy](capacity.md). Capacity is speed while busy, not throughput; and a backlog delays payments instead of losing them. Both gates were built.
- [A congestion window for sub-blocks](congestion-window.md). Sub-blocks wait at their sender for a delay-based window, and a full link no longer makes owners send more copies.
- [What a send costs its lane, and its gateway](cost-of-a-send.md). What a send costs its lane, a read node and the Go client, and the constants that capped one lane.
- [What each release costs the main job](cost-of-each-release.md). Each release timed against the one before it.
- [What the fixes since 0.2.0 cost](cost-of-the-fixes-since-0.2.md). Bursts and a failover, timed against 0.2.0.
- [What version 5 and anchors cost](cost-of-version-5.md). Proofs of absence, fences, capped refunds and anchors, timed against 0.3.0, and the growth of processor time by part.
- [Datagrams between validators](datagrams.md). Validators exchange SRTP datagrams with adaptive parity beside TCP, and not QUIC's.
- [Performance](early-runs-of-0.2.md). Forty and ten validators on separate hosts, and one machine, while 0.2 was built.
- [Executing during the beat](executing-ahead.md). The proposer announces its order during the beat, and every node executes that much as a cache.
- [Executing the retail mix](executing-retail.md). Trials overlap the serial part, and hold for busy payers and new accounts.
- [What a failure costs a shopper](failures-before-0.2.md). What each failure cost in earlier builds.
- [Failures that looked like overload](failures-that-look-like-load.md). Muted, slowed and returning validators made lanes say `overloaded`.
- [Feeding 400 sliced nodes](feeding-sliced-nodes.md). The late seconds under 4,000 sliced nodes came from parents with two processors, and from pairs of parents on one host. Feeding a child costs a thousandth of a core.
- [The figures of 0.4 on one machine](figures-of-0.4.md). Every run of 71443282 that needs no cluster. It carries 2.9 times CometBFT's rate against an aim of six, and a little less than 0.3.0.
- [The first working version](first-working.md). The first working version, against which later ones are measured.
- [Full links](full-links.md). Why thin links collapsed the chain, and the rules that we first added, one for each cause.
- [Up to 100 million accounts at 25,000 a second](growth-before-0.2.md). Earlier builds' runs with up to 100 million accounts, and for two hours.
- [Many accounts, and a long history](growth-runs.md). The first runs with 300 million accounts; an archive that joins; verifying.
- [Kestrel on separate hosts](hosts-before-0.2.md). Earlier builds on separate hosts: 30 minutes, 3,964 read nodes, and faults.
- [A start that replays one second](increments.md). A node saves what each block has changed in its ledger, and a start lays that over the checkpoint. The slowest start at 100,000 a second fell from 11 s to under 1.5.
- [How fast the index is](index-runs.md). Earlier builds of the index: keeping up, queries and webhooks.
- [Lanes that trail, and other needless refusals](lanes-that-trail.md). A lane stays open while the chain runs ahead of its validator. A receiver's stall is no queue, and full links keep a gateway in its lane.
- [Links measured by lateness](lateness.md). Links are measured by how late sub-blocks arrive. That replaced those rules.
- [The ledger on all cores, with only the money in order](ledger-side-by-side.md). Look-ups, trials of payments and the state root run on all cores. Only the money moves in order.
- [Limits of scale](limits-of-scale.md). Estimates, from 0.1's costs, for a million payments a second and for 100 validators.
- [Validators that limp](limping-validators.md). A validator measures its own stalls, and the others route around it. A deposed proposer does not succeed itself.
- [What a live validator spends beside the ledger](live-cost.md). Profiles of 40 validators on hosts: three small gains, what was not worth building, and why 17 µs is still out of reach.
- [Can a node have its reserve without a setting?](memory-for-a-rush.md). The reserve stays a setting, since taking it once a rush has begun does harm. Both were built.
- [Merging beside execution](merging-beside-execution.md). A layer hides what its merge overwrites, so executions read on without a lock.
- [Real networks](networks-before-0.2.md). Earlier builds with packet loss and thin links.
- [One copy for each region](one-copy-per-region.md). Every lane that is not quiet sends through a relay in each distant region.
- [Forty validators on one machine](one-machine.md). Forty validators on 32 cores.
- [Refusing early without knowing the capacity](overload.md). The first gate: no configured capacity, and signature checks do all the waiting.
- [P-256 in vectors](p256-in-vectors.md). Cards are checked in batches, with a hint that needs no trust. The bounds of that arithmetic, and why hints for Ed25519 lost.
- [Following the bottleneck past 100,000 a second](past-100000.md). Following the bottleneck on separate hosts.
- [Performance](performance-before-0.2.md). Earlier builds' targets and runs.
- [The published figures before 0.4](performance-before-0.4.md). The page on performance as it stood at 55fcbc4c, with the runs of 63cea67a and 2f23812a that were not repeated.
- [From the door to the shop at 250,000 a second](pipeline.md). Only the moving of money is serial. Bodies are written once, the index is read by the page, and packets go in batches.
- [Executing side by side](previews.md). Superseded. A proposer named the sub-blocks of a long execution ahead, so that all validators executed side by side.
- [Remembering the capacity](remembering-capacity.md). One estimator keeps a capacity apart from a brake, so that idle links after a flood are not taken for room.
- [The scorecard of 0.2](scorecard-of-0.2.md). The simulated rows that have become worse, mostly on links that are too thin.
- [Taking the serial work off a payment's path](serial-work.md). Sub-blocks are prepared as they arrive, roots and merges run beside the loop, and read nodes relay before they execute.
- [Who checks the payers' signatures](shared-checks.md). Superseded. On a busy chain each payer's signature was checked by only some validators. Both designs were built and measured, and a rule for overload turned out to be a trap.
- [Shedding an overload](shedding-an-overload.md). Refused wallets wait longer, new purchases go first, and a backlogged validator does not take over.
- [Links with short queues](short-queues.md). A short queue drops instead of delaying, so repairs counted as lateness, and full links got no parity. Superseded.
- [Spreading sub-blocks](spreading.md). Quiet lanes send directly, and busy ones through relays. Three designs were run on separate hosts.
- [Streams that stalled every ten seconds](stalled-streams.md). BBR held busy streams up every ten seconds, so nodes ask for CUBIC.
- [Not waiting for a stolen core](stolen-cores.md). Where a validator waits for one processor, by traces from shared hosts. Overdue work is repeated, and checks left their own threads.
- [Taking partial blocks from receipts](taking-receipts.md). Every rule is still checked, but a sale follows its outline, and a merge waits for execution only twice a block.
- [The whole target on separate hosts](target-on-hosts.md). The whole target for ten minutes on 82 hosts, each failure, a loss of power, and overloads.
- [Where the slowest 1% of payments wait](the-slowest-percent.md). At high rates payments waited for fresh memory and for handovers. Nodes can reserve their heap, and a successor asks for votes while it syncs.
- [Three versions and CometBFT on one machine](three-versions-and-cometbft.md). 0.2, 0.1, the first working version and CometBFT in one sitting.
- [Signatures and hashes in vectors](vector-verifier.md). Signatures and hashes in AVX-512: a sixth of the cost, how that code is checked, and why forgeries stay cheap.
- [What a failover costs](what-a-failover-costs.md). The time line of a frozen proposer. Most of the wait came after the election, from repairs and from shops that moved.
- [Where the time goes at full size](where-the-time-goes.md). One commit on separate hosts: each target, the limit beside it, and what the machines did meanwhile.

## Testing

- **Open:** [Taking the luck out of the tests](luck-in-the-tests.md). Tests on the real clock run in a quieter stage, and the simulator's claims are put to several seeds.
- **Open:** [Simulating rarer faults](simulating-rarer-faults.md). Six more weathers, what the judge had to learn for them, and what fresh seeds found.
- [Attacking a devnet](attack-review.md). An independent attack on the API, the relay, the peer port and the page.
- [Attacking the proofs of epochs](attacking-epochs.md). What a stranger could do with the unsigned parts of an epoch's proof, and who is in office after a restart.
- [Two rules of the audit that asked too much](audit-excuses.md). When the audit accepts `overloaded` and an early `expired`.
- [Deleting the scripts that showed bugs](bug-scripts.md). Why the scripts that showed bugs were deleted, and what their last run found.
- [A cheaper load](cheaper-load.md). Cards and added keys sign without a curve, keys are derived before the start, and what still keeps the load above 12 µs.
- [An independent check of growing networks under load](checking-growth.md). An independent check of growing networks under load: no wrong answer, but a slow minority makes the rest refuse.
- [Checking recovery](checking-recovery.md). A coarse model and two storms for recovery. The model found a fork: a marker outlived the witnesses of a move.
- [Checking histories side by side](checking-side-by-side.md). A check of millions of refusals, several times as quick.
- [A checker that neither flakes nor flatters](checking.md). A checker that neither flakes nor flatters.
- [Wrong clocks and reboots on real processes](clock-and-reboot-faults.md). Wrong clocks and rebooted hosts in `bench`, and why a wrong clock excuses nothing.
- [Comparing a sliced node with a full one](comparing-a-sliced-node.md). A seeded test asks both every question, through revocations, moves, gaps, a fork and an end. It found two bugs.
- [An archive that verifies must be the one just taken, and whole](damaged-archives.md). What `verify` did with each kind of damage to a data folder.
- [A devnet's ports and processes](devnet-processes.md). Ports and processes that leave nothing behind.
- [A review of acts, epochs, clocks and bad links](earlier-audits.md). What the audit found before 0.1.0, on one machine and on 40.
- [Emulating distance](emulated-distance.md). Regions on one machine.
- [An independent check of 0.4](independent-check-of-0.4.md). Clients' records under faults, lies and an upgrade, judged by a checker that shares no code with the product. It found a false no in captures, and seven lesser faults.
- [Tests that fail now and then](intermittent-tests.md). Sixty thousand runs of the tests, and the bugs behind their rare failures.
- [A load generator that does not feed the overload](load-under-overload.md). A load generator that does not feed the overload.
- [Purchases that the load generators lost](lost-purchases.md). The purchases that ended unanswered or dropped were lost by the load generators, and not by the nodes.
- [Maps, squeezed regions, and clients that are somewhere](maps-and-squeezed-links.md). Uneven maps, one thin link for a whole region, and clients that pay for their distance.
- [Measuring a purchase's wait](measuring-waits.md). What a wait is, and on whose clock.
- [Model checking old disks and epochs](model-checking.md). Rejoining and the change of epoch in spin, and what had to be left out for it to finish.
- [One checker of histories](one-checker.md). The audit's planted lies against `lab/check`, the rules that were ported, and what its deletion cost.
- [One simulated run that has everything](one-simulated-run.md). The benchmark's scenario files in the simulator, with load, limits, failures and clients together, and how near that comes to hosts.
- [A paced replay of one validator](paced-replay.md). One validator's stages under the recorded sub-blocks of 40 lanes, at their pace.
- [Tests that outlast a pause of the machine](pauses-of-the-machine.md). Every step on the real clock ran while its processes were frozen at random. Fixtures now ask again after an honest "not current", and three of the failures were the product's.
- [One set of cases for four clients, and tests in place of seeds](recorded-cases.md). One set of cases for four copies of the client, the Go client in the load, and readable tests in place of the simulator's seed numbers.
- [Checks that were changed after they had failed](review-of-changed-checks.md). A second reading of the checks that were changed after they had failed.
- [A judge that hides nothing, and a scorecard](scorecard.md). A simulator's judge that counts every kind of miss and times verdicts at current nodes, and a table that knows its noise.
- [Simulated load](simulated-load.md). Overload, thin links and packet loss in the simulator, and where promises 8 and 9 still break.
- [Simulating forks, and faults during a half-sent restart](simulating-forks.md). Drawn forks, faults during a half-sent restart, and what 15,000 more seeds found.
- [Simulating growth, first starts and restarts](simulating-growth.md). Why neither checker saw founders outgrown or restarts come late, and what they find now.
- [A script for separate hosts, and the simulator beside them](simulator-beside-hosts.md). A script for separate hosts that needs no coordinator, and why the simulator was more hopeful than they in six events.
- [The simulator](simulator.md). The seeded simulator, and the bugs that it found.
- [Stalls, and a check of many faults](stalls-and-many-faults.md). The fault `stall`, and an index of faults for the check.
- [Making the tests take less time](test-time.md). Running the tests side by side without starving those on the real clock.
- [The load's own delay](the-loads-own-delay.md). How a report tells a slow host of load from a slow chain, and what that showed on shared hosts.
- [The trace of waits](trace-of-waits.md). Where payments wait, from notes about sub-blocks and partial blocks alone.
- [Tests of whole nodes on a virtual clock](virtual-time.md). Whole nodes under `testing/synctest`, on a network in memory, and whether any test became weaker.

## Releases

- **Open:** [Version 4 of the protocol](version-4.md). The rules of the ledger that version 4 mends, and those that it leaves.
- [Keys in an HSM](keys-in-an-hsm.md). PKCS #11 for programs that are linked statically.
- [Landing work that was written before 0.4.0 was fixed](landing-after-0.4.md). What had to go so that 43d903e4 stays readable and upgradable, and what the first fixes after it cost.
- [Settings that are off by default](off-by-default.md). Why four settings that have no entry of their own are off.
- [Real upgrades, and one table of versions](real-upgrades.md). Testing an upgrade with the previous release's own programs.
- [Refusing the programs of 0.1.0](refusing-old-programs.md). Why version 3 refuses the programs of 0.1.0, and which it cannot recognize.
- [What a release holds, and what a shop links](releasing.md). Two programs, a client without go-ethereum, reproducible builds with C, and what an answer may cost a client.
- [Room in version 5](room-in-version-5.md). Reasons, indexes and versions grow into bits that were always zero, and the chain names its oldest client.
- [Putting the house in order](structure.md). Layers, words, and the test that holds them.
