package api

import "kestrel/chain"

// Holds reports whether the evidence proves that its validator signed two conflicting things on this network.
func (e *Evidence) Holds(network *chain.Network) bool {
	first, firstSigned := e.read(network, e.First)
	second, secondSigned := e.read(network, e.Second)
	return firstSigned && secondSigned && first.place == second.place && first.hash != second.hash
}

// Repeats reports whether two pieces of evidence are of one kind, and against one key. It checks no signature.
func (e *Evidence) Repeats(other *Evidence, network *chain.Network) bool {
	return e.Validator == other.Validator && e.Kind == other.Kind && e.accused(network) == other.accused(network)
}

// accused returns the key that the validator had when it signed, or zero if that is unknown.
func (e *Evidence) accused(network *chain.Network) (key chain.PublicKey) {
	var term chain.Term
	switch d := chain.NewDecoder(e.First); e.Kind {
	case "header":
		var header chain.Header
		header.Read(d)
		term = header.Term
	case "sub_block":
		var sub chain.SubBlock
		sub.Read(d)
		key, _ = network.OwnerOf(&sub)
		return key
	case "vote":
		var ballot chain.Ballot
		ballot.Read(d)
		term = ballot.Term
	}
	if committee := network.CommitteeOf(term.Epoch()); committee != nil {
		key = committee.Key(e.Validator)
	}
	return key
}

// A statement puts a hash at a place: a term and a seq, or a mark.
type statement struct {
	place [2]uint64
	hash  chain.Hash
}

func (e *Evidence) read(network *chain.Network, half []byte) (s statement, signed bool) {
	d := chain.NewDecoder(half)
	switch e.Kind {
	case "header":
		var header chain.Header
		header.Read(d)
		s = statement{[2]uint64{uint64(header.Term), header.Seq}, header.Hash}
		signed = header.Proposer() == e.Validator && network.Until(header.Term.Epoch()).VerifyHeader(&header) == nil
	case "sub_block":
		var sub chain.SubBlock
		sub.Read(d)
		s = statement{[2]uint64{sub.Mark.Epoch, sub.Mark.Number}, sub.ID}
		// One key may serve on two chains, where its marks rightly repeat.
		signed = sub.Lane == e.Validator && network.VerifyOwner(&sub) == nil
	case "vote":
		var ballot chain.Ballot
		var signature chain.Signature
		ballot.Read(d)
		d.Fill(signature[:])
		s = statement{[2]uint64{uint64(ballot.Term), ballot.Seq}, ballot.Hash}
		committee := network.CommitteeOf(ballot.Term.Epoch())
		signed = committee != nil && committee.Has(e.Validator) && committee.Key(e.Validator).Verify(network.VoteDigest(ballot), signature)
	}
	return s, signed && d.Finish() == nil
}
