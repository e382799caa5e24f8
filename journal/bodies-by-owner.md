# Who sends the bodies

> Area: consensus. Sub-blocks go from their owner to everyone, not through the proposer. Both were built.

A sub-block's owner can send it to all 39 others, or only to the proposer, who sends it on. The second has
far fewer links in use. Both were built, and commit 757c055 holds the loser, behind `KESTREL_TRIAL={"ViaProposer":true}`.
They ran at [full size](hosts-before-0.2.md) at commit f5bc9b2, 25,000 payments a second for 40 s.

| bodies sent | paid p50, p99 | final p99 | dropped | longest silence | a validator's CPU |
|---|---|---|---|---|---|
| by their owner, twice | 140, 237 and 141, 236 ms | 613 ms | 0 | 404 and 1,061 ms | 30.1 and 30.5 µs |
| through the proposer | 171, 606 ms | 740 ms | 959 | 1,179 ms | 30.1 µs |

(A silence is the worst at any one of 300 read nodes.) The run through the proposer failed its check,
for those drops and for 243 refusals, with no fault injected.

It saves no processor time, since every validator checks every signature either way. It moves that work to the
worst moment: the checks cannot begin until the partial block has been cut, and all 2,500 are then between it and the vote.
The proposer must also send about 16 MB for each partial block, over links that have been nearly idle for the
20 s since its last turn. I did not measure how the loss divides between those two.

The rival was a plain one. It could have sent bodies on as they came, or along a tree. Either adds a hop to what
sending by the owner does in one, at a cost of 4 MB/s for each validator, so I did not pursue them.

## One link is enough to lose a sub-block

Sending by the owner has a weakness, which only the separate hosts showed. In a run at 29e382d one sub-block of
seven payments was dropped, five seconds before any fault was injected. It was the last of its slot, so it had 500 ms to
reach one particular proposer. Its owner answered wallets within 10 ms before and after, the lane's next sub-block was included,
and no validator logged anything. What fits is one stalled TCP connection: two retransmission timeouts make 600 ms.
That is an inference, since no packets were captured.

The proposer asked for missing sub-blocks, but only from their owner, over that same link. Now, when an owner has been quiet for
180 ms, it asks the other validators in turn for the lane's next sixteen (39a5888). A test cuts one owner off from
two successive proposers. It dropped the payment before the change, and finalizes it now. A lane that has sent nothing since
its validator started is not covered, because nobody can guess its next mark.

The half-hour run, made before the change, lost sends in the same way three times. After it I cut one validator off from eight others
for 20 s, at full size and c52d295, and did not tell the checker. It reported 81 sends dropped, all in one second.
The asking stops 1.9 s after an owner was last heard, when a dead one's sub-blocks have all lapsed, so it bridges a stall and not
a lasting cut. That run therefore does not show whether the cure works on real links. Another half hour would.

The limit had no reason but thrift, and is gone (c725a3c). The same 20 s cut then dropped nothing, and neither did a second half hour.
Validators now log when a peer has been silent for over 300 ms, and that run logged 214 such silences of up to 1.1 s. So the links do stall.
