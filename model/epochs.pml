/*
 * The first start, and rejoining on an old or an empty disk, together with one change of epoch.
 * README.md says what is left out.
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
 *   FAULTY, FAULTS     whose disks may be lost, as a bit mask, and how often in all
 *   DISK               what takes a lost disk's place: OLD, EMPTY, or AGAIN for an empty one whose operators wrongly
 *                      order a first start. With OLD the chain is running already, and otherwise it has yet to start.
 * and any of these to put a known mistake back:
 *   FIRST_RULE         assume that only an eighth of the disks are old, as commit 2e989bc did
 *   NO_LOG_CHECK       let a restarted validator support a candidate by its own log alone
 *   FINISH_AFTER_BASE  finish rejoining in an epoch that may have ended before the restart
 *   KEEP_FENCE         carry the fence of an unfinished rejoining into the next epoch
 *   ALL_ANSWER         go on without an order if everyone answers, as commit 7961096 did
 *   FIRST_PROVES       take a disk for proven once it holds the order for a first start
 *   ALWAYS_CARRY       stay rejoined in the next epoch without having confirmed anything
 *   BASE_CARRIES       stay rejoined in the next epoch if one holds its base, however that came
 *   NO_BASE_NEEDED     be a witness and a voter in an epoch without having locked its base
 */

#define OLD   0
#define EMPTY 1
#define AGAIN 2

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
/* Of those that have not, whose disks count as proven. Only a mistake puts any here: recovery.pml has the markers. */
byte proven;
/* Who has seen a lock form by votes from above its fence. */
byte confirmed;

/* What has been said. Signed messages outlive their sender's disk. */
byte opened[2];       /* each epoch's latest open round */
short blocks[ROUNDS]; /* the blocks in each round's leader's log, each named by the round that made it; 0 if it had no leader */
byte voters[ROUNDS];
short bases;          /* the blocks that carry the change of epoch */
short locked;         /* the longest locked chain */

byte old;             /* the validators whose disks have forgotten something, until they have rejoined */
byte again;           /* the founders who all got the order for a first start again, and so may run a second chain in the first epoch */
short second;         /* that chain's blocks */
byte strayed;         /* who has locked one of them */
byte faults;

hidden byte i, set, counted, enough, supporters, w;

#define MINE          round[me]
#define MY_EPOCH      EPOCH(MINE)
#define BASE_IN(r)    (blocks[r] & bases)
#define HAS_BASE(v)   ((BASE_IN(tip[v]) & locked) != 0)
#define HOLDS_BASE    HAS_BASE(me)
#define ON_SECOND     (MY_EPOCH == 0 && HAS(again, me))
#define HAS_ENTRY(v)  (tip[v] != 0 || EPOCH(round[v]))
#define NO_CHAIN      ((THOSE(HAS_ENTRY) & OLD_SET) == 0)
#define GROWN         (DISK != OLD && locked >> FIRST != 0)
#define IN_EPOCH(v)   (EPOCH(round[v]) == MY_EPOCH && HAS(MEMBERS(MY_EPOCH), v))
#define MAY_JOIN(v)   (IN_EPOCH(v) && TAKES_PART(v) && fence[v] != 0 && round[v] >= fence[v])
#define SYNCED(v)     (IN_EPOCH(v) && round[v] >= MINE)
#define UP_TO_I(v)    (IN_EPOCH(v) && round[v] <= i)
#define COVERED(v)    (IN_EPOCH(v) && round[v] >= fence[w] && tip[v] <= tip[me])

#ifdef NO_BASE_NEEDED
#define TAKES_PART(v) true
#else
#define TAKES_PART(v) (!EPOCH(round[v]) || HAS_BASE(v))
#endif

/* Evidence.Check: the operators give the order whenever it would be taken. It names the latest epoch whose base is locked. */
#ifdef ALL_ANSWER
#define ORDERED true
#else
#define ORDERED (MY_EPOCH == 1 || !(locked & bases) || THOSE(HAS_BASE) & OLD_SET || again)
#endif

#if defined(ALWAYS_CARRY) || DISK == OLD
#define CARRIES true
#elif defined(BASE_CARRIES)
#define CARRIES (HAS(confirmed, me) || HOLDS_BASE)
#else
#define CARRIES HAS(confirmed, me)
#endif

#ifdef FIRST_RULE
#define REMEMBER (SIZE(counted & rejoined) > MINORITY(MY_EPOCH) || SIZE(counted) - (COUNT(MY_EPOCH) + 7) / 8 > MINORITY(MY_EPOCH))
#else
#define REMEMBER (SIZE(counted & rejoined) > MINORITY(MY_EPOCH) || SIZE(counted & (rejoined | proven)) >= QUORUM(MY_EPOCH))
#endif

#ifdef FINISH_AFTER_BASE
#define MAY_HAVE_ENDED false
#else
#define MAY_HAVE_ENDED (MY_EPOCH == 0 && BASE_IN(MINE) && BASE_IN(MINE) < BIT(fence[me]))
#endif

