# Model checking old disks and epochs

> Area: testing. Rejoining and the change of epoch in spin, and what had to be left out for it to finish.

**The problem.** The first rule for rejoining passed the simulator and still forked the chain, because no schedule that the simulator drew restored enough disks behind the right
partition. The change of epoch adds new ways to forget a promise. We wanted every order of events on a small network. [model/](../model) has the result.

**The tool.** Spin compiles a model to C and searches it exhaustively, and Debian packages it. Quint was not tried: without Java it only samples runs, which the simulator already does.

**Making it finish.**

| version | three validators, two restarts |
|---|---|
| Elections vote by vote, the set of who has synced each round, and four kinds of restart, to any earlier state | unfinished after 20 million states, with 4 rounds |
| Elections in one step, and only the worst restart | 2.4 million states in 4 s, with 5 rounds |

The first version also did not find the known fork among five validators in 15 million states. The second finds it in under half a million.
It pays for that in reach: with the fence lowered from two rounds to one it finds no fork, so it does not vouch for that margin.

**What it found.** No flaw in the rules as designed. It confirmed that two of them are needed: a validator must not finish rejoining in an epoch that may have ended before
its restart, and must not carry its fence into the next. Both forks were found when two of three validators are replaced at once. That is because enough
validators must stay behind in the old epoch to serve as witnesses, while a majority of the new one runs without them.
