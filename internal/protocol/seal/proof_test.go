package seal_test

import (
	"encoding/json"
	"errors"
	"slices"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/state/replica"
)

func copyOf[T any](t *testing.T, value T) (copied T) {
	t.Helper()
	text, err := json.Marshal(value)
	if err == nil {
		err = json.Unmarshal(text, &copied)
	}
	if err != nil {
		t.Fatal(err)
	}
	return copied
}

func TestAProofOfASealCannotBeForged(t *testing.T) {
	net := chaintest.NewNetworkIn(chain.LatestProtocol, 40, 2, 0)
	node := net.NewNode(replica.Options{})
	early := node.Finalize(net.Purchase(0, 1, 1)).Header
	node.ChangeValidators(net.Rekey(0))
	last := node.Finalize().Header
	network := node.Network()
	path, _ := node.Ancestry().Prove(early.Seq, last.Seq)
	attest := func(stage chain.Stage, h chain.Header) *chain.Attestation {
		return node.Attest(chain.Attestation{Stage: stage, Header: h}, 27)
	}
	waiver := func(to chain.Committee, keys ...chain.PrivateKey) *chain.EndProof {
		act := network.WaiverAct(&to)
		for _, key := range keys {
			act.Approve(key)
		}
		return &chain.EndProof{Act: act}
	}
	waive := func(votes int, by *chain.EndProof) func(*chain.SealProof) {
		return func(p *chain.SealProof) {
			p.Handovers[0].Votes, p.Handovers[0].Waiver = p.Handovers[0].Votes[:votes], by
		}
	}
	sound := chain.SealProof{Seal: attest(chain.StageSeal, last), Ancestor: path, Handovers: chain.Handovers{node.Handover(1, 27)}}
	waived, otherBase := copyOf(t, sound), *network.Committee
	waive(21, waiver(*network.Committee, net.OperatorKeys...))(&waived)
	otherBase.Base = early
	named := network.WaiverAct(network.Committee).Digest()
	for _, proof := range []chain.SealProof{sound, waived} {
		if err := new(copyOf(t, proof)).Verify(network, early.Position(), named); err != nil {
			t.Fatal(err)
		}
	}
	for name, forge := range map[string]func(*chain.SealProof){
		"no seal":                  func(p *chain.SealProof) { p.Seal = nil },
		"26 seals":                 func(p *chain.SealProof) { p.Seal.Votes = p.Seal.Votes[1:] },
		"one seal twice":           func(p *chain.SealProof) { p.Seal.Votes[1] = p.Seal.Votes[0] },
		"pledges":                  func(p *chain.SealProof) { p.Seal = attest(chain.StagePledge, last) },
		"pledges called seals":     func(p *chain.SealProof) { p.Seal.Votes = attest(chain.StagePledge, last).Votes },
		"other ancestors":          func(p *chain.SealProof) { p.Seal.Header.Ancestors[0]++ },
		"no path":                  func(p *chain.SealProof) { p.Ancestor = nil },
		"a false path":             func(p *chain.SealProof) { p.Ancestor.Path[0][0]++ },
		"no handover":              func(p *chain.SealProof) { p.Handovers = chain.Handovers{nil} },
		"a handover by 26":         waive(26, nil),
		"seals of the base":        func(p *chain.SealProof) { p.Handovers[0].Votes = attest(chain.StageSeal, network.Base).Votes },
		"a waiver on 20 votes":     waive(20, waived.Handovers[0].Waiver),
		"a waiver by a stranger":   waive(21, waiver(*network.Committee, net.AccountKeys...)),
		"a waiver of another base": waive(21, waiver(otherBase, net.OperatorKeys...)),
		"an end for a waiver":      waive(21, net.EndProof()),
		"an empty waiver":          waive(21, new(chain.EndProof)),
	} {
		forged := copyOf(t, sound)
		if forge(&forged); forged.Verify(network, early.Position(), named, network.WaiverAct(&otherBase).Digest(), net.EndProof().Act.Digest()) == nil {
			t.Errorf("a proof with %s holds", name)
		}
	}
}

