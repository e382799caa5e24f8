package chain

// MaxValidators is the most validators that a network can have.
const MaxValidators = 128

// A Validator is an index into a committee's seats. It also names that validator's lane.
type Validator uint8

func readValidator(d *Decoder) Validator {
	v := d.Uint8()
	d.Require(v < MaxValidators, "no such validator")
	return Validator(v)
}

// A Round counts changes of proposer. Without faults there is one to a block.
type Round uint64

// A Term is a Raft term: a round, and in its low byte the one validator who may
// lead in it. So anyone can tell from a term alone whose signature to expect.
type Term uint64

// MaxTerm bounds terms, so that no sum overflows and JSON's numbers can hold them.
const MaxTerm Term = 1 << 52

// Start returns the round's lowest term, in which nobody may lead.
func (r Round) Start() Term { return Term(r << 8) }

// Term returns the round's term in which the validator may lead.
func (r Round) Term(proposer Validator) Term { return r.Start() + 1 + Term(proposer) }

// Round returns the round that the term belongs to.
func (t Term) Round() Round { return Round(t >> 8) }

// Proposer returns who may lead in the term. At a round's start it is no validator's index.
func (t Term) Proposer() Validator { return Validator(t - 1) }

// ReadTerm reads a term of at most MaxTerm.
func ReadTerm(d *Decoder) Term {
	t := Term(d.Uint64())
	d.Require(t <= MaxTerm, "term out of range")
	return t
}
