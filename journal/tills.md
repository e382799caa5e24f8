# Ten million tills

**The question for separate hosts.** 400 read nodes need about 190 cores at 100,000 payments a second, so no one machine can say whether a tree of them
stays within 300 ms through a proposer's death.
