/* The votes in signstate.Table. A test there holds this file to it. */
#define OWN_HOST 0
#define RETIRED_HOST 1
#define FOUNDERS_ANCHOR 2
#define NEWCOMERS_ANCHOR 3
#define USED_ANCHOR 4
#define BEHIND 0
#define UNMATCHED 1
#define DOUBTED 2
#define MATCHED 3
#define LOST 0
#define UNPROVEN 2
#define PROVEN 3
/* Each row has a hexadecimal digit for each finding, from the right. */
#define ROW(keeper) ( \
	((keeper) == 0) * 12832 + /* 3220 */ \
	((keeper) == 1) *  8736 + /* 2220 */ \
	((keeper) == 2) *  8736 + /* 2220 */ \
	((keeper) == 3) * 13107 + /* 3333 */ \
	((keeper) == 4) * 12800 + /* 3200 */ \
	0)
#define VOTE(keeper, finding) (ROW(keeper) >> 4 * (finding) & 15)