func TestEvidenceNamesOnlyThoseWhoSignedForBothChains(t *testing.T) {
	net := chaintest.NewNetworkIn(chain.LatestProtocol, 7, 2, 0)
	changed, unchanged := net.NewNode(replica.Options{}), net.NewNode(replica.Options{})
	common := changed.Finalize().Header
	unchanged.Follow(changed)
	changed.ChangeValidators(net.Rekey(6))
	rival, later := unchanged.Finalize().Header, unchanged.Finalize().Header
	network := changed.Network()
	pledge := func(h chain.Header, voters int) chain.Attestation {
		return *changed.Attest(chain.Attestation{Stage: chain.StagePledge, Header: h}, voters)
	}
	handover := func(base chain.Header, next byte) chain.Attestation {
		return *changed.Attest(chain.Attestation{Stage: chain.StageHandover, Header: base, Next: chain.Hash{next}}, 3)
	}
	pathFrom := func(h chain.Header) *chain.Ancestor {
		path, _ := unchanged.Ancestry().Prove(h.Seq, later.Seq)
		return path
	}
	falsePath := pathFrom(common)
	falsePath.Hash[0]++
	for name, c := range map[string]struct {
		chain.Equivocation
		named int
	}{
		"two blocks at one place":      {chain.Equivocation{First: pledge(rival, 5), Second: pledge(network.Base, 2)}, 2},
		"a later block of another":     {chain.Equivocation{First: pledge(network.Base, 3), Second: pledge(later, 5), Ancestor: pathFrom(rival)}, 3},
		"a pledge beyond a handover":   {chain.Equivocation{First: handover(common, 1), Second: pledge(later, 5)}, 3},
		"handovers to two epochs":      {chain.Equivocation{First: handover(common, 1), Second: handover(common, 2)}, 3},
		"one block twice":              {chain.Equivocation{First: pledge(rival, 5), Second: pledge(rival, 5)}, 0},
		"two blocks of one chain":      {chain.Equivocation{First: pledge(common, 5), Second: pledge(later, 5), Ancestor: pathFrom(common)}, 0},
		"those, with a false path":     {chain.Equivocation{First: pledge(common, 5), Second: pledge(later, 5), Ancestor: falsePath}, 0},
		"those, with another's path":   {chain.Equivocation{First: pledge(common, 5), Second: pledge(later, 5), Ancestor: pathFrom(rival)}, 0},
		"a pledge before a handover":   {chain.Equivocation{First: handover(network.Base, 1), Second: pledge(common, 5)}, 0},
		"a pledge of the next epoch":   {chain.Equivocation{First: handover(network.Base, 1), Second: pledge(changed.Finalize().Header, 5)}, 0},
		"a pledge of the handed block": {chain.Equivocation{First: handover(common, 1), Second: pledge(common, 5)}, 0},
	} {
		culprits, err := c.Culprits(network, network)
		if len(culprits) != c.named || (err == nil) != (c.named > 0) || slices.ContainsFunc(culprits, func(v chain.Culprit) bool { return int(v.Validator) >= c.named }) {
			t.Errorf("%s: it names %v: %v", name, culprits, err)
		}
	}
}

func TestAPledgeCountsOnlyOnItsOwnSideThoughBothExecutedOneAct(t *testing.T) {
	net := chaintest.NewNetworkIn(chain.LatestProtocol, 4, 2, 0)
	ours, theirs, edit := net.NewNode(replica.Options{}), net.NewNode(replica.Options{}), net.Rekey(3)
	ours.Finalize(net.Purchase(0, 1, 1))
	theirs.Finalize()
	slot := net.Slot
	ours.ChangeValidators(edit)
	net.Slot = slot
	theirs.ChangeValidators(edit)
	if ours.Network().BegunBy() != theirs.Network().BegunBy() {
		t.Fatal("the acts differ")
	}
	pledges := theirs.Attest(chain.Attestation{Stage: chain.StagePledge, Header: theirs.Finalize().Header}, 3)
	if err := theirs.Network().VerifySupermajority(pledges, chain.StagePledge); err != nil {
		t.Fatal(err)
	}
	if ours.Network().VerifySupermajority(pledges, chain.StagePledge) == nil {
		t.Error("the other side's pledges hold with our epochs, and so with our handover")
	}
}

// Validators 0 to 26 seal one side, and 19 to 39 hand over on the other.
func TestEightLiarsSealASecondSideOnlyForThoseWhoNameTheWaiver(t *testing.T) {
	net := chaintest.NewNetworkIn(chain.LatestProtocol, 40, 2, 0)
	one, other := net.NewNode(replica.Options{}), net.NewNode(replica.Options{})
	paid := one.Finalize(net.Purchase(0, 1, 1)).Header
	first := chain.SealProof{Seal: one.Attest(chain.Attestation{Stage: chain.StageSeal, Header: paid}, 27)}

	var removals []chain.Edit
	for v := range chain.Validator(19) {
		removals = append(removals, chain.Edit{Kind: chain.RemoveValidator, Validator: v})
	}
	other.ChangeValidators(removals...)
	rival, network, handover := other.Finalize().Header, other.Network(), other.Handover(1, 40)
	handover.Votes, handover.Waiver = handover.Votes[19:], &chain.EndProof{Act: network.WaiverAct(network.Committee)}
	for _, key := range net.OperatorKeys {
		handover.Waiver.Act.Approve(key)
	}
	second := chain.SealProof{Seal: other.Attest(chain.Attestation{Stage: chain.StageSeal, Header: rival}, 21), Handovers: chain.Handovers{handover}}
	if err := errors.Join(first.Verify(one.Network(), paid.Position()), second.Verify(network, rival.Position(), handover.Waiver.Act.Digest())); err != nil {
		t.Fatal(err)
	}
	for _, waivers := range [][]chain.Hash{nil, {network.BegunBy()}} {
		if err := second.Verify(network, rival.Position(), waivers...); !errors.Is(err, chain.ErrWaived) {
			t.Errorf("with the waivers %v, the second side gives %v", waivers, err)
		}
	}
}
