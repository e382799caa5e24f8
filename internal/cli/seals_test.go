package cli

import (
	"io"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/keyfile"
)

// The node lacks ten handovers, as a new disk does, and the change of its key is not the latest.
func TestAKeyIsNotRetiredBeforeItsHandover(t *testing.T) {
	c := rpctest.StartIn(chain.LatestProtocol, nil, 1, rpc.Limits{})
	defer c.Close()
	node, path := c.Nodes[0], filepath.Join(t.TempDir(), "validator.key")
	for _, seat := range []chain.Validator{1, 1, 1, 1, 1, 1, 1, 1, 0, 1} {
		node.ChangeValidators(c.Rekey(seat))
	}
	node.Finalize()
	next := node.Network().Key(0)
	node.SetKeys(next, nil)
	succeed(t, keyfile.Save(path, c.ValidatorKeys[0]))
	succeed(t, keyfile.Save(keyfile.Next(path), c.KeyOf(next)))
	retire := []string{"key", "retire", path, "--node", node.URL}
	for epoch := chain.Epoch(1); epoch <= 9; epoch++ {
		if err := run(t.Context(), retire, io.Discard); err == nil || !strings.Contains(err.Error(), "has yet to sign") {
			t.Fatalf("before the handover to epoch %d: %v", epoch, err)
		}
		succeed(t, node.Seals().Handovers.Take(node.Handover(epoch, node.Network().Members())))
	}
	succeed(t, run(t.Context(), retire, io.Discard))
}

// A waiver lets validators without their notes sign, and those may have sealed another side.
func TestNoWaiverIsDraftedBeforeAMajorityHasHandedOver(t *testing.T) {
	c := rpctest.StartIn(chain.LatestProtocol, nil, 1, rpc.Limits{})
	defer c.Close()
	node := c.Nodes[0]
	node.ChangeValidators(c.Rekey(1))
	node.Finalize()
	err := run(t.Context(), []string{"act", "draft", "waiver", "--out", filepath.Join(t.TempDir(), "waiver.act"), "--node", node.URL}, io.Discard)
	if err == nil || !strings.Contains(err.Error(), "even a waiver needs") {
		t.Errorf("the draft gives %v", err)
	}
}

func TestAWaiverCountsTheVotesThatAnyNodeHas(t *testing.T) {
	c := rpctest.StartIn(chain.LatestProtocol, nil, 2, rpc.Limits{})
	defer c.Close()
	reader, validator := c.Nodes[0], c.Nodes[1]
	validator.ChangeValidators(c.Rekey(1))
	validator.ChangeValidators(c.Rekey(2))
	validator.Finalize()
	reader.Follow(validator.Node)
	draft := []string{"act", "draft", "waiver", "--out", filepath.Join(t.TempDir(), "waiver.act"), "--node", strings.Join(c.URLs(), ",")}
	for _, step := range []struct {
		votes int
		want  string
	}{{1, "only 1 of the 4 validators before epoch 1"}, {3, "before epoch 2"}} {
		succeed(t, validator.Seals().Handovers.Take(validator.Handover(1, step.votes)))
		if err := run(t.Context(), draft, io.Discard); err == nil || !strings.Contains(err.Error(), step.want) {
			t.Errorf("with %d votes, the draft gives %v", step.votes, err)
		}
	}
}

func TestACommandTakesASealAcrossAWaiverOnlyIfItNamesThat(t *testing.T) {
	c := rpctest.StartIn(chain.LatestProtocol, nil, 1, rpc.Limits{})
	defer c.Close()
	node := c.Nodes[0]
	node.ChangeValidators(chain.Edit{Kind: chain.RemoveValidator, Validator: 3}) // Of four, a majority needs no waiver.
	node.ChangeValidators(c.Rekey(1))
	network, handover := node.Network(), node.Handover(2, 2)
	handover.Waiver = &chain.EndProof{Act: network.WaiverAct(network.Committee)}
	for _, key := range c.OperatorKeys {
		handover.Waiver.Act.Approve(key)
	}
	succeed(t, node.Seals().Handovers.Take(node.Handover(1, 4), handover))
	succeed(t, node.Seals().Keep(node.Attest(chain.Attestation{Stage: chain.StageSeal, Header: node.Finalize().Header}, network.Members())))
	balance, digest := []string{"balance", c.Address(0).String(), "--level", "sealed", "--node", node.URL}, handover.Waiver.Act.Digest().String()
	succeed(t, run(t.Context(), append(balance, "--waivers", digest), io.Discard))
	if err := run(t.Context(), balance, io.Discard); err == nil || !strings.Contains(err.Error(), digest) {
		t.Errorf("without the waiver: %v", err)
	}
}
