package endtoend

import (
	"os"
	"path/filepath"
	"testing"
)

type slicedCost struct {
	Nodes int
	Lies  int `json:"lies_caught"`
}

type slicedReport struct {
	AtSliced struct{ P50 *float64 } `json:"at_sliced_ms"`
	Node     slicedCost             `json:"sliced_node"`
	Hub      slicedCost
}

// Each fault leaves every sliced node one good parent.
func TestShopsAtSlicedNodesOutlastALiarAParentAndAProposer(t *testing.T) {
	takeTurn(t)
	scenario := write(t, t.TempDir(), "scenario.json", `{"validators": 4, "readers": 2, "sliced": 6, "accounts": 1000, "rate": 200, "duration": "5s", "faults": [
		{"at": "1s", "do": "omit", "target": "readers:0", "for": "1s"},
		{"at": "2s", "do": "kill", "target": "readers:0", "for": "1s"},
		{"at": "3s", "do": "kill", "target": "proposer", "after_partial": 3, "for": "1s"}]}`)
	output := run(t, "bench", "--json", "--seed", "1", "--mix", "retail", "--clients", "shipped", "--scenario", scenario)
	soundReport(t, output)
	if r := lastLine[slicedReport](t, output); r.AtSliced.P50 == nil || r.Node.Lies == 0 {
		t.Errorf("got %s", output)
	}
}

func TestSeparateHostsShareOutSlicedNodesHubsAndTheirShops(t *testing.T) {
	takeTurn(t)
	folder, output, err := onHosts(t, program, "localhost v0-2 r0-1 load:0 sliced:3 sliced:4\nlocalhost h0 sliced:0 sliced:1 load:0 load:1\nlocalhost h1 sliced:0 sliced:2 load:2", `{
		"validators": 3, "readers": 2, "sliced": 15, "hubs": 2, "accounts": 500, "rate": 200, "duration": "3s", "mix": "retail",
		"faults": [{"at": "1s", "do": "omit", "target": "readers:0", "for": "1s"}]}`, "--regions", "--distances", "emulated")
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	text := string(must(os.ReadFile(filepath.Join(folder, "report.json"))))
	soundReport(t, text)
	if r := lastLine[slicedReport](t, text); r.AtSliced.P50 == nil || r.Hub.Lies == 0 || r.Node.Nodes != 15 || r.Node.Lies > 0 {
		t.Errorf("got %s", text)
	}
}
