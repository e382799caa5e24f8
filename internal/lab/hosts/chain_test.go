package hosts

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/history"
	"kestrel/internal/lab/scenario"
)

// chainOf returns a history with the given blocks, of two partial blocks each.
func chainOf(t *testing.T, blocks ...uint64) []byte {
	t.Helper()
	var file bytes.Buffer
	w := history.NewWriter(&file, history.Run{Genesis: chaintest.NewNetwork(3, 1, 0).Genesis.Network.Genesis})
	w.WriteOpening([]byte("accounts"))
	for _, block := range blocks {
		for part := range uint8(2) {
			w.Write(&history.Partial{Header: chain.Header{Seq: 2*block + uint64(part), Block: block, Part: part + 1, Closes: part == 1}})
		}
	}
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func TestTheChainIsWholeOrNotUsedAtAll(t *testing.T) {
	for name, c := range map[string]struct {
		copies [][]uint64
		want   string
	}{
		"one copy is whole":       {[][]uint64{{1, 4}, nil, {1, 2}, {1, 2, 3, 4}}, ""},
		"each copy lacks a part":  {[][]uint64{{1, 3}, nil, {1, 2}, {2, 4}}, ""},
		"all lack the same block": {[][]uint64{{1, 2, 4}, {1, 4}}, "1 of the 4 final blocks, of which the first is block 3"},
		"all end too soon":        {[][]uint64{{1, 2}, {1}}, "2 of the 4 final blocks"},
	} {
		t.Run(name, func(t *testing.T) {
			dir, outcomes := t.TempDir(), []outcome{{Final: 4}}
			for _, blocks := range c.copies {
				host := hostDir(dir, len(outcomes))
				if err := os.Mkdir(host, 0o755); err != nil {
					t.Fatal(err)
				}
				if err := os.WriteFile(filepath.Join(host, chainFile), chainOf(t, blocks...), 0o644); err != nil {
					t.Fatal(err)
				}
				outcomes = append(outcomes, outcome{Copied: blocks})
			}
			path, err := wholeChain(dir, outcomes)
			if (err == nil) != (c.want == "") || err != nil && !strings.Contains(err.Error(), c.want) {
				t.Fatalf("got %v, want %q", err, c.want)
			}
			if got, _ := os.ReadFile(path); err == nil && !bytes.Equal(got, chainOf(t, 1, 2, 3, 4)) {
				t.Errorf("%s is not the whole chain", path)
			}
		})
	}
}

func TestEachSiteCopiesTheChainFromAValidatorThatNoFaultNames(t *testing.T) {
	s, err := scenario.Parse([]byte(`{"validators": 7, "accounts": 2, "rate": 1, "duration": "9s", "faults": [{"do": "kill", "target": "validators:1-2"}]}`), scenario.Scenario{Map: geo.Regions()})
	if err != nil {
		t.Fatal(err)
	}
	if got, want := (&Plan{Scenario: s}).archivists(), []int{0, 2, 3, 4, 6}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}
