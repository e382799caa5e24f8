package sim

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// An edit replaces text in a file of the repository, for one build only.
type edit struct{ file, old, new string }

// Each plant is a bug, and the violations that count as finding it.
var plants = []struct {
	name, found string
	edits       []edit
}{
	{"a vote before sync", "before it is synced", []edit{
		{"internal/consensus/disk.go", "switch waiting := c.disk.waiting; {", "for _, ballot := range c.disk.ballots { c.vote(ballot) }; switch waiting := c.disk.waiting; {"},
	}},
	{"a quorum of half", "no majority has signed|both .* are locked", []edit{
		{"chain/network.go", "return n.Size()/2 + 1", "return (n.Size() + 1) / 2"},
	}},
	{"votes summed across terms", "no majority has signed|both .* are locked", []edit{
		{"internal/consensus/vote.go", "votes[i].Ballot == ballot", "votes[i].Hash == ballot.Hash"},
		{"chain/certificate.go", "b.Append(fields[:0]))", "b.Append(fields[:0])[8:])"},
	}},
	{"a skipped revocation", `told s\d "partial"`, []edit{
		{"internal/replica/feed.go", "return v.revocation(c, fork), nil", "return r.next(v, v.revocation(c, fork).Cursor)"},
	}},
	{"no fence on rejoining", ".", []edit{
		{"internal/consensus/rejoin.go", "c.rejoin.fence = round + 2", "c.rejoin.fence = min(round, 0) + 1"},
	}},
	{"a fence one round too low", ".", []edit{
		{"internal/consensus/rejoin.go", "c.rejoin.fence = round + 2", "c.rejoin.fence = round + 1"},
	}},
	{"support for a short log", ".", []edit{
		{"internal/consensus/rejoin.go", "return enough && candidate.Compare(last) >= 0", "return enough || candidate.Compare(last) >= 0 || true"},
	}},
	{"old disks taken on trust", ".", []edit{
		{"internal/consensus/rejoin.go", "witnesses[restarted]-c.Forgetful", "witnesses[restarted]"},
	}},
	{"testimony from before the restart", ".", []edit{
		{"internal/consensus/roster.go", "s.echo.boot == r.boot && ", ""},
	}},
}

func TestPlantedBugsAreFound(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds the program once for each bug")
	}
	root, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	for _, plant := range plants {
		t.Run(plant.name, func(t *testing.T) {
			run := exec.CommandContext(t.Context(), "go", "run", "-overlay", overlay(t, root, plant.edits),
				"./cmd/kestrel", "sim", "--seeds", "2000", "--failures", "1")
			run.Dir = root
			output, _ := run.CombinedOutput() // it fails if it finds the bug
			first := regexp.MustCompile(`(?m)^seed \d+ at .*`).Find(output)
			if !regexp.MustCompile(plant.found).Match(first) {
				t.Fatalf("want a violation like %q, got:\n%s", plant.found, output)
			}
			t.Logf("%s", first)
		})
	}
}

// overlay writes edited copies of the files, and returns the list that tells the compiler to use them.
func overlay(t *testing.T, root string, edits []edit) string {
	t.Helper()
	write := func(name string, data []byte) string {
		path := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	replace := map[string]string{}
	for i, e := range edits {
		path := filepath.Join(root, e.file)
		source, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		if n := strings.Count(string(source), e.old); n != 1 {
			t.Fatalf("%s has %q %d times, not once: bring this plant up to date", e.file, e.old, n)
		}
		replace[path] = write(fmt.Sprint(i, ".go"), []byte(strings.Replace(string(source), e.old, e.new, 1)))
	}
	list, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		t.Fatal(err)
	}
	return write("overlay.json", list)
}
