/*
 * Rejoining on an old disk, together with one change of epoch. README.md says what is left out.
 *
 * Each validator is a process. Messages are never lost or withdrawn, but nobody has to act on one,
 * which covers every delay and partition. The one property is asserted in lock(): all locked blocks
 * lie on one chain.
 *
 * Set these with -D:
 *   OLD_SET, NEW_SET   the validators of the two epochs, as bit masks; NEW_SET 0 means no change
 *   OLD_ROUNDS         the first epoch has rounds 0 to this
 *   NEW_ROUNDS         how many rounds the second has
 *   CHANGE_BY          the last round whose leader may propose the change
 *   FAULTY, FAULTS     whose disks may be restored, as a bit mask, and how often in all
 * and any of these to put a known mistake back:
 *   FIRST_RULE         assume that only an eighth of the disks are old, as commit 2e989bc did
 *   NO_LOG_CHECK       let a restarted validator support a candidate by its own log alone
 *   FINISH_AFTER_BASE  finish rejoining in an epoch that may have ended before the restart
 *   KEEP_FENCE         carry the fence of an unfinished rejoining into the next epoch
 */

#define N      5
#define FIRST  (OLD_ROUNDS + 1) /* the second epoch's first round */
#define ROUNDS (FIRST + NEW_ROUNDS)
#define ALL    31

#define BIT(i)       (1 << (i))
#define HAS(set, i)  (((set) >> (i)) & 1)
#define SIZE(set)    (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define THOSE(test)  ((test(0)) | (test(1)) << 1 | (test(2)) << 2 | (test(3)) << 3 | (test(4)) << 4)
#define EPOCH(r)     ((r) >= FIRST)
#define MEMBERS(e)   ((e) -> NEW_SET : OLD_SET)
#define COUNT(e)     ((e) -> SIZE(NEW_SET) : SIZE(OLD_SET))
#define QUORUM(e)    (COUNT(e) / 2 + 1)
#define MINORITY(e)  (COUNT(e) - QUORUM(e))
#define LAST(e)      (OLD_ROUNDS + (e) * NEW_ROUNDS)

/* On each validator's disk. A leader adds one entry in its round, so that round names a whole log. */
byte round[N], tip[N];
/* In its memory: its fence, or 0 while it has none. Those in the set have rejoined. */
byte fence[N], rejoined;

/* What has been said. Signed messages outlive their sender's disk. */
byte opened[2];      /* each epoch's latest open round */
byte blocks[ROUNDS]; /* the blocks in each round's leader's log, each named by the round that made it; 0 if it had no leader */
byte voters[ROUNDS];
byte bases;          /* the blocks that carry the change of epoch */
byte locked;         /* the longest locked chain */

byte old;            /* the validators whose disks have forgotten something, until they have rejoined */
byte faults;

hidden byte i, set, sure, unsure, enough, supporters, w;

#define MINE          round[me]
#define MY_EPOCH      EPOCH(MINE)
#define BASE_IN(r)    (blocks[r] & bases)
#define HOLDS_BASE    (BASE_IN(tip[me]) & locked)
#define IN_EPOCH(v)   (EPOCH(round[v]) == MY_EPOCH && HAS(MEMBERS(MY_EPOCH), v))
#define MAY_JOIN(v)   (IN_EPOCH(v) && fence[v] != 0 && round[v] >= fence[v])
#define SYNCED(v)     (IN_EPOCH(v) && round[v] >= MINE)
#define UP_TO_I(v)    (IN_EPOCH(v) && round[v] <= i)
#define COVERED(v)    (IN_EPOCH(v) && round[v] >= fence[w] && tip[v] <= tip[me])

#ifdef FIRST_RULE
#define MAYBE_OLD ((COUNT(MY_EPOCH) + 7) / 8)
#else
#define MAYBE_OLD MINORITY(MY_EPOCH)
#endif

#ifdef FINISH_AFTER_BASE
#define MAY_HAVE_ENDED false
#else
#define MAY_HAVE_ENDED (MY_EPOCH == 0 && BASE_IN(MINE) && BASE_IN(MINE) < BIT(fence[me]))
#endif

/* testimony.missing: does every majority that ever was include a witness in the set who remembers? */
inline weigh() {
	sure = SIZE(set & rejoined);
	unsure = SIZE(set & ~rejoined);
	enough = set == MEMBERS(MY_EPOCH) || sure + (unsure > MAYBE_OLD -> unsure - MAYBE_OLD : 0) > MINORITY(MY_EPOCH)
}

/* Round r + 1 opens only after a majority has synced round r. Those with old disks may have, and forgotten. */
inline sync(r) {
	MINE = r;
	set = (THOSE(SYNCED) | old) & MEMBERS(MY_EPOCH);
	if
	:: MINE == opened[MY_EPOCH] && MINE < LAST(MY_EPOCH) && SIZE(set) >= QUORUM(MY_EPOCH) -> opened[MY_EPOCH]++
	:: else
	fi;
	skip
}

