# One set of cases for four clients, and tests in place of seeds

> Area: testing. One set of cases for four copies of the client, the Go client in the load, and readable tests in place of the simulator's seed numbers.

**The problem.** An independent review of the tests found two kinds that promised more than they held. The client's rules for retrying exist four times, each copy had tests of its own,
and [two](multiplied-sends.md) [bugs](lost-purchases.md) hid in the differences. And the simulator's regression test was a list of eight seed numbers.

## Recorded cases

The Go client, the load's shipped wallets and the simulator's shoppers share `internal/retry`, and the TypeScript SDK repeats it. But that package only advises.
Each copy has its own loop around it, which decides what counts as a failure and when to ask for advice, and the bugs were mostly in those loops.

| option | judgement |
|---|---|
| Vectors for `internal/retry` and its twin in the SDK | They would not reach the loops. Not built. |
| Record what the Go client does, and compare the others with that | A recording enshrines whatever the client does, bugs included. Not built. |
| One loop for all | The SDK is in another language, the simulator has no goroutines, and the load cannot afford a call for each purchase. |
| Cases written by hand from [Retries](../internal/retry/README.md), and played against each whole loop | Chosen: [`cases.txt`](../internal/lab/retrytest/cases.txt). |

A case is a transcript, in which each step gives the milliseconds since the one before:

    case One refusal as overloaded costs no pause
            0  buy
            0  send 0
            0  refused overloaded 500
            0  send 1
            0  accepted
          100  paid
         3000  end

The Go client and the load play the twenty cases against scripted nodes over WebSockets in memory, under `testing/synctest`. The SDK gets a clock and a TCP of its test's own, and plays
each case with the shortest and the longest random pauses. The shoppers send through an interface, behind which a script takes the validators' place. Each of the four takes under a second.
A send may be 2 ms early. It may be late by 5 ms in Go, 11 in the simulator, 15 in the SDK and 55 in the load, which looks at its purchases only every 25 ms.

To see that the cases can fail, we took each fix out again. The load's was reverted as a commit, and the others by an edit, since the code has moved on.

| fix taken out | cases that fail: Go | SDK | load | simulator |
|---|---|---|---|---|
| waiting out a short halt | 3 | 3 | 3 | 3 |
| moving on at the first refusal | 6 | 6 | 6 | 5 |
| no new send after a refused question | 1 | 1 | | |
| the load sends again after a revocation | | | 1 | |
| the shoppers send again after a revocation | | | | 3 |

### Where the copies differ

The Go client and the SDK agree in every case. The other two ask no node for receipts, and differ in three. Each is marked in the file, and the test fails if a marked difference goes away.

| situation | the Go client and the SDK | the others |
|---|---|---|
| A hedge is refused as `overloaded`. | They first wait 500 ms there for the earlier send's receipt. | The load and the shoppers send through the next node at once. So under overload they send more than real clients would. |
| An accepted send is neither executed nor dropped, and there is no hedge left. | They wait for the verdict. | The shoppers send again after 1.5 s. |
| A purchase is revoked, but its send may still execute. | They wait for the verdict. | The shoppers send again at once. So a drill's waits after a revocation may be shorter than a real client's. |

We mended none of them. Each cure means teaching a copy to ask questions, and would change what earlier benchmarks and drills can be compared with.

The cases leave some things out: subscriptions, backed-up connections, connections that close, the choice of lane, and the last seconds of a purchase's life. The copies' own tests remain for those.
They also tell the load at once that a node is stale, whereas a real load learns that from a probe, up to a second later.

### A crash in the race detector

Under the race detector, our first player crashed the test program within some dozens of runs, inside ThreadSanitizer. In a `synctest` bubble, Go 1.26.8 runs a timer that is already due
on the goroutine that sets it, but with one context of the detector for the whole bubble. So two goroutines that call `time.AfterFunc(0, f)` at once can share that context.
The player now waits at least a nanosecond, and 200 runs each of the client's and the load's cases passed.

## The Go client in the load

Scripted nodes show only the differences that somebody thought of. So `--go-client-percent` hands a share of a shipped load's purchases to `Client.Pay`. Its default is 0, so that runs stay comparable.

The checker must know of every send, also of one that the client has stopped waiting for. Reading them off the connection would have meant decoding TLS, WebSocket frames and the compact encoding a second time.
A field in `client.Config` would have been a public promise made for our own benchmark. So two hooks travel in the context, and their package, `internal/clienttrace`, is internal.

The first runs showed a difference that no case has. These are 600 purchases on five validators, of which the first two vanish after a second, with one run for each seed on a busy machine.

| wait for 'paid', ms | seed | p50 | p99 | longest |
|---|---|---|---|---|
| shipped wallets | 3 | 117 | 276 | 2,325 |
| | 4 | 117 | 1,626 | 1,662 |
| | 5 | 113 | 1,600 | 3,120 |
| all by the Go client | 3 | 120 | 728 | 4,602 |
| | 4 | 119 | 3,146 | 3,506 |
| | 5 | 115 | 3,146 | 4,778 |

No run lost a purchase or had a violation. In the histories, a shipped wallet that does not hedge moves on after 1.5 s at each vanished node. The Go client's slowest purchases have about 4.5 s between two sends.
That fits 1.5 s of patience with the first node, and then the 3 s that it allows for connecting to the second. We inferred that from the times, and did not trace it. The load's connections are already open, so it never pays that price.
**Figures for shipped clients may therefore understate a real client's longest waits when several of its nodes vanish together.** These clients each make only 20 purchases a second, so their budget for hedges is small. We have not changed the client.

## Seeds that guarded nothing

The test's own comment warned that a seed tells another story once the protocol changes. We took out each of the fixes below, one at a time, and **all eight seeds still passed every time**.

Searching for new seeds would have lasted until the next change. A planted bug survives changes, but these bugs showed in about one run of 100,000, which is too rare to hunt in a test.
So each cause is now staged directly, and each test fails with its fix taken out.

| seed | cause | test |
|---|---|---|
| 35988, 46020 | A follower waited for entries that it was too far behind to ask for. | `TestAFollowerThatIsFarBehindRefusesAnAppendAtOnce` |
| 71992 | A candidate's fitness changed while the others were ranking it. | `TestACandidateStaysAsFitAsItWasUntilItsCampaignIsSynced` |
| 21576 | The runner-up did not wait for a distant best candidate. | `TestTheRunnerUpWaitsForTheBestCandidateHoweverFarAwayItIs` |
| 62312 | A proposer learnt too late of sub-blocks that were queued on one link. There were two fixes. | `TestAProposerGetsFromOthersWhatIsQueuedOnItsLinkFromTheOwner`, once for each |
| 22800 | A follower left a long tail to history, although nobody had locked it. | `TestAFollowerAsksForTheSubBlocksOfALongTailThatNobodyHasLocked` |
| 54568 | The gaps between certificates grew each time that history was passed on. | `TestARunThatBeginsBetweenCertificatesEndsAtTheFirst`, which came with the fix |
| 93052 | The simulator's wallets kept the time from before a cold start. | `TestWalletsTakeTheVotersTimeAfterAColdStartThatOneValidatorMissed` |
| from the same sweep as 21576 | After a lost answer with history, all later ones were ignored. | `TestASourceIsToldOnceToGoBackToAnAnswerThatWasLost` |

These tests hold the cause, and not the whole failure: the first shows that the refusal comes at once, and not that a proposer would otherwise be deposed. Finding new causes is still the work of the sweeps.
Seed 62312 had a third fix, by which a proposer asked without the usual delay. That rule has since been replaced, so there was nothing to take out.
