package chain

import "time"

// A Protocol is a version of the rules of the chain. It changes only from one epoch to the next.
type Protocol uint32

const (
	// FirstProtocol is the version of a genesis that names none.
	FirstProtocol Protocol = 1
	// OldestLiveProtocol is the lowest in which nodes take payments. A chain in an earlier one can still be read, verified, exported and switched.
	OldestLiveProtocol Protocol = 4
	// LatestProtocol is the highest version that this code implements. New chains begin in it.
	LatestProtocol Protocol = 6
)

// Rules are all that differs between versions of the protocol. Code asks them, and compares no version numbers.
type Rules struct {
	// OldestClient is the lowest that a [Committee.OldestClient] of this version may be.
	OldestClient Protocol
	// PartialPayments is the most payments in one partial block.
	PartialPayments int
	// VersionedHeaders says that a header names its version, and has a [Header.Extension].
	VersionedHeaders bool
	// Records says that the ledger may keep records.
	Records bool
	// P256 says that P-256 keys can sign, plainly and with WebAuthn.
	P256 bool
	// Freezes says that the operators can appoint compliance keys, which freeze accounts and seize money.
	Freezes bool
	// VotesNameRestarts says that a vote in a restart's epoch names that restart: see [Committee.VoteScope].
	VotesNameRestarts bool
	// OneHistory says that no lock has been given up since the chain reached this version, and that none will be.
	// So a forced restart is invalid, and a fork in an epoch of an earlier version has been resolved.
	OneHistory bool
	// RequestsPaidOnce says that of the purchases whose salt marks a request, only one can pay each request.
	RequestsPaidOnce bool
	// Payouts says that a purchase can be a row of a payout.
	Payouts bool
	// MarkerLifetime is how long a validator may be stopped, and still prove that its disk is current.
	MarkerLifetime time.Duration
	// Sales says that a purchase may have the terms of a [Sale], and Holds that it may be a hold, a capture or a release.
	Sales, Holds bool
	// AccountKeys says that an account may have other keys than its first, and a guardian, and that headers commit to signers.
	AccountKeys bool
	// Units says that the genesis or an act can give the currency a smallest unit.
	Units bool
	// Seals says that more than two thirds of the validators vouch for each final block: see [Attestation].
	Seals bool
	// DatedGenesis says that a chain which begins in the version may have a [Genesis.BeginBy].
	DatedGenesis bool
	// RevocationCancelsGuardian says that when an account loses an owner key, a pending change of its guardian is cancelled.
	RevocationCancelsGuardian bool
	// BoundsReservesByOthers says that [MaxReservesByLimitedKey] also binds a payment that adds to another account's records, as a capture can.
	BoundsReservesByOthers bool
	// BoundsRefundKeys says that a grant which fails [Grant.CheckBound] cannot be given, and that one from an earlier version allows no refund.
	BoundsRefundKeys bool
	// HoldsAreCapturable says that a hold is declined if a freeze or the reserve would stop its capture in full.
	HoldsAreCapturable bool
	// MarksStandings says that the state root shows which accounts have a [Standing], so that a proof cannot leave one out.
	MarksStandings bool
	// DeclinesUnguardedRequests says that a request is declined if it could have been paid before [Committee.GuardedFrom], which left no record.
	DeclinesUnguardedRequests bool
	// RepeatKeepsGuardianDue says that naming the pending guardian again does not put the change off.
	RepeatKeepsGuardianDue bool
	// ScattersKeyVersions says that nobody can foresee [Keyring.Version] beyond a change that may take authority away.
	ScattersKeyVersions bool
	// RemovalNamesGuardian says that the removal of a guardian names the keyring's version, or [Keyring.GuardiansTag].
	RemovalNamesGuardian bool
	// OwnPartsAreRaised says that a capture must raise any part that its hold lacks. So a node that invents one for the hold gets nothing.
	OwnPartsAreRaised bool
	// RevokesDescendants says that a revoked key takes with it the keys and the guardian that it has added: see [OriginsTable].
	RevokesDescendants bool
	// HaltsPauseDelays says that a guardian's delay counts only seconds that have a block, since nobody can object in the others.
	HaltsPauseDelays bool
	// NamesEndOfSealing says that a change of validators may have [SetValidators.EndSealing].
	NamesEndOfSealing bool
	// ProvesAbsence says that the state root can prove that a purchase has not been settled.
	ProvesAbsence bool
	// FencesDeclines says that an attempt can name a [Fence], and that a payee can cancel its request.
	FencesDeclines bool
	// CapsRefunds says that the refunds of a payment cannot add up to more than its amount.
	CapsRefunds bool
	// RequestNonces says that a request can have a nonce, which its attempts repeat.
	RequestNonces bool
	// KeepsOnlyKeys says that one change can revoke all of an account's keys but those that it names.
	KeepsOnlyKeys bool
	// DatedPayouts says that a payout begins only near its date, and leaves no record once it has closed.
	DatedPayouts bool
	// SettableRecordLimit says that an act can set the limit on the ledger's records.
	SettableRecordLimit bool
	// NoRestarts says that no [Restart] may follow a partial block of this version.
	NoRestarts bool
	// Slices says that accounts can have homes, and that a [Header.Extension] commits to the slices of the receipts.
	Slices bool
	// Cards says that a P-256 key can sign as a card, with a [Stamp].
	Cards bool
	// StopsHomeChanges says that a stopped account's owner keys can change only keys, and not homes.
	StopsHomeChanges bool
	// FencedHoldsOutlast says that a hold which names a fence must outlast its purchase. So no decline for its deadline comes before the fence.
	FencedHoldsOutlast bool
	// BoundsReservesByRight says that [MaxReservesByLimitedKey] also binds a key that may neither pay nor pay out.
	BoundsReservesByRight bool
	// SeizesReserves says that a seizure can take the money that an account keeps for its records.
	SeizesReserves bool
	// DistrustsUncountedSales says that only a key which could send the money anyway refunds a payment from before [Committee.CountedFrom].
	DistrustsUncountedSales bool
	// KnowsAnchors says that a build with this version can read in a peer's status that it has an anchor. It is no rule of the chain.
	KnowsAnchors bool
	// KnowsStalls says the same of the share of its time that the peer loses.
	KnowsStalls bool
	// KnowsHints says that a build with this version can read hints after a sub-block. It is no rule of the chain.
	KnowsHints bool
	// KnowsPlans says that such a build can read a proposer's plan for its next partial block. That too is no rule of the chain.
	KnowsPlans bool
}