/* findFence, with the lowest fence that some set of witnesses allows. A higher one only forbids more. */
inline findFence() {
	i = MINE;
	do
	:: i + 2 <= LAST(1) && i <= LAST(MY_EPOCH) && fence[me] == 0 ->
		set = THOSE(UP_TO_I);
		weigh();
		fence[me] = (enough -> i + 2 : 0);
		i++
	:: else -> break
	od;
	printf("validator %d has the fence %d\n", me, fence[me])
}

/* Raft's rule, and maySupport: unless w has rejoined, our log must also cover those of enough witnesses past its fence. */
inline askForSupport() {
	set = THOSE(COVERED);
	weigh();
#ifdef NO_LOG_CHECK
	enough = true;
#endif
	supporters = supporters + (MAY_JOIN(w) && round[w] == MINE && tip[w] <= tip[me] && (HAS(rejoined, w) || enough))
}

/* No block follows a base in its own epoch: a later leader there only locks it. */
inline campaign(changesEpoch) {
	supporters = 0;
	for (w : 0 .. N - 1) {
		askForSupport()
	}
	if
	:: supporters >= QUORUM(MY_EPOCH) ->
		blocks[MINE] = blocks[tip[me]] | (MY_EPOCH == 0 && BASE_IN(tip[me]) -> 0 : BIT(MINE));
		bases = bases | (changesEpoch -> BIT(MINE) : 0);
		follow()
	:: else
	fi;
	skip
}

inline lock(chain) {
	assert((chain & locked) == chain || (chain & locked) == locked); /* otherwise the chain has forked */
	locked = locked | chain
}

/* Takes the leader's log, votes for it, and then does finishRejoining. */
inline follow() {
	printf("validator %d votes in round %d for the blocks %d, as a bit mask\n", me, MINE, blocks[MINE]);
	tip[me] = MINE;
	voters[MINE] = voters[MINE] | BIT(me);
	if
	:: SIZE(voters[MINE]) >= QUORUM(MY_EPOCH) -> lock(blocks[MINE]); voters[MINE] = ALL /* who voted no longer matters */
	:: else
	fi;
	if
	:: !MAY_HAVE_ENDED -> rejoined = rejoined | BIT(me); fence[me] = 1; old = old & ~BIT(me)
	:: else
	fi;
	skip
}

/* Drops what follows the base in the old epoch's log, or fetches the base. */
inline startFromBase() {
	tip[me] = 0;
	do
	:: BIT(tip[me]) != (locked & bases) -> tip[me]++
	:: else -> break
	od;
	skip
}

/* enterEpoch: a rejoined validator stays so, and any other looks for a fence again. */
inline enter() {
	printf("validator %d enters the second epoch\n", me);
	sync(FIRST);
#ifndef KEEP_FENCE
	fence[me] = HAS(rejoined, me);
#endif
	if
	:: HOLDS_BASE -> startFromBase()
	:: else
	fi;
	skip
}

/* The validator starts on a copy of its disk from round 0. */
inline restore() {
	printf("validator %d restarts on an old disk\n", me);
	faults++;
	MINE = 0;
	tip[me] = 0;
	fence[me] = 0;
	rejoined = rejoined & ~BIT(me);
	old = old | BIT(me)
}

/* The promise: a majority of each epoch survives with its disks. */
#define MAY_FORGET (HAS(FAULTY, me) && faults < FAULTS && SIZE((old | BIT(me)) & OLD_SET) <= MINORITY(0) \
                    && (NEW_SET == 0 || SIZE((old | BIT(me)) & NEW_SET) <= MINORITY(1)))
#define MAY_CAMPAIGN (blocks[MINE] == 0 && MAY_JOIN(me))

proctype validator(byte me) {
end:
	do
	:: d_step { MAY_FORGET -> restore() }
	:: d_step { MY_EPOCH == 0 && HAS(NEW_SET, me) && (locked & bases) -> enter() }
	:: d_step { MY_EPOCH == 1 && !HOLDS_BASE -> startFromBase() }
	:: d_step { blocks[MINE] != 0 && tip[me] < MINE && MAY_JOIN(me) -> follow() }
	:: d_step { MAY_CAMPAIGN && MINE <= CHANGE_BY && !BASE_IN(tip[me]) -> campaign(true) }
	:: d_step { MAY_CAMPAIGN && (MY_EPOCH == 0 || HOLDS_BASE) -> campaign(false) }
	:: d_step { fence[me] == 0 && IN_EPOCH(me) -> findFence() }
	:: d_step { MINE < opened[MY_EPOCH] && IN_EPOCH(me) -> sync(MINE + 1) }
	od
}

/* The old set is running, with block 0 locked. A joiner has not rejoined. */
init {
	byte v;
	atomic {
		blocks[0] = BIT(0);
		locked = BIT(0);
		opened[0] = 1;
		opened[1] = FIRST;
		rejoined = OLD_SET;
		for (v : 0 .. N - 1) {
			fence[v] = HAS(OLD_SET, v);
			if
			:: HAS(OLD_SET | NEW_SET, v) -> run validator(v)
			:: else
			fi
		}
	}
}
