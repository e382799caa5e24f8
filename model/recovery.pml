/*
 * Which disks may vote: anchors, markers, incarnations, cold starts and the freeze, and the end of a chain.
 * README.md says what is left out.
 *
 * It takes from epochs.pml that fences work. So in one step, any group of validators meets, elects its longest log, and locks
 * a block. All that matters of a log is then whether it holds its epoch's latest lock, and there is no limit on the number of blocks.
 * Nor is there a clock: whoever waits for a marker's lifetime outlasts just the markers that nobody has renewed meanwhile.
 *
 * Set these with -D:
 *   SET0, SET1, SET2   the validators of each epoch, as bit masks, or 0 if there is no such epoch
 *   FAULTY, FAULTS     who may have faults, as a bit mask, and how many in all, or ANY. Only the first three seats have second hosts.
 *   ANCHORS            who has an anchor, as a bit mask. With LOSE, each begins without, and may adopt one.
 *   KINDS              what may happen, as a sum of the kinds below
 * and any of these to put a mistake in:
 *   NO_ORDER           unproven disks go on by themselves if all answer
 *   ALL_BUT_ONE        in an even committee, the cold start does not wait for the last validator
 *   HALF_PROVEN        half of an even committee are enough witnesses if their disks are proven
 *   DISK_TRUST         the order is taken although most disks are empty
 *   NO_INCARNATIONS    a marker proves a disk although another host has had the seat
 *   NO_SIGHTINGS       a validator that has lost its disk does not ask its witnesses which incarnations they know of
 *   PROOF_CARRIES      a marker proves a disk even to a later committee, with other members
 *   NO_FREEZE          the validators may change just after a cold start
 *   FREEZE_NOT_TOLD    a validator that rejoins does not take the freeze from its witnesses
 *   FINISH_CHANGE      a cold start at once finishes a change that is in a log already
 *   LASTING_MARKER     a marker never expires
 *   EAGER_MARKER       a process renews its marker before it has rejoined
 *   SAME_ID            a successor keeps the chain's id, as the settlement of a fork did
 *   EARLY_EXPORT       a successor is exported from nodes that have not seen the end
 *   END_NOT_SAVED      a process that starts has forgotten the end
 *   ANCHOR_IN_IMAGE    an anchor goes back with its disk
 *   EAGER_ANCHOR       an adopted anchor is in force before its validator has rejoined
 *   HOST_KEEPS_PROOF   a host's marker still matches its disk while the validator has an anchor
 */

#include "table.h"

#ifndef ANCHORS
#define ANCHORS 0
#endif

#define CRASH  1   /* the process starts again, and finds its marker */
#define REBOOT 2   /* it finds none */
#define IMAGE  4   /* the host is restored to any earlier state */
#define WIPE   8   /* it comes back empty */
#define MOVE   16  /* the seat moves to its other host, which may still have a disk and a marker */
#define TWIN   32  /* the key runs on both hosts, which may fork the chain */
#define RUIN   64  /* even a majority may lose their disks */
#define END    128 /* the operators end the chain, and export a successor */
#define LOSE   256 /* an anchor is lost for good */
#define MAY(kind) (((KINDS) & (kind)) != 0)
#define ANY    255

/* Host v runs seat v at present, and host OTHER(v) is the one that the seat has left. */
#define SEATS    5
#define HOSTS    8
#define OTHER(v) ((v) + SEATS)
#define MOVERS   (MAY(MOVE | TWIN) -> FAULTY & 7 : 0)

#define BIT(i)       (1 << (i))
#define HAS(set, i)  (((set) >> (i)) & 1)
#define SIZE(set)    (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define ADD(set, s)  set = (set) | (s)
#define DROP(set, s) set = (set) & ~(s)
#define MEMBERS(e)   ((SET0 | SET1 << 5 | SET2 << 10) >> 5 * (e) & 31)
#define COUNT(e)     ((SIZE(SET0) | SIZE(SET1) << 3 | SIZE(SET2) << 6) >> 3 * (e) & 7)
#define QUORUM(e)    (COUNT(e) / 2 + 1)
#define MINORITY(e)  (COUNT(e) - QUORUM(e))

