# The whole target on separate hosts

## The questions

Forty eight-core validators need ten times the cores of one machine, and only separate hosts can lose power or a real link.

- Does 'paid' stay within 300 ms for ten minutes with every part of the target at once?
- What does each failure cost at 100,000 payments a second?
- What is the highest rate within 300 ms, and what happens at twice and four times that?

Eight hosts come first. They answer whether 60 million purchases, 100 million accounts and their check fit a host's 32 GiB of memory and its disk.
