package main

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/actfile"
	"kestrel/internal/state/replica"
)

func TestADraftedRestartDoesNotGiveRemovedKeysTheirSeatsBack(t *testing.T) {
	// By default the base is the end of epoch 1, because epoch 2 has locked nothing.
	for _, flags := range []string{"", "--after-block 1"} {
		t.Run(flags, func(t *testing.T) {
			w := newWallet(t)
			node, path := w.NewNode(replica.Options{}), filepath.Join(t.TempDir(), "restart.act")
			node.Finalize()
			node.ChangeValidators(w.Rekey(0))
			node.ChangeValidators(chain.Edit{Kind: chain.RemoveValidator, Validator: 3})
			want := slices.Clone(node.Network().Seats)
			want[1].Address = "v1.example.com:7500"

			draft := "act draft restart --move 1=v1.example.com:7500 --out " + path + " --node " + w.Serve(node, rpc.Limits{}).URL + " " + flags
			w.expectOf(strings.Fields(draft), 0, "Remove validator 3.*AS IT WAS AT THAT PARTIAL BLOCK")
			file, err := actfile.Load(path)
			if err != nil {
				t.Fatal(err)
			}
			base := map[string]chain.Epoch{"": 1, "--after-block 1": 0}[flags]
			if seats, err := file.Act.Change.(*chain.Restart).Seats(node.Network().CommitteeOf(base)); !slices.Equal(seats, want) {
				t.Errorf("the restart leads to the seats %v, and not %v: %v", seats, want, err)
			}
		})
	}
}