/* Each fact is a set of hosts. They are in one array, so that a move can carry them all. */
#define FACTS 28
byte fact[FACTS];
#define hasData       fact[0]        /* chainlog.Trust is at least DiskUnproven */
#define sure          fact[1]        /* at least DiskProven */
#define rejoined      fact[2]
#define level         fact[3]        /* the log holds all that is locked in the disk's epoch */
#define changing      fact[4]        /* and also a change of validators that is not locked */
#define frozen        fact[5]
#define ended         fact[6]
#define marked        fact[7]        /* it has a marker that has not expired. This is kept only for MOVERS. */
#define beforeFreeze  fact[8]        /* the markers that expire before the freeze ends */
#define inEpoch(e)    fact[9 + (e)]
#define supersede(h)  fact[12 + (h)] /* the disks that know of a later incarnation than that of host h */
#define beforeStart(v) fact[20 + (v)] /* the markers that expire before the process in seat v has run for a lifetime */
byte recent;    /* Report.MayHaveMoved, for the MOVERS. Any other seat is taken to have waited, which only allows more. */
byte anchored;  /* the seats whose anchors are in force */

/* What no validator can know. */
byte present;   /* the latest epoch whose base is locked. The operators know this much. */
bool begun;     /* it has locked a block of its own */
byte forgetful; /* the seats that have forgotten something, until they have rejoined */
bool forked;    /* a key that runs twice has forked the chain */
bool closed;    /* a successor was exported from a majority that has ended on every host with a marker */
byte faults;

byte group, seat; /* the choices of a step, and 0 between steps */
hidden byte e, i, j, expired, kept, finding, trust;

#ifdef HOST_KEEPS_PROOF
#define MARKING MOVERS
#else
#define MARKING (MOVERS & ~anchored)
#endif

#ifdef ANCHOR_IN_IMAGE
#define OLD_DISK (HAS(anchored, seat) -> MATCHED : UNMATCHED)
#else
#define OLD_DISK UNMATCHED
#endif

/* signstate.Memory.Judge. An anchor always matches the disk that it ran with, and a host only while it has its marker. */
#define KEEPER            (HAS(anchored, seat) -> USED_ANCHOR : OWN_HOST)
#define SAME_DISK(marker) (HAS(hasData, seat) -> (HAS(anchored, seat) || (marker) -> (HAS(sure, seat) -> MATCHED : DOUBTED) : UNMATCHED) : BEHIND)
#define KEPT_DISK         SAME_DISK(!HAS(MOVERS & ~marked, seat))

#define AGING (marked & ~rejoined)

/* The property: nothing that was locked under this chain id is given up under it. */
#define KEEP(locked) assert(locked)

inline copy(from, to) {
	for (j : 0 .. FACTS - 1) {
		fact[j] = fact[j] & ~BIT(to) | HAS(fact[j], from) << to
	}
	supersede(to) = supersede(from)
}

inline swap(a, b) {
	for (j : 0 .. FACTS - 1) {
		fact[j] = fact[j] & ~BIT(a) & ~BIT(b) | HAS(fact[j], a) << b | HAS(fact[j], b) << a
	}
	j = supersede(a);
	supersede(a) = supersede(b);
	supersede(b) = j
}

inline erase(h) {
	for (j : 0 .. FACTS - 1) {
		DROP(fact[j], BIT(h))
	}
	supersede(h) = 0
}

/* These markers are renewed or gone, so no wait outlasts them any more. */
inline unlist(hosts) {
	DROP(beforeFreeze, hosts);
	for (j : 0 .. 2) {
		DROP(beforeStart(j), hosts)
	}
	skip
}

/* A host that was left, and has no marker, is no different from an image. */
inline expire(hosts) {
	expired = hosts;
	unlist(expired);
#ifndef LASTING_MARKER
	DROP(marked, expired);
	for (i : SEATS .. HOSTS - 1) {
		if
		:: HAS(expired, i) -> erase(i)
		:: else
		fi
	}
#endif
	skip
}

