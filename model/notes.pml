/*
 * Lost notes: see docs/seals.md, and README.md beside this file.
 *
 * The chain forks into the sides A and B, and a validator that starts may join either. HONEST validators each have two hosts,
 * and lose or leave their notes any number of times. LIARS more pledge everything.
 *
 * Safe:  no two sides both have a supermajority of pledges.
 * Live:  with GATED, where a note is given up only while a supermajority of the others have theirs, a supermajority always does.
 *
 * Mistakes, each with -D:
 *   ALL_AGREE      a validator signs once all are on its side, and no note names the other
 *   TRUST_RETIRED  a retired host's note stays whole
 *   NO_WAIT        the gate counts validators that vote, and not those that have their notes
 */
#define TRUNK 0
#define A 1
#define B 2

#define one(v) (1 << (v))
#define ones(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define ALL (one(HONEST) - 1)
#define enough(s) (3 * (ones(s) + LIARS) > 2 * (HONEST + LIARS)) /* Committee.Supermajority */
#define others(s) ((s) & ~one(v))
#define allows(v) (note[v] == TRUNK || note[v] == side[v])

/* Each validator's side, what the notes on its present and its other host name, and which of those are whole. */
byte side[HONEST], note[HONEST], left[HONEST], whole = ALL, leftWhole;
/* Who has pledged each side. A signature outlives its note. */
byte pledged[3];
hidden byte i, swap, agreeing;

#if !GATED
#define mayGiveUp true
#elif defined(NO_WAIT)
#define mayGiveUp enough(others(ALL))
#else
#define mayGiveUp enough(others(whole)) /* 'kestrel status', and CheckRetirement */
#endif

#ifdef TRUST_RETIRED
#define staysWhole true
#else
#define staysWhole false
#endif

inline check() {
	assert(!enough(pledged[A]) || !enough(pledged[B]));
	assert(!GATED || enough(whole))
}

inline join(s) {
	d_step { side[v] != s -> printf("validator %d starts on side %d\n", v, s); side[v] = s }
}

proctype validator(byte v) {
end:	do
	:: join(A)
	:: join(B)
	:: d_step { /* Sealer.holdsNote, and signDurable. */
		side[v] != TRUNK && whole & one(v) && allows(v) ->
		printf("validator %d pledges side %d\n", v, side[v]);
		note[v] = side[v];
		pledged[side[v]] = pledged[side[v]] | one(v);
		check()
	}
	:: d_step { /* Sealer.isVouchedFor. The block is from after the start, and so on the trunk only if the validator has pledged no side. */
		(side[v] == TRUNK -> !((pledged[A] | pledged[B]) & one(v)) && enough(others(whole)) : enough(others(pledged[side[v]]))) ->
		printf("validator %d is vouched for on side %d\n", v, side[v]);
		note[v] = side[v];
		whole = whole | one(v)
	}
#ifdef ALL_AGREE
	:: d_step {
		agreeing = 0;
		for (i : 0 .. HONEST - 1) {
			agreeing = agreeing + (side[i] == side[v] && allows(i))
		}
		whole = (agreeing == HONEST -> whole | one(v) : whole)
	}
#endif
	:: d_step {
		mayGiveUp ->
		printf("validator %d loses its note\n", v);
		note[v] = TRUNK;
		whole = others(whole);
		check()
	}
	:: d_step { /* 'kestrel disk retire', and Rights.Limit. */
		mayGiveUp && MOVERS & one(v) ->
		printf("validator %d moves to its other host\n", v);
		swap = note[v]; note[v] = left[v]; left[v] = swap;
		swap = whole & one(v);
		whole = others(whole) | leftWhole & one(v);
		leftWhole = others(leftWhole) | (staysWhole -> swap : 0);
		check()
	}
	od
}

init {
	byte v;
	atomic {
		for (v : 0 .. HONEST - 1) {
			run validator(v)
		}
	}
}
