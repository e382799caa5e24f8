package chain

import (
	"fmt"
	"slices"
)

// An Equivocation is two attestations that no honest validator signs both of. It is evidence against every key that has.
type Equivocation struct {
	// First is for no later partial block than Second.
	First  Attestation `json:"first"`
	Second Attestation `json:"second"`
	// Ancestor shows what Second's chain has at First's seq, if the conflict takes that.
	Ancestor *Ancestor `json:"ancestor,omitempty"`
}

// Conflicts reports whether the two cannot both be honest. It checks no signature.
func (e *Equivocation) Conflicts() bool {
	first, second := &e.First, &e.Second
	if hash, ok := second.Header.hashAt(first.Seq(), e.Ancestor); ok && hash != first.Header.Hash {
		return true
	}
	if first.Stage != StageHandover || first.Epoch() != second.Epoch() {
		return false
	}
	return second.Seq() > first.Seq() || second.Stage == StageHandover && second.Next != first.Next
}

// A Culprit is a key that has equivocated, with its seat in the first attestation's epoch.
type Culprit struct {
	Validator Validator `json:"validator"`
	Key       PublicKey `json:"key"`
}

// Suspects returns the keys that both attestations name, given the epochs of each one's side. It checks nothing.
func (e *Equivocation) Suspects(first, second *Network) (suspects []Culprit) {
	ours, theirs := first.CommitteeOf(e.First.Epoch()), second.CommitteeOf(e.Second.Epoch())
	if ours == nil || theirs == nil {
		return nil
	}
	for _, vote := range e.First.Votes {
		if key := ours.Key(vote.Voter); slices.ContainsFunc(e.Second.Votes, func(other Vote) bool { return theirs.Key(other.Voter) == key }) {
			suspects = append(suspects, Culprit{vote.Voter, key})
		}
	}
	return suspects
}

// Culprits is Suspects, but fails unless the evidence holds against at least one. Both networks must be of one chain.
func (e *Equivocation) Culprits(first, second *Network) ([]Culprit, error) {
	if _, err := first.verifySigners(&e.First); err != nil {
		return nil, err
	}
	if _, err := second.verifySigners(&e.Second); err != nil {
		return nil, err
	}
	culprits := e.Suspects(first, second)
	if first.ID != second.ID || !e.Conflicts() || len(culprits) == 0 {
		return nil, fmt.Errorf("%w: no key has signed two things that conflict", ErrProof)
	}
	return culprits, nil
}

// Append appends the evidence.
func (e *Equivocation) Append(b []byte) []byte {
	if b = AppendBool(e.Second.Append(e.First.Append(b)), e.Ancestor != nil); e.Ancestor != nil {
		b = e.Ancestor.Append(b)
	}
	return b
}

// Read reads what Append wrote. It checks no signature.
func (e *Equivocation) Read(d *Decoder) {
	e.First.Read(d)
	e.Second.Read(d)
	if e.Ancestor = nil; d.Bool() {
		e.Ancestor = new(Ancestor)
		e.Ancestor.Read(d)
	}
}

// Equivocations is a list in which each names a key that none before it does.
type Equivocations []*Equivocation

// MaxEquivocations bounds that list.
const MaxEquivocations = MaxValidators

// Append appends the list.
func (list Equivocations) Append(b []byte) []byte { return appendList(b, list) }

// Read reads what Append wrote.
func (list *Equivocations) Read(d *Decoder) {
	*list = readList[Equivocation](d, MaxEquivocations, 2*MinHeaderSize)
}
