# Validators that limp

## A thin proposer

In seed 19 of `thin-uplinks`, v2's uplink shrank as its turn began. The others gave up on it after 60 ms, rightly. But its one partial block had reached nobody, so its log was the longest, and it campaigned to succeed itself.
That split the vote, which cost a timeout of 460 ms. It then won the next round, and proposed 1,653 payments that it had to serve over the same link. Nothing was locked for 1.18 s, and every lane closed.

The rule for a *choked* proposer would have passed it over, but asked that the partial block name its own lane and be 230 ms old. A failover by pulses is over before that.
The longest log is preferred only so that nothing shown is revoked, and a proposer shows nothing that no peer has. So both conditions are gone: a deposed proposer is choked if it has a tail that no peer has and that it has not shown.

In seed 19 the gap between locks fell to 0.33 s. Of the first 100 seeds of that weather, 8 broke a promise before, and 6 after: seeds 19 and 42 pass. The judge's list of known causes was then empty, and is deleted.