// rules holds every version's rules. Each is the one before it, with what it changes.
var rules = func() (all [LatestProtocol + 1]Rules) {
	var r Rules
	for i, amend := range [LatestProtocol]func(*Rules){version1, version2, version3, version4, version5, version6} {
		amend(&r)
		all[i+1] = r
	}
	return all
}()

func version1(r *Rules) {
	r.OldestClient = 1
	r.PartialPayments = 1 << 16
	r.MarkerLifetime = 15 * time.Second
}

func version2(r *Rules) {
	r.OldestClient = 2
	r.VotesNameRestarts = true
}

func version3(r *Rules) {
	r.OldestClient = 3
	r.MarkerLifetime = 15 * time.Minute
	r.Records = true
	r.Holds = true
	r.Sales = true
	r.AccountKeys = true
	r.Units = true
	r.Seals = true
	r.OneHistory = true
	r.RequestsPaidOnce = true
	r.Payouts = true
	r.P256 = true
	r.Freezes = true
}

func version4(r *Rules) {
	r.OldestClient = 4
	r.DatedGenesis = true
	r.RevocationCancelsGuardian = true
	r.BoundsReservesByOthers = true
	r.BoundsRefundKeys = true
	r.HoldsAreCapturable = true
	r.MarksStandings = true
	r.DeclinesUnguardedRequests = true
	r.RepeatKeepsGuardianDue = true
	r.ScattersKeyVersions = true
	r.RemovalNamesGuardian = true
	r.OwnPartsAreRaised = true
	r.RevokesDescendants = true
	r.HaltsPauseDelays = true
}

func version5(r *Rules) {
	r.OldestClient = 5
	r.PartialPayments = MaxPartialPayments
	r.VersionedHeaders = true
	r.NamesEndOfSealing = true
	r.ProvesAbsence = true
	r.FencesDeclines = true
	r.CapsRefunds = true
	r.RequestNonces = true
	r.KeepsOnlyKeys = true
	r.DatedPayouts = true
	r.SettableRecordLimit = true
	r.NoRestarts = true
	r.Slices = true
	r.Cards = true
	r.KnowsAnchors = true
	r.KnowsStalls = true
	r.KnowsHints = true
	r.KnowsPlans = true
}

// version6 changes no format, and only forbids or allows what a receipt of version 5 can express. So the oldest client stays.
func version6(r *Rules) {
	r.StopsHomeChanges = true
	r.FencedHoldsOutlast = true
	r.BoundsReservesByRight = true
	r.SeizesReserves = true
	r.DistrustsUncountedSales = true
}

// Rules returns the rules of a version. A later version than this code implements gets
// the latest rules. They are enough for a client that the chain still serves, and for a node to stop there.
func (p Protocol) Rules() Rules { return rules[min(int(p), len(rules)-1)] }

// Version returns the committee's version of the protocol, or the first if there is no committee.
func (c *Committee) Version() Protocol {
	if c == nil {
		return FirstProtocol
	}
	return c.Protocol
}
