/*
 * Seals: see docs/seals.md, and README.md beside this file.
 *
 * Raft is taken to be broken: an honest validator may lock any child of its lock. So the chain is this tree.
 *
 *     root ── a1 ── a2            epoch 0
 *       │      └─── r1            epoch 2, after a restart whose base is a1
 *       └──── b1 ─┬─ c1           epoch 1, after a change of validators whose base is b1
 *                 └─ c2
 *
 * OLD_SET and NEW_SET are the honest members of epoch 0, and of the other two. Each committee also has LIARS members,
 * who sign everything and report nothing. Up to LOST disks come back empty. With WAIVER, the operators waive the handover to epoch 1, and the tree has only a1, b1 and c1.
 * Without REPORTS there is no successor, and so no need for the second round: the larger settings check only the pledges.
 */
#define N 7
#define BLOCKS 7
#define ROOT 0
#define A1 1
#define A2 2
#define B1 3
#define C1 4
#define C2 5
#define R1 6

#define parent(b) (b == A2 || b == R1 -> A1 : (b == C1 || b == C2 -> B1 : ROOT))
#define epochOf(b) (b == R1 -> 2 : (b == C1 || b == C2 -> 1 : 0))
#define baseOf(e) (e == 1 -> B1 : A1)
#define extends(b, a) (b == a || a == ROOT || parent(b) == a)

#define one(v) (1 << (v))
#define ones(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1) + ((s) >> 5 & 1) + ((s) >> 6 & 1))
#define members(e) (e == 0 -> OLD_SET : NEW_SET)
#define signers(s, e) (ones((s) & members(e)) + LIARS)
#define majority(s, e) (2 * signers(s, e) > signers(255, e))
#ifdef MINORITY
#define waived(s) (2 * (signers(s, 0) + 1) > signers(255, 0)) /* a mistake: one vote less than a majority */
#else
#define waived(s) majority(s, 0)
#endif
#ifdef MAJORITY
#define enough(s, e) majority(s, e)
#else
#define enough(s, e) (3 * signers(s, e) > 2 * signers(255, e)) /* Committee.Supermajority */
#endif

/* Each validator's disk: its lock, the latest epoch that it knows of, and the block of its latest supermajority of pledges. */
byte lock[N], known[N], saved[N], stopped;
/* Who has signed what. A signature outlives its signer's disk. */
byte pledged[BLOCKS], sealed[BLOCKS], handed[3];
/* What the operators have heard. */
byte reporters, shownBlocks, shownEpochs = 1;
byte lost;
/* Which epochs may seal, and which blocks have a supermajority of pledges, and of seals. All follow from the rest. */
byte open = 1, isPledged, isSealed;
hidden byte i, j, from, fits;

/* SealProof.Verify, for a client that liars show all that has been signed. */
inline derive() {
	for (i : 1 .. 2) {
		if
#if defined(NO_HANDOVER)
		:: true -> open = open | one(i)
#elif defined(SEALED_BASE)
		:: enough(sealed[baseOf(i)], 0) -> open = open | one(i)
		:: else
#else
		:: enough(handed[i], 0) || WAIVER == i && waived(handed[i]) -> open = open | one(i)
		:: else
#endif
		fi
	}
	for (i : 1 .. BLOCKS - 1) {
		j = epochOf(i);
		if
		:: open & one(j) && enough(pledged[i], j) -> isPledged = isPledged | one(i)
		:: else
		fi;
		if
		:: open & one(j) && enough(sealed[i], j) -> isSealed = isSealed | one(i)
		:: else
		fi
	}
}

/* Source.CheckReports. */
inline checkReports() {
	from = (shownBlocks & one(R1) -> 2 : (shownBlocks & (one(C1) | one(C2)) -> 1 : 0));
	fits = true;
	for (i : from .. 2) {
#if defined(ONE_EPOCH_REPORTS)
		fits = fits && (i != from || enough(reporters, i))
#elif defined(FEW_REPORTS)
		fits = fits && (!(shownEpochs & one(i)) || signers(reporters, i) >= signers(255, i) - 2)
#else
		fits = fits && (!(shownEpochs & one(i)) || enough(reporters, i))
#endif
	}
}

#define lineage(b) (one(ROOT) | one(parent(b)) | one(b))

