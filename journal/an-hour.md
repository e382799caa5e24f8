# An hour at 100,000 payments a second

**The question for separate hosts.** Do waits, memory and files stay flat for an hour at 100,000 payments a second, and is every answer right?
[Two tries](a-countrys-accounts.md#what-went-wrong) on our 32-core machine starved beside its other work, and a quiet one can be had for only a quarter of an hour.
The smallest network that answers it has three validators and two read nodes, with two hosts of load and one that verifies the chain.
