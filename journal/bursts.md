# Bursts: know the link's speed before the burst

## The question for separate hosts

One machine shows little of this fault: five validators there had a p99 of 428 ms with a trace that took 3,301 ms on 40 hosts. And 40 validators at 25,000 a second do not fit on 32 cores.
So only 40 hosts can answer this. Do probes find a steady speed on real, busy links? Do bursts then stay under 250 ms, and is an overload shed without drops?