/* The three testimonies of package recovery: does every majority that ever was include a witness in the set who remembers? */
inline weigh() {
	counted = set & THOSE(TAKES_PART);
	enough = REMEMBER || set == MEMBERS(MY_EPOCH) && ORDERED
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

/* Raft's rule, and maySupport: unless w is sure of its disk, our log must also cover those of enough witnesses past its fence. */
inline askForSupport() {
	set = THOSE(COVERED);
	weigh();
#ifdef NO_LOG_CHECK
	enough = true;
#endif
	supporters = supporters + (MAY_JOIN(w) && round[w] == MINE && tip[w] <= tip[me] && (HAS(rejoined | proven, w) || enough))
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
		second = second | (ON_SECOND -> BIT(MINE) : 0);
		bases = bases | (changesEpoch -> BIT(MINE) : 0);
		follow()
	:: else
	fi;
	skip
}

inline lock(chain) {
	if
	:: ON_SECOND /* nobody can prevent that chain, so it does not count */
	:: else ->
		assert((chain & locked) == chain || (chain & locked) == locked); /* otherwise the chain has forked */
		locked = locked | chain
	fi;
	skip
}

inline finishRejoining() {
	if
	:: !MAY_HAVE_ENDED ->
		rejoined = rejoined | BIT(me);
		fence[me] = 1;
		proven = proven & ~BIT(me);
		old = old & ~(ON_SECOND -> 0 : BIT(me))
	:: else
	fi;
	skip
}

/* Takes the leader's log, and votes for it. */
inline follow() {
	printf("validator %d votes in round %d for the blocks %d, as a bit mask\n", me, MINE, blocks[MINE]);
	tip[me] = MINE;
	voters[MINE] = voters[MINE] | BIT(me);
	if
	:: SIZE(voters[MINE]) >= QUORUM(MY_EPOCH) -> lock(blocks[MINE]); voters[MINE] = ALL /* who voted no longer matters */
	:: else
	fi;
	finishRejoining()
}

/* certify: it counts the votes for the block that it last voted for. */
inline confirm() {
	printf("validator %d sees the lock of round %d form\n", me, tip[me]);
	confirmed = confirmed | BIT(me);
	strayed = strayed | (blocks[tip[me]] & second -> BIT(me) : 0)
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

/* enterEpoch: a rejoined validator stays so if the chain has borne that out, and any other looks for a fence again. */
inline enter() {
	printf("validator %d enters the second epoch\n", me);
	if
	:: !CARRIES -> rejoined = rejoined & ~BIT(me); proven = proven & ~BIT(me)
	:: else
	fi;
	confirmed = confirmed & ~BIT(me); /* there is no third epoch for it to matter in */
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

/* The validator starts on a copy of its disk from round 0, or on an empty one. */
inline forget() {
	printf("validator %d loses its disk\n", me);
	faults++;
	MINE = 0;
	tip[me] = 0;
	fence[me] = 0;
	rejoined = rejoined & ~BIT(me);
	old = old | BIT(me);
#if DISK != OLD
	proven = proven & ~BIT(me);
	confirmed = confirmed & ~BIT(me);
	strayed = strayed & ~BIT(me);
	again = (DISK == AGAIN && GROWN && NO_CHAIN -> OLD_SET : again)
#endif
}

/*
 * The promise: a majority of each epoch survives with its disks. But once the second epoch has locked
 * a block, any number of the first epoch's validators may come back with empty ones.
 */
#define MAY_FORGET   (HAS(FAULTY, me) && faults < FAULTS && (GROWN || SIZE((old | BIT(me)) & OLD_SET) <= MINORITY(0)) \
                      && (NEW_SET == 0 || SIZE((old | BIT(me)) & NEW_SET) <= MINORITY(1)))
#define MAY_CAMPAIGN (blocks[MINE] == 0 && MAY_JOIN(me))
/* The leaders of the first chain died with their disks, before a second could begin. */
#define MAY_FOLLOW   (blocks[MINE] != 0 && tip[me] < MINE && MAY_JOIN(me) && (!ON_SECOND || HAS(second, MINE)))
#define MAY_CONFIRM  (DISK != OLD && NEW_SET != 0 && MY_EPOCH == 0 && HAS(rejoined & ~confirmed, me) && voters[tip[me]] == ALL \
                      && (!ON_SECOND || HAS(second, tip[me])))
#define MAY_FETCH    ((locked & bases) && !HOLDS_BASE && !HAS(strayed, me))

proctype validator(byte me) {
end:
	do
	:: d_step { MAY_FORGET -> forget() }
#ifdef FIRST_PROVES
	:: d_step { NO_CHAIN -> proven = proven | BIT(me) }
#endif
	:: d_step { MY_EPOCH == 0 && HAS(NEW_SET, me) && (locked & bases) -> enter() }
	:: d_step { MY_EPOCH == 1 && MAY_FETCH -> startFromBase() }
	:: d_step { ON_SECOND && MAY_FETCH -> startFromBase(); enter() } /* it hears of the epoch only by being sent the history */
	:: d_step { MAY_FOLLOW -> follow() }
	:: d_step { MAY_CONFIRM -> confirm() }
	:: d_step { MAY_CAMPAIGN && MINE <= CHANGE_BY && !BASE_IN(tip[me]) && !ON_SECOND -> campaign(true) }
	:: d_step { MAY_CAMPAIGN && (MY_EPOCH == 0 || HOLDS_BASE) -> campaign(false) }
	:: d_step { fence[me] == 0 && IN_EPOCH(me) -> findFence() }
	:: d_step { MINE < opened[MY_EPOCH] && IN_EPOCH(me) -> sync(MINE + 1) }
	od
}

/* Block 0 is the genesis. The first epoch's validators are either running, or about to make their first start. A joiner has not rejoined. */
init {
	byte v;
	atomic {
		blocks[0] = BIT(0);
		locked = BIT(0);
		opened[0] = 1;
		opened[1] = FIRST;
		rejoined = (DISK == OLD -> OLD_SET : 0);
		for (v : 0 .. N - 1) {
			fence[v] = HAS(rejoined, v);
			if
			:: HAS(OLD_SET | NEW_SET, v) -> run validator(v)
			:: else
			fi
		}
	}
}
