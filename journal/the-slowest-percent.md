# Where the slowest 1% of payments wait

## The question

On 40 eight-core hosts the p99 of 'paid' was 304 ms at 100,000 a second and 2,416 at 250,000, while the validators had cores to spare.
One machine runs out of processors at 100,000, and so cannot show what the steps wait for beyond that. At which step do the slowest payments wait, and how much of that is fresh memory or garbage collection?
Ten validators in five regions do the same work for each payment as forty, so we trace those.

The second question is what the cures gain there, the reserve by itself too, and what a step, an overload and a flood then cost.