/* Election.DistrustDisk. The new incarnation is later than any that a disk knows of. */
inline distrust(v) {
	DROP(sure, BIT(v));
	DROP(rejoined, BIT(v));
	DROP(marked, BIT(v));
	unlist(BIT(v));
	supersede(v) = 0
}

/* consensus.New, after a fault that has set the finding. */
inline start() {
	faults = faults + (FAULTS != ANY);
	trust = VOTE(KEEPER, finding);
	DROP(rejoined, BIT(seat));
	hasData = hasData & ~BIT(seat) | (trust != LOST) << seat;
	if
	:: trust == PROVEN -> ADD(sure, BIT(seat))
	:: else -> distrust(seat)
	fi;
#ifdef EAGER_MARKER
	unlist(BIT(seat));
#endif
#ifdef END_NOT_SAVED
	DROP(ended, BIT(seat));
#endif
	ADD(recent, MOVERS & BIT(seat));
	beforeStart(seat) = (HAS(MOVERS, seat) -> AGING : 0)
}

/* The worst image from an epoch has no lock, freeze or end, and knows of no incarnation. */
inline restore(epoch, withData) {
	printf("validator %d gets a disk of epoch %d, with data: %d\n", seat, epoch, withData);
	erase(seat);
	ADD(inEpoch(epoch), BIT(seat));
	ADD(forgetful, BIT(seat));
	finding = (withData -> OLD_DISK : BEHIND);
	start()
}

inline moveWithCopy() {
	printf("validator %d moves, with a copy of its disk\n", seat);
	DROP(rejoined, BIT(seat));
	copy(seat, OTHER(seat));
	DROP(marked, BIT(seat));
	unlist(BIT(seat));
	finding = SAME_DISK(false);
	start()
}

inline moveBack() {
	printf("validator %d returns to its other host\n", seat);
	DROP(rejoined, BIT(seat));
	swap(seat, OTHER(seat));
	if
	:: !HAS(marked, OTHER(seat)) -> erase(OTHER(seat))
	:: else
	fi;
	ADD(forgetful, BIT(seat));
	finding = (HAS(anchored, seat) -> OLD_DISK : KEPT_DISK);
	start()
}

/* signstate.State.Advance. */
inline adopt() {
	printf("validator %d has its anchor in force\n", seat);
	ADD(anchored, BIT(seat));
	DROP(marked, BIT(seat) & ~MARKING);
	unlist(BIT(seat))
}

/* noteIncarnation and takeSightings. A host that supersedes its seat's other one has the later incarnation. */
inline exchangeIncarnations() {
	for (i : 0 .. 2) {
		if
		:: HAS(group, i) && HAS(marked, OTHER(i)) && HAS(~sure | supersede(OTHER(i)), i) -> ADD(supersede(OTHER(i)), group)
#ifndef NO_SIGHTINGS
		:: !HAS(group, i) ->
			ADD(supersede(i), (supersede(i) & group -> group & ~sure : 0));
			ADD(supersede(OTHER(i)), (supersede(OTHER(i)) & group -> group & ~sure : 0))
#endif
		:: else
		fi
	}
	skip
}

/* The group follows its longest log, and so has rejoined. A past epoch can only lock its base again. */
inline lock() {
	printf("validators %d, as a bit mask, lock a block in epoch %d\n", group, e);
	forked = forked || MAY(TWIN) && !(group & level);
	KEEP(group & level || forked);
	KEEP(!closed);
	if
	:: e == present ->
#ifndef NO_INCARNATIONS
		exchangeIncarnations();
#endif
#ifndef FREEZE_NOT_TOLD
		ADD(frozen, (frozen & group -> group & ~rejoined : 0));
#endif
		level = level & ~inEpoch(e) | group;
		changing = 0;
		begun = true;
		ADD(hasData, group);
		ADD(sure, group);
		ADD(rejoined, group);
		ADD(marked, group & MARKING);
		unlist(group);
		DROP(forgetful, group);
		DROP(recent, group);
		for (i : 0 .. 2) {
			beforeStart(i) = (HAS(group, i) -> 0 : beforeStart(i))
		}
	:: else
	fi;
	skip
}