/* All pledged blocks lie on one chain, the sealed ones are among them, and every base that Source.Keeps allows has all of those. */
inline check() {
	derive();
	checkReports();
	for (i : 0 .. BLOCKS - 1) {
		for (j : 1 .. BLOCKS - 1) {
			assert(!(isPledged & one(i)) || !(isPledged & one(j)) || extends(i, j) || extends(j, i))
		}
		assert(!fits || shownBlocks & ~lineage(i) || !(isSealed & ~lineage(i)))
	}
	assert(!(isSealed & ~isPledged))
}

#ifdef REPORTER_GOES_ON
#define runs(v) true
#else
#define runs(v) (!(stopped & one(v)))
#endif

#ifdef PLEDGE_AFTER_HANDOVER
#define inEpoch(v, b) (known[v] == epochOf(b) || epochOf(b) == 0)
#else
#define inEpoch(v, b) (known[v] == epochOf(b))
#endif

#ifdef ONE_ROUND
#define mayKeep(v) (enough(sealed[lock[v]], known[v]))
#else
#define mayKeep(v) (enough(pledged[lock[v]], known[v]))
#endif

/* Sealer.followChain, a sync, and signDurable. */
inline pledge(b) {
	d_step {
		runs(v) && lock[v] == parent(b) && inEpoch(v, b) ->
		printf("validator %d locks and pledges block %d\n", v, b);
		lock[v] = b;
		pledged[b] = pledged[b] | one(v) & members(epochOf(b));
#ifdef ONE_ROUND
		sealed[b] = pledged[b];
#endif
		check()
	}
}

/* Sealer.mayHandOver, a sync, and signDurable. */
inline handOver(e) {
	d_step {
#ifdef HANDOVER_FROM_BEYOND
		runs(v) && known[v] == 0 && extends(lock[v], baseOf(e)) ->
#else
		runs(v) && known[v] == 0 && lock[v] == baseOf(e) ->
#endif
		printf("validator %d learns of epoch %d, and hands over\n", v, e);
		known[v] = e;
		handed[e] = handed[e] | one(v) & OLD_SET;
		check()
	}
}

proctype validator(byte v) {
end:	do
	:: pledge(A1)
	:: pledge(B1)
	:: pledge(C1)
	:: handOver(1)
#if !WAIVER
	:: pledge(A2)
	:: pledge(C2)
	:: pledge(R1)
	:: handOver(2)
#endif
	:: d_step { /* Sealer.count, a sync, and signDurable. */
		REPORTS && runs(v) && saved[v] != lock[v] && known[v] == epochOf(lock[v]) && open & one(known[v]) && members(known[v]) & one(v) && mayKeep(v) ->
		printf("validator %d saves the pledges for block %d, and seals it\n", v, lock[v]);
#ifndef SEAL_UNSYNCED
		saved[v] = lock[v];
#endif
		sealed[lock[v]] = sealed[lock[v]] | one(v);
		check()
	}
	:: d_step { /* ReportOf. */
		REPORTS && !(reporters & one(v)) ->
		printf("validator %d stops, and reports block %d and epoch %d\n", v, saved[v], known[v]);
		stopped = stopped | one(v);
		reporters = reporters | one(v);
		shownBlocks = shownBlocks | one(saved[v]) & ~one(ROOT);
		shownEpochs = shownEpochs | one(known[v]);
		lock[v] = (runs(v) -> lock[v] : ROOT); /* Nothing reads the rest again, so this only saves states. */
		known[v] = (runs(v) -> known[v] : 0);
		saved[v] = (runs(v) -> saved[v] : ROOT);
		check()
	}
	:: d_step {
		lost < LOST && (lock[v] != ROOT || !runs(v)) ->
		printf("validator %d loses its disk\n", v);
		lost++;
		lock[v] = ROOT;
		known[v] = 0;
		saved[v] = ROOT;
		stopped = stopped & ~one(v)
	}
#ifdef PLEDGE_UNSYNCED
	:: d_step {
		lock[v] != saved[v] && known[v] == epochOf(lock[v]) ->
		printf("validator %d crashes\n", v);
		lock[v] = parent(lock[v])
	}
#endif
	od
}

init {
	byte v;
	atomic {
		for (v : 0 .. N - 1) {
			if
			:: (OLD_SET | NEW_SET) & one(v) -> run validator(v)
			:: else
			fi
		}
	}
}
