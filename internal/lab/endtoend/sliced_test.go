package endtoend

import "testing"

// Each fault leaves every sliced node one good parent.
func TestShopsAtSlicedNodesOutlastALiarAParentAndAProposer(t *testing.T) {
	takeTurn(t)
	scenario := write(t, t.TempDir(), "scenario.json", `{"validators": 4, "readers": 2, "sliced": 6, "accounts": 1000, "rate": 200, "duration": "5s", "faults": [
		{"at": "1s", "do": "omit", "target": "readers:0", "for": "1s"},
		{"at": "2s", "do": "kill", "target": "readers:0", "for": "1s"},
		{"at": "3s", "do": "kill", "target": "proposer", "after_partial": 3, "for": "1s"}]}`)
	output := run(t, "bench", "--json", "--seed", "1", "--mix", "retail", "--clients", "shipped", "--scenario", scenario)
	soundReport(t, output)
	type slicedReport struct {
		AtSliced struct{ P50 *float64 } `json:"at_sliced_ms"`
		Node     struct {
			Lies int `json:"lies_caught"`
		} `json:"sliced_node"`
	}
	if r := lastLine[slicedReport](t, output); r.AtSliced.P50 == nil || r.Node.Lies == 0 {
		t.Errorf("got %s", output)
	}
}