/* The newcomers have been running since before the epoch, which proves their disks. A fault can take that from them. */
inline beginEpoch(entering) {
	present++;
	begun = false;
	DROP(inEpoch(present - 1), entering);
	ADD(inEpoch(present), entering);
	ADD(level, entering);
	ADD(hasData, entering);
	ADD(sure, entering)
}

/* Election.EnterEpoch, and the fetching of the base. */
inline enter() {
	printf("validator %d enters epoch %d\n", seat, present);
	for (i : 0 .. present - 1) {
		if
#ifndef PROOF_CARRIES
		:: HAS(inEpoch(i) & ~rejoined & ~anchored, seat) && MEMBERS(i) != MEMBERS(present) -> distrust(seat)
#endif
		:: else
		fi;
		DROP(inEpoch(i), BIT(seat))
	}
	ADD(inEpoch(present), BIT(seat));
	level = level & ~BIT(seat) | !begun << seat
}

/* coldStart.takeOrder. */
inline takeOrder() {
	printf("validators %d take the order for a cold start\n", group);
#ifndef NO_FREEZE
	ADD(frozen, (MEMBERS(present + 1) -> group : 0));
	beforeFreeze = (frozen -> AGING : 0)
#endif
}

/* successor.From on the group's best folder. If the group has a sound disk of every majority, nothing may be lost but by a fork. */
inline export() {
	printf("validators %d are compared, and a successor is exported\n", group);
	kept = !forked && (group & level & inEpoch(present)) != 0;
#ifdef SAME_ID
	KEEP(kept);
#endif
	KEEP(kept || forked || MAY(TWIN) || SIZE(group & ~forgetful) <= MINORITY(present));
	closed = closed || SIZE(group & ~forgetful & ~((marked & ~ended) >> SEATS)) >= QUORUM(present)
}

#ifdef HALF_PROVEN
#define SURE_ENOUGH (MINORITY(e) + 1)
#else
#define SURE_ENOUGH QUORUM(e)
#endif

#ifdef ALL_BUT_ONE
#define ALL_ANSWER (SIZE(group) > 2 * MINORITY(e))
#else
#define ALL_ANSWER (group == MEMBERS(e))
#endif

#ifdef NO_ORDER
#define NAMED true
#else
#define NAMED (e == present && !closed)
#endif

#ifdef DISK_TRUST
#define DISKS_LOST false
#else
#define DISKS_LOST (SIZE(group & ~hasData) >= QUORUM(e))
#endif

#ifdef FINISH_CHANGE
#define TOO_SOON false
#else
#define TOO_SOON (group & changing && SIZE(group & recent & ~sure) >= QUORUM(e))
#endif

#ifdef EAGER_ANCHOR
#define ADOPTING sure
#else
#define ADOPTING rejoined
#endif

#ifdef EARLY_EXPORT
#define MAY_EXPORT MAY(END)
#else
#define MAY_EXPORT ((group & ~ended) == 0)
#endif

/* Evidence.lacksMemory: the first two testimonies. Evidence.Check: the third. */
#define REMEMBERS   ((SIZE(group & (rejoined | sure & anchored)) > MINORITY(e) || SIZE(group & sure) >= SURE_ENOUGH))
#define MAY_RESUME  (ALL_ANSWER && NAMED && !DISKS_LOST && !TOO_SOON)
/* A group with a superseded incarnation, and one who knows that, gets no further until that disk is distrusted. */
#define EXPOSED(v)  (HAS(group, v) && supersede(v) & group)
#define MAY_MEET    ((group & ~(MEMBERS(e) & inEpoch(e) & ~ended)) == 0 && SIZE(group) >= QUORUM(e) && !EXPOSED(0) && !EXPOSED(1) && !EXPOSED(2))
#define MAY_PROPOSE (MEMBERS(present + 1) && HAS(rejoined & level & inEpoch(present) & ~frozen & ~ended, seat))

