package slicefeed

import (
	"reflect"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/protocol/fork"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/slicing"
)

func FuzzMessages(f *testing.F) {
	network := chaintest.NewNetworkIn(5, 4, 2, 1000)
	node := network.NewNode(replica.Options{})
	node.ChangeValidators(network.Rekey(1))
	header, set := node.Finalize().Header, slicing.Set{slicing.Home(network.Address(0))}
	start, err := NewFull(node.Reader, nil).Start(f.Context(), set, 0)
	if err != nil {
		f.Fatal(err)
	}
	f.Add(start.encode())
	f.Add((&Request{Slices: set, Cursor: new(node.End())}).encode())
	f.Add((&Status{Clock: time.Second, Header: &header}).encode())
	f.Add((&Epochs{Proofs: node.Network().ProofsAfter(0)}).encode())
	f.Add((&Seal{Seal: *node.Attest(chain.Attestation{Stage: chain.StageSeal, Header: header}, 3)}).encode())
	f.Add(encodeRefusal(api.Errorf(api.CodeBehind, "not yet")))
	f.Add(fork.Announce(node.Chain).Append([]byte{kindFork}))
	f.Fuzz(func(t *testing.T, data []byte) {
		if request, err := chain.Decode[Request](data); err == nil {
			if again, err := chain.Decode[Request](request.encode()); err != nil || !reflect.DeepEqual(again, request) {
				t.Fatalf("a request changes when it is sent again: %v", err)
			}
		}
		if clock, evidence, err := decodeUpward(data); err == nil && clock != 0 && evidence != nil {
			t.Fatal("one message is both a ping and evidence")
		}
		message, err := decodeDownward(data)
		if sent, ok := message.(interface{ encode() []byte }); ok && err == nil {
			if again, err := decodeDownward(sent.encode()); err != nil || !reflect.DeepEqual(again, message) {
				t.Fatalf("a message changes when it is sent again: %v", err)
			}
		}
	})
}
