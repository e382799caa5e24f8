# A hot lane ran its own link so full that it dropped payments

> Area: load.

**Found by** the simulator: `kestrel sim --weather overload-uplink` failed 1 to 7 seeds of 300, whatever else had changed. It has no script.

**How it showed.** One lane outgrew its link. For half a second its sub-blocks were 100 to 110 ms late, and it refused nothing. Then repairs filled the link, and 38 accepted payments missed their block.

**Cause.** A hot lane was allowed 50 ms more lateness than others, which is about where its link is full.

**Fix.** It is allowed 25. In 300 seeds that dropped nothing. Nor did 0, but then three seeds of `hot-lane` carried too little, against one.

**Cost.** A hot lane on a thin link begins to refuse a little earlier.

**Test.** `TestAHotLaneIsLimitedBeforeItsLinkIsFull`.