/* The promise: every majority of the present committee keeps a member who remembers. A past one may lose any disks, once the next has begun. */
#define TOLERATES(epoch, lost) (SIZE((forgetful | lost) & MEMBERS(epoch)) < QUORUM(epoch))
#define MAY_FORGET  (MAY(RUIN) || TOLERATES(present, BIT(seat)) && (begun || TOLERATES(present - 1, BIT(seat))))
#define RUNS        HAS(inEpoch(0) | inEpoch(1) | inEpoch(2), seat)
#define FAULT(kind) (MAY(kind) && HAS(FAULTY, seat) && faults < FAULTS && RUNS)
#define WAS_IN(epoch) (epoch <= present && HAS(MEMBERS(epoch), seat))

inline meet(locksChange) {
	e = (group & inEpoch(0) -> 0 : (group & inEpoch(1) -> 1 : 2));
	if
	:: MAY_MEET && (REMEMBERS || MAY_RESUME) ->
		if
		:: !REMEMBERS -> takeOrder()
		:: else
		fi;
		lock();
		if
		:: locksChange -> beginEpoch(MEMBERS(present) & ~MEMBERS(present - 1))
		:: else
		fi
	:: else
	fi;
	skip
}

inline actAlone() {
	if
	:: d_step { FAULT(CRASH) && HAS(rejoined, seat) -> printf("validator %d crashes\n", seat); finding = KEPT_DISK; start() }
	:: d_step { FAULT(REBOOT) -> printf("validator %d reboots\n", seat); DROP(marked, BIT(seat)); unlist(BIT(seat)); finding = SAME_DISK(false); start() }
	:: d_step { FAULT(LOSE) && HAS(anchored, seat) -> printf("validator %d loses its anchor\n", seat); DROP(anchored, BIT(seat)); finding = SAME_DISK(HAS(marked, seat)); start() }
	:: d_step { HAS(ANCHORS & ~anchored & ADOPTING, seat) -> adopt() }
	:: d_step { FAULT(IMAGE) && MAY_FORGET && WAS_IN(0) -> restore(0, 1) }
	:: d_step { FAULT(IMAGE) && MAY_FORGET && WAS_IN(1) -> restore(1, 1) }
	:: d_step { FAULT(WIPE) && MAY_FORGET -> restore(0, 0) }
	:: d_step { FAULT(MOVE) && HAS(marked, seat) -> moveWithCopy() }
	:: d_step { FAULT(MOVE) && HAS(marked, OTHER(seat)) && MAY_FORGET -> moveBack() }
	:: d_step { FAULT(TWIN) && seat == 0 -> printf("validator 0 runs twice\n"); copy(0, OTHER(0)) }
	:: d_step { HAS(rejoined, OTHER(seat)) -> printf("validator 0 acts on its other host\n"); swap(0, OTHER(0)) }
	:: d_step { supersede(seat) & 31 -> printf("validator %d hears that it is superseded\n", seat); distrust(seat) }
	:: d_step { HAS(recent, seat) -> printf("validator %d has run for a lifetime\n", seat); DROP(recent, BIT(seat)); expire(beforeStart(seat)) }
	:: d_step { MAY_PROPOSE -> printf("validator %d proposes the change\n", seat); ADD(changing, BIT(seat)) }
	:: d_step { RUNS && HAS(MEMBERS(present) & ~inEpoch(present), seat) -> enter() }
	:: d_step { MAY(END) && !HAS(ended, seat) -> printf("validator %d sees the end\n", seat); ADD(ended, BIT(seat)) }
	:: skip
	fi
}

inline actTogether() {
	if
	:: d_step { meet(false) }
	:: d_step { group & changing -> meet(true) }
	:: d_step { MAY_EXPORT -> export() }
	fi
}

init {
	d_step {
		inEpoch(0) = SET0;
		hasData = SET0;
		sure = SET0;
		rejoined = SET0;
		level = SET0;
		anchored = (MAY(LOSE) -> 0 : ANCHORS);
		marked = MARKING;
		begun = true
	}
	do
	:: atomic { select (seat : 0 .. SIZE(SET0 | SET1 | SET2) - 1); actAlone(); seat = 0 }
	:: atomic { select (group : 1 .. (SET0 | MEMBERS(present))); actTogether(); group = 0 }
	:: d_step { frozen -> printf("validators %d see the freeze end\n", frozen); frozen = 0; expire(beforeFreeze) }
	od
}
