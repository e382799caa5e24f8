package slicing_test

import (
	"bytes"
	"encoding/json"
	"flag"
	"maps"
	"os"
	"testing"

	"kestrel/chain"
	"kestrel/internal/state/slicing"
)

var update = flag.Bool("update", false, "rewrite the published vectors")

const vectorsFile = "../../../docs/slice-vectors.json"

func TestThePublishedVectorsHold(t *testing.T) {
	w := newWorld(8, 10, 3)
	before := maps.Clone(w.homes)
	f, whole, places := w.next(8)
	listed := map[string][]uint32{}
	for id := range places {
		listed[id.String()] = places[id]
	}
	var children []any
	for _, set := range []slicing.Set{{slicing.Home(address(0))}, {slicing.Home(address(9))}, slicing.NewSet(slicing.ByAddress(f.Receipts[0].Payee), slicing.Home(address(1)))} {
		var names []string
		for _, id := range set {
			names = append(names, id.String())
		}
		children = append(children, map[string]any{"slices": names, "cut": chain.Bytes(whole.Append(nil, set)), "roster": chain.Bytes(w.directory.AppendRoster(nil, whole, set))})
	}
	text := append(must(json.MarshalIndent(map[string]any{
		"chain_id": chainID, "homes_before": before, "homes_after": w.homes, "header": f.Header, "receipts": f.Receipts, "places": listed, "children": children,
	}, "", "  ")), '\n')
	if *update {
		must(0, os.WriteFile(vectorsFile, text, 0o644))
	}
	if published, err := os.ReadFile(vectorsFile); !bytes.Equal(published, text) {
		t.Errorf("%s differs (%v); if the protocol is meant to change, run this test with -update", vectorsFile, err)
	}
}
