# Journal

One file for each key decision: the problem, the options and their numbers, the choice, and what failed.
Figures here are from the day of the decision, often on a busy machine, and paths may have moved since. Current figures are in
[docs/performance.md](../docs/performance.md). [The first working version](first-working.md) is what later ones are measured against.
Bugs have [a journal of their own](bugs/README.md).

| | decision |
|---|---|
| **Consensus** | |
| [rotation](rotation.md) | A term has one owner, an announcement is an ordinary append, and whoever holds the most succeeds a dead proposer. |
| [forgetful-disks](forgetful-disks.md) | No start trusts its disk: it sits out every round that an earlier run can have touched. |
| [old-disks](old-disks.md) | A whole minority of disks may be old. A marker in the host's memory lets most restarts prove that theirs is not. |
| [first-start](first-start.md) | A chain begins only on an operator's permission, and empty disks never add up to a quorum. |
| [cold-start](cold-start.md) | Disks that cannot prove themselves go on only if all answer and an operator names the epoch. That replaced the permission, the record and `disk trust`. |
| [anchors](anchors.md) | A small synced record outside every image proves a disk after a power cut. One table says what a validator may then do. |
| [restart-consent](restart-consent.md) | A restart by the operators' keys counts only once the validators that it keeps have stopped at its base. |
| [deleting-restarts](deleting-restarts.md) | With anchors a majority simply runs, so restarts went. A consent in an old folder still binds. |
| [adopting-a-successor](adopting-a-successor.md) | Clients poll for nothing, stop at a signed end, and go on only when the successor is named. An index counts on through both chains. |
| [checking-growth](checking-growth.md) | An independent check of growing networks under load: no wrong answer, but a slow minority makes the rest refuse. |
| [chain-time](chain-time.md) | Chain time runs on monotonic clocks, and wall clocks can only make it drift. |
| [suspended-hosts](suspended-hosts.md) | The clocks count a suspension, so a node that wakes knows that it is stale. |
| [paid-when-streamed](paid-when-streamed.md) | 'Paid' shows when it is streamed, not only once it is locked. Both were built. |
| [bodies-by-owner](bodies-by-owner.md) | Sub-blocks go from their owner to everyone, not through the proposer. Both were built. |
| [when-a-lane-cuts](when-a-lane-cuts.md) | Lanes cut on the proposer's beat, not on a timer. Both were built. |
| [overload](overload.md) | The first gate: no configured capacity, and signature checks do all the waiting. |
| [capacity](capacity.md) | Capacity is speed while busy, not throughput; and a backlog delays payments instead of losing them. Both gates were built. |
| [admission](admission.md) | Admission follows how late the work is, and has no model of the bottleneck. It replaced both gates. |
| [spreading](spreading.md) | Quiet lanes send directly, and busy ones through relays. Three designs were run on separate hosts. |
| [full-links](full-links.md) | Why thin links collapsed the chain, and the rules that we first added, one for each cause. |
| [limping-validators](limping-validators.md) | A validator measures its own stalls, and the others route around it. A deposed proposer does not succeed itself. |
| [lateness](lateness.md) | Links are measured by how late sub-blocks arrive. That replaced those rules. |
| [remembering-capacity](remembering-capacity.md) | One estimator keeps a capacity apart from a brake, so that idle links after a flood are not taken for room. |
| [bursts](bursts.md) | Probes find a link's speed before a burst comes, and only evidence lowers it. |
| [cost-of-a-send](cost-of-a-send.md) | What a send costs its lane, a read node and the Go client, and the constants that capped one lane. |
| [shedding-an-overload](shedding-an-overload.md) | Refused wallets wait longer, new purchases go first, and a backlogged validator does not take over. |
| [mending-the-brakes](mending-the-brakes.md) | Crowds after a halt or a rush are spread and paced. Small MTUs and floods of questions get fewer payments refused. For longer routes and slow syncs that is unproven. |
| [after-a-rush](after-a-rush.md) | New purchases are held, not refused, beside a returning crowd. Pacing that crowd cost too many purchases, and the shops' backlog was the load's. |
| [one-copy-per-region](one-copy-per-region.md) | Every lane that is not quiet sends through a relay in each distant region. |
| [short-queues](short-queues.md) | A short queue drops instead of delaying, so repairs counted as lateness, and full links got no parity. Superseded. |
| [congestion-window](congestion-window.md) | Sub-blocks wait at their sender for a delay-based window, and a full link no longer makes owners send more copies. |
| [nonce-table](nonce-table.md) | A lane looks a nonce up in one table, not in one for each expiry. The gain was not measured alone. |
| [coming-back](coming-back.md) | When a node that was away may call itself current, and how fast it gets there. |
| [pulses](pulses.md) | A silent proposer is missed by its pulses, not by its progress. The timers before and after. |
| [what-a-failover-costs](what-a-failover-costs.md) | The time line of a frozen proposer. Most of the wait came after the election, from repairs and from shops that moved. |
| [catching-up-in-brief](catching-up-in-brief.md) | A validator that is far behind executes from receipts, and fetches the sub-blocks later. |
| [returning-validators](returning-validators.md) | Seven delays in a return, and neighbours that fetch across a distance only once. |
| [backing-off-a-thin-link](backing-off-a-thin-link.md) | Validators behind a thin link ask for no sub-blocks, its read nodes keep to one stream, and its shops come home. |
| [a-region-comes-back](a-region-comes-back.md) | History and the read nodes' stream cross a thin link once. What fills the link after that is the region's shops. |
| [needless-halts](needless-halts.md) | A late answer with history is used, rounds do not rise during a wait for witnesses, and wall clocks may be centuries wrong. |
| [failures-that-look-like-load](failures-that-look-like-load.md) | Muted, slowed and returning validators made lanes say `overloaded`. |
| [lying-validators](lying-validators.md) | What one liar could do to the first core, and what it still can. |
| [vector-verifier](vector-verifier.md) | Signatures and hashes in AVX-512: a sixth of the cost, how that code is checked, and why forgeries stay cheap. |
| [p256-in-vectors](p256-in-vectors.md) | Cards are checked in batches, with a hint that needs no trust. The bounds of that arithmetic, and why hints for Ed25519 lost. |
| [performance-before-0.2](performance-before-0.2.md) | Earlier builds' targets and runs. |
| [early-runs-of-0.2](early-runs-of-0.2.md) | Forty and ten validators on separate hosts, and one machine, while 0.2 was built. |
| [networks-before-0.2](networks-before-0.2.md) | Earlier builds with packet loss and thin links. |
| [index-runs](index-runs.md) | Earlier builds of the index: keeping up, queries and webhooks. |
| [growth-runs](growth-runs.md) | The first runs with 300 million accounts; an archive that joins; verifying. |
| [limits-of-scale](limits-of-scale.md) | Estimates, from 0.1's costs, for a million payments a second and for 100 validators. |
| [hosts-before-0.2](hosts-before-0.2.md) | Earlier builds on separate hosts: 30 minutes, 3,964 read nodes, and faults. |
| [failures-before-0.2](failures-before-0.2.md) | What each failure cost in earlier builds. |
| [capacity-on-hosts](capacity-on-hosts.md) | How far 40 eight-core validators go, and which step is late first. |
| [target-on-hosts](target-on-hosts.md) | The whole target for ten minutes on 82 hosts, each failure, a loss of power, and overloads. |
| [shared-checks](shared-checks.md) | Superseded. On a busy chain each payer's signature was checked by only some validators. Both designs were built and measured, and a rule for overload turned out to be a trap. |
| [previews](previews.md) | Superseded. A proposer named the sub-blocks of a long execution ahead, so that all validators executed side by side. |
| [successors](successors.md) | Why a loss ends the chain id, and the holes that attacking that design found. |
| [forks](forks.md) | Every header commits to all its ancestors, so that no snapshot can hide a fork; a node that finds one halts. |
| **State** | |
| [room-in-version-5](room-in-version-5.md) | Reasons, indexes and versions grow into bits that were always zero, and the chain names its oldest client. |
| [ledger-layers](ledger-layers.md) | Undo is dropping a layer, and heavy work lags behind finality. |
| [ledger-side-by-side](ledger-side-by-side.md) | Look-ups, trials of payments and the state root run on all cores. Only the money moves in order. |
| [records](records.md) | All lasting state lies in one log of records, with one proof and one bound on its growth. |
| [proofs-of-absence](proofs-of-absence.md) | Each closed second and the paid links are tries of fingerprints under the state root, so one page proves a no. |
| [dated-payouts](dated-payouts.md) | A payout's date is the one in its name, so its records can end. The operators set the limit on records. |
| [executing-ahead](executing-ahead.md) | The proposer announces its order during the beat, and every node executes that much as a cache. |
| [serial-work](serial-work.md) | Sub-blocks are prepared as they arrive, roots and merges run beside the loop, and read nodes relay before they execute. |
| [pipeline](pipeline.md) | Only the moving of money is serial. Bodies are written once, the index is read by the page, and packets go in batches. |
| [the-slowest-percent](the-slowest-percent.md) | At high rates payments waited for fresh memory and for handovers. Nodes can reserve their heap, and a successor asks for votes while it syncs. |
| [executing-retail](executing-retail.md) | Trials overlap the serial part, and hold for busy payers and new accounts. |
| [stalled-streams](stalled-streams.md) | BBR held busy streams up every ten seconds, so nodes ask for CUBIC. |
| [memory-for-a-rush](memory-for-a-rush.md) | The reserve stays a setting, since taking it once a rush has begun does harm. Both were built. |
| [a-countrys-accounts](a-countrys-accounts.md) | At 300 million accounts, checkpoints are patches to shared extents, loading and replay use all cores, and a snapshot streams ahead. |
| [an-hour](an-hour.md) | An hour at 100,000 payments a second, on separate hosts, with its histories compared by sums. |
| [growth-before-0.2](growth-before-0.2.md) | Earlier builds' runs with up to 100 million accounts, and for two hours. |
| [sections](sections.md) | Accounts and snapshots come in sections that are checked alone. Addresses are stored and sent once, a checkpoint copies nothing, and frames name every account by number. |
| [volumes](volumes.md) | History moves out of Pebble into a few large files, so their number hardly grows. |
| [panics-on-full-disks](panics-on-full-disks.md) | Why Pebble panicked at a start on a full disk, and which exit status stops the unit. |
| [archives](archives.md) | Validators may drop signed payments, a read node can keep them, and `verify` starts from ledgers that are kept along the way. |
| [history-index](history-index.md) | An id starts with its expiry, so history is indexed without random writes. |
| [feed-cursors](feed-cursors.md) | The feed keeps nothing for a subscriber; the cursor says it all. |
| [backfill](backfill.md) | A validator gets its history back after a snapshot. |
| [giving-up-a-copy](giving-up-a-copy.md) | An archive reads a range before it vouches for it, and a node with a bad sector starts afresh only if others have its data. |
| [administrative-acts](administrative-acts.md) | An act travels as a payment and names the version that it changes; a reserve bounds new accounts. |
| [free-accounts](free-accounts.md) | Only accounts that are opened faster than a daily allowance keep the reserve, and a decline carries a proven reason. |
| [fate-of-an-act](fate-of-an-act.md) | Each issue has a salt, and a node proves which act used a version. |
| [kinds-of-payment](kinds-of-payment.md) | Who signed, what is asked and what happened are kept apart. A kind's own terms travel unread, and one function moves money. |
| [taking-the-replica-apart](taking-the-replica-apart.md) | The replica's reader became seven types, each with its own state. |
| [freezes](freezes.md) | Freezes are acts whose version lies in the account's record. Old tills are spared the new reasons. |
| [java-till](java-till.md) | A narrow library for Android: its own Ed25519, HTTP in place of a WebSocket, and what a frozen lane costs it. |
| [cards](cards.md) | A stamp keeps a reader from post-dating a tap. What a till that finishes alone still loses. |
| [passkeys](passkeys.md) | A P-256 key endorses a one-off send key, so a tap needs one prompt. What a fifth of such payers cost. |
| [typos-in-addresses](typos-in-addresses.md) | Where the commands print checksums, and when they ask before paying. |
| **Read nodes and clients** | |
| [sliced-nodes](sliced-nodes.md) | A node for tills follows only its homes, from two parents at once, and checks what it must ask them. |
| [keeping-strangers-out](keeping-strangers-out.md) | Bearer tokens with their own limits, and gossip only within trusted networks. |
| [relay-tree](relay-tree.md) | How the tree forms, repairs itself, and knows that it is stale. |
| [hostile-upstreams](hostile-upstreams.md) | Whatever sizes a read node's work is signed or bounded, and no upstream can keep it from its seeds. |
| [racing-upstreams](racing-upstreams.md) | A late upstream is raced, not waited for, and a validator feeds one read node. |
| [two-parents](two-parents.md) | A read node takes its stream from the first of two near parents, and tells its own slowness from theirs. |
| [slow-hosts-together](slow-hosts-together.md) | Stalling hosts cost 7 to 15% of the p99, and quiet ones pay for that in processor time. |
| [lossy-stream](lossy-stream.md) | The stream crosses a lossy link as pieces with parity, on 48 TCP connections. |
| [read-node-cost](read-node-cost.md) | A read node's cost was its wake-ups. |
| [ten-thousand-shops](ten-thousand-shops.md) | Ten thousand subscriptions on one node. |
| [api-cost](api-cost.md) | What a send costs, and which libraries parse it. |
| [tills](tills.md) | Handshakes take turns, and busy accounts get their receipts in binary. 400 read nodes miss 300 ms. |
| [compact-sends](compact-sends.md) | A binary encoding cuts a send to a third, and its answer to a few bytes. |
| [backed-up-connections](backed-up-connections.md) | A client bounds the sends that queue on one connection, and takes the rest to another validator. |
| [forwarding](forwarding.md) | A forwarded payment is decided once, and its answer survives a change of key or of upstream. |
| [one-verdict](one-verdict.md) | One function says paid, no or undecided, and a no takes a proof. |
| [client-trust](client-trust.md) | What a client proves, and what it takes on trust. |
| [tracking-revocations](tracking-revocations.md) | A question about a payment carries a cursor, so a wallet hears of a revocation. |
| [client-clock](client-clock.md) | Expiries follow the chain's time, whatever the device's clocks do. |
| [concurrent-pay](concurrent-pay.md) | A busy TypeScript client took its own delay for a silent node. |
| [looking-requests-up](looking-requests-up.md) | Tills replayed the chain for each sale. Nodes now find a request by its terms. |
| [requests-paid-once](requests-paid-once.md) | A mark in the salt lets the ledger pay a request once, also for older wallets, and a record outlasts the history. |
| [payouts](payouts.md) | Rows that are paid once without a local file, one proof for a payroll, and 10,000 calls of the SDK at once. |
| [fences](fences.md) | A decline rules out its account's earlier attempts, so it is safe with its block. Shops and wallets can cancel. |
| [homes](homes.md) | A header commits to slices, so a small node can prove that none of its shops' payments is missing. |
| [payment-requests](payment-requests.md) | A salt keeps two orders apart, and the shop's request makes two taps one purchase. |
| [silent-connections](silent-connections.md) | A power loss closes no connection, and two Go clients kept theirs. |
| [stock-wallets-pay-once](stock-wallets-pay-once.md) | A transfer that may execute gets its hash, and the calls around it wait instead of failing. |
| [cannot-know-is-not-no](cannot-know-is-not-no.md) | A refusal of one send has no scope, and a node without history asks before it says `null`. |
| [one-connection-limiter](one-connection-limiter.md) | The API, the index and the peers' port share one rule for who loses a connection. |
| [ethereum](ethereum.md) | Ethereum transfers as a thin edge. |
| [ids-and-hashes](ids-and-hashes.md) | An id ends with a fixed suffix, so that a transaction's hash is never called expired. |
| [devnet-page](devnet-page.md) | Letting a person see a revocation. |
| [splits-and-holds](splits-and-holds.md) | An amount is always what its payee receives, and a hold remembers its captures. What fees and ten million holds cost. |
| [refunds](refunds.md) | Before version 5, rival refunds share an id, so a retry or a race never gives back too much. |
| [capping-refunds](capping-refunds.md) | The ledger keeps a few Merkle roots for each shop, and each refund brings its payment and its tally. |
| [shop-mistakes](shop-mistakes.md) | One call says whether a request is paid, refunds and requests have different salts, and the largest payments' webhooks go first. |
| [index-intake](index-intake.md) | The index writes on several connections, drops months behind a horizon, and gives a group one endpoint. |
| [index-segments](index-segments.md) | The index's SQL keys start with a segment number, so writes stay in one place. Both designs were run for 30 minutes. |
| [keeping-only-keys](keeping-only-keys.md) | The owner says which keys stay, since the ledger cannot tell a theft from a rotation. Why origins stay too. |
| [account-keys](account-keys.md) | A payment without authority is void, the header commits to signers, and only what gives authority names a version. |
| [index-exactly-once](index-exactly-once.md) | One transaction holds the index's rows, its webhooks and its cursor, and every failure is handled as a crash. |
| [sqlite-checkpoints](sqlite-checkpoints.md) | A second connection copies SQLite's log into the database, so that no commit holds up the webhooks. |
| [ordinary-set-ups](ordinary-set-ups.md) | Switchovers, proxies, mounted secrets, slow webhook endpoints and balances at a recent block. |
| [shops-at-one-index](shops-at-one-index.md) | Tokens keep each shop to its own accounts, a new route is closed by default, and the index says why it does not follow. |
| [books](books.md) | Balances are worked back from a node's, and a background task adds up flows between sets of groups. |
| [smallest-unit](smallest-unit.md) | An odd amount moves only if it leaves its payer with a whole balance. |
| [saying-no-more-than-is-known](saying-no-more-than-is-known.md) | Commands and pages deny only what they have looked for, and webhooks end with their token. |
| [zero-address](zero-address.md) | The door refuses a payment to the zero address, and the ledger voids it. |
| [explorer](explorer.md) | The index serves the explorer, and moving lists hold still under the pointer. |
| [epochs](epochs.md) | The validators change without a pause, and an old disk cannot forget what it promised in the next epoch. |
| [retired-keys](retired-keys.md) | A validator without a seat still hands over history, and a change that would halt the chain is refused. |
| **Speed** | |
| [one-machine](one-machine.md) | Forty validators on 32 cores. |
| [scorecard-of-0.2](scorecard-of-0.2.md) | The simulated rows that have become worse, mostly on links that are too thin. |
| [three-versions-and-cometbft](three-versions-and-cometbft.md) | 0.2, 0.1, the first working version and CometBFT in one sitting. |
| [datagrams](datagrams.md) | Validators exchange SRTP datagrams with adaptive parity beside TCP, and not QUIC's. |
| [taking-the-core-apart](taking-the-core-apart.md) | A log, an election, a mempool and one reader of delays in place of one type, and what each deletion cost. |
| [unproven-mechanisms](unproven-mechanisms.md) | One experiment for each mechanism of the transport that had none. Raw system calls, offload, TCP for near peers and read nodes' lower priority went. |
| [past-100000](past-100000.md) | Following the bottleneck on separate hosts. |
| **Knowing that it works** | |
| [simulator](simulator.md) | The seeded simulator, and the bugs that it found. |
| [checking-recovery](checking-recovery.md) | A coarse model and two storms for recovery. The model found a fork: a marker outlived the witnesses of a move. |
| [model-checking](model-checking.md) | Rejoining and the change of epoch in spin, and what had to be left out for it to finish. |
| [simulating-forks](simulating-forks.md) | Drawn forks, faults during a half-sent restart, and what 15,000 more seeds found. |
| [earlier-audits](earlier-audits.md) | What the audit found before 0.1.0, on one machine and on 40. |
| [simulating-growth](simulating-growth.md) | Why neither checker saw founders outgrown or restarts come late, and what they find now. |
| [simulating-rarer-faults](simulating-rarer-faults.md) | Six more weathers, what the judge had to learn for them, and what fresh seeds found. |
| [simulated-load](simulated-load.md) | Overload, thin links and packet loss in the simulator, and where promises 8 and 9 still break. |
| [one-simulated-run](one-simulated-run.md) | The benchmark's scenario files in the simulator, with load, limits, failures and clients together, and how near that comes to hosts. |
| [simulator-beside-hosts](simulator-beside-hosts.md) | A script for separate hosts that needs no coordinator, and why the simulator was more hopeful than they in six events. |
| [checking](checking.md) | A checker that neither flakes nor flatters. |
| [clock-and-reboot-faults](clock-and-reboot-faults.md) | Wrong clocks and rebooted hosts in `bench`, and why a wrong clock excuses nothing. |
| [damaged-archives](damaged-archives.md) | What `verify` did with each kind of damage to a data folder. |
| [scorecard](scorecard.md) | A simulator's judge that counts every kind of miss and times verdicts at current nodes, and a table that knows its noise. |
| [one-checker](one-checker.md) | The audit's planted lies against `lab/check`, the rules that were ported, and what its deletion cost. |
| [audit-excuses](audit-excuses.md) | When the audit accepts `overloaded` and an early `expired`. |
| [intermittent-tests](intermittent-tests.md) | Sixty thousand runs of the tests, and the bugs behind their rare failures. |
| [bug-scripts](bug-scripts.md) | Why the scripts that showed bugs were deleted, and what their last run found. |
| [test-time](test-time.md) | Running the tests side by side without starving those on the real clock. |
| [virtual-time](virtual-time.md) | Whole nodes under `testing/synctest`, on a network in memory, and whether any test became weaker. |
| [attack-review](attack-review.md) | An independent attack on the API, the relay, the peer port and the page. |
| [privacy](privacy.md) | One table of who may read what, logins that work at one host, and what proofs and errors gave away. |
| [attacking-epochs](attacking-epochs.md) | What a stranger could do with the unsigned parts of an epoch's proof, and who is in office after a restart. |
| [measuring-waits](measuring-waits.md) | What a wait is, and on whose clock. |
| [load-under-overload](load-under-overload.md) | A load generator that does not feed the overload. |
| [cheaper-load](cheaper-load.md) | Cards and added keys sign without a curve, keys are derived before the start, and what still keeps the load above 12 µs. |
| [trace-of-waits](trace-of-waits.md) | Where payments wait, from notes about sub-blocks and partial blocks alone. |
| [stalls-and-many-faults](stalls-and-many-faults.md) | The fault `stall`, and an index of faults for the check. |
| [paced-replay](paced-replay.md) | One validator's stages under the recorded sub-blocks of 40 lanes, at their pace. |
| [lost-purchases](lost-purchases.md) | The purchases that ended unanswered or dropped were lost by the load generators, and not by the nodes. |
| [hedging](hedging.md) | Clients that hedge, and leave silent nodes early. |
| [first-tap](first-tap.md) | A node answers a new client's first calls before they arrive, and a payment can go with the upgrade. |
| [taps](taps.md) | Every aim for a tap, measured with both libraries; the price of a proof; faster heartbeats. |
| [waiting-for-the-silent](waiting-for-the-silent.md) | Logs drop lines, dials overlap, and probes try the work that they stand for. |
| [slow-subscribers](slow-subscribers.md) | The node marks events that wait to leave its host, and the libraries mark all that are two seconds old. |
| [silent-nodes](silent-nodes.md) | Racing dials, and a watchdog for tills and quiet subscriptions. |
| [listening-at-two-nodes](listening-at-two-nodes.md) | A till takes the first of two proofs. A subscriber keeps a standby without receipts, and moves on lateness. |
| [wallets-behind-a-thin-link](wallets-behind-a-thin-link.md) | Free hedges, and not questions, began the collapse. A payment fetches one proof, compressed. |
| [multiplied-sends](multiplied-sends.md) | A client waits out a short halt, and leaves a node at its first refusal. A lane that returns numbers afresh. |
| [recorded-cases](recorded-cases.md) | One set of cases for four copies of the client, the Go client in the load, and readable tests in place of the simulator's seed numbers. |
| [emulated-distance](emulated-distance.md) | Regions on one machine. |
| [maps-and-squeezed-links](maps-and-squeezed-links.md) | Uneven maps, one thin link for a whole region, and clients that pay for their distance. |
| [seals](seals.md) | A fourth level that withstands lying validators: why two rounds, why handovers, and what it costs. |
| [two-copies](two-copies.md) | Validators prune only what two other copies hold, and how they count those. |
| [waivers-by-consent](waivers-by-consent.md) | A waiver binds only the clients that name it, and a lane refuses a change that would need one. |
| [choosing-a-side](choosing-a-side.md) | One rule says which side of a fork `compare`, `export` and a refill take; an archive follows its bucket. |
| [diagnosing-halts](diagnosing-halts.md) | Each node samples itself and its peers, names what is wrong with each, and damps what it logs. |
| [devnet-processes](devnet-processes.md) | Ports and processes that leave nothing behind. |
| [structure](structure.md) | Layers, words, and the test that holds them. |
| [real-upgrades](real-upgrades.md) | Testing an upgrade with the previous release's own programs. |
| [version-4](version-4.md) | The rules of the ledger that version 4 mends, and those that it leaves. |
| [refusing-old-programs](refusing-old-programs.md) | Why version 3 refuses the programs of 0.1.0, and which it cannot recognize. |
| [cost-of-each-release](cost-of-each-release.md) | Each release timed against the one before it. |
| [cost-of-version-5](cost-of-version-5.md) | Proofs of absence, fences, capped refunds and anchors, timed against 0.3.0. |
| [cost-of-the-fixes-since-0.2](cost-of-the-fixes-since-0.2.md) | Bursts and a failover, timed against 0.2.0. |
| [history-in-a-bucket](history-in-a-bucket.md) | Archives move volumes to an object store, and come back from it; copying a running folder. |
| [keys-in-an-hsm](keys-in-an-hsm.md) | PKCS #11 for programs that are linked statically. |
| [releasing](releasing.md) | Two programs, a client without go-ethereum, reproducible builds with C, and what an answer may cost a client. |
| [off-by-default](off-by-default.md) | Why four settings that have no entry of their own are off. |
