# From the door to the shop at 250,000 a second

**The question for separate hosts.** A partial block of 10,000 payments takes 4 ms to execute in a benchmark, and took 16 ms, with a p99 of 100, on the first 40 hosts.
One 32-core machine is saturated at that rate, so every step waits for a processor there. What do the steps wait for on hosts that have cores to spare?

A second question: once the shops of a site no longer share one host, what limits the chain at 200,000 and 250,000 a second?
