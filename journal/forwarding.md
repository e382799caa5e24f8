# Forwarding a payment so that it is decided once, and its answer comes back

> Area: clients. A forwarded payment is decided once, and its answer survives a change of key or of upstream.

**The problem.** A node passes a payment for another lane on to that lane's owner. Independent reviews found three faults on that way, and a test reproduced each.

1. **A change of key lost sends.** An outside client got `outcome_unknown` for 83 of 4,741 sends over 14 changes, of which 44 executed. The new key gets new connections, and the old ones are closed with whatever they hold, requests and answers alike.
   With three validators in three regions and a send every 4 ms, each of five changes lost five or six.
2. **A read node that moved to another upstream lost answers.** It closed the old link at once.
3. **A refused payment could execute.** While TCP is down a request goes by datagram. A packet that 32 later messages had overtaken began its message anew, and the owner put the second copy to its lane like any other.
   So it could refuse the first, and accept the second. That broke promise 8.

The first two invite sending again, and the third shows what that risks. So the rule is that **a send is decided once, and only one that can be recognised as a repeat is ever sent again.**

## Between validators

These options were weighed on paper, and only the last was built.

| option | trouble |
|---|---|
| Let the old connection drain beside the new one | It adds states to the transport, and cures only planned changes. A connection that breaks loses just as much. |
| Send again, and rely on the lane, which gives a replayed payment its earlier acceptance | The lane remembers no refusals. And a copy that arrives after the last slot is accepted afresh, so a send that was reported dropped could take effect. |
| Have the lane remember every refusal until the purchase expires | A flood would fill that memory, and `later` promises that the same bytes may work next time. |
| Send again on a timer | It doubles the traffic on a full link, where TCP has lost nothing. |
| Number the requests, repeat the open ones on each new connection, and remember the answers at the owner | Chosen. It is the usual at-most-once remote call. [The network](../internal/transport/README.md#forwarded-payments) has the rules. |

The owner remembers a window of numbers, and not a span of time. With a time, a pause between two copies would outlast the memory, and safety would depend on a clock.

An owner that restarts between two copies decides twice, and nothing short of a write to its disk could prevent that. So the sender believes only the answer to its last copy, and turns a refusal of a repeated request into `outcome_unknown`.
That is more cautious than necessary: at a change of key, a send that was in flight and is truly refused is reported as unknown.

The datagram's assembler was mended too. It now ignores a packet that is older than the messages that it has forgotten.

## From a read node

The next upstream is another path, on which the owner could not recognise a repeat. So a read node sends nothing again. It keeps the old link open until its payments have had their answers, or their 1.5 s.

**A wrong guess.** I expected that a read node which had found a nearer upstream closed the old link as a spare, and meant to keep the prompt closing of links that had fallen silent. Counting in the tree's simulation showed the opposite.
Of about 3,000 links that were closed within 100 ms of being the upstream, 2,703 had fallen silent, 286 had lied, and none that I could read was a spare. And a stall of a fifth of a second, such as one retransmission, counts as silence.
The outside client saw this fault only twice, so we cannot be sure that this was its cause.

**The cost.** If the upstream really has vanished, the sends in flight are now told `outcome_unknown` after 1.5 s, and no longer when the read node moves. Clients that hedge have gone elsewhere long before. An Ethereum wallet, or a client with hedging turned off, waits for it.
