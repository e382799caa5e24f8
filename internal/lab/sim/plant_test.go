package sim

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// An edit replaces text in a file of the repository, for one build only.
type edit struct{ file, old, new string }

// forgot matches the ways in which a broken rejoining shows.
const forgot = "before it (re)?started|leaves out|signed both|used mark"

// A plant is a bug, and the violations that count as finding it.
type plant struct {
	name, found string
	edits       []edit
}

var plants = []plant{
	{"the result of a preview is taken for any partial block on its parent", "rejected an honest|not the model's", []edit{
		{"internal/protocol/consensus/preview.go", "e.slot != header.Slot || !slices.Equal(e.subs, subs)", "!slices.Equal(subs, subs)"},
	}},
	{"a vote before sync", "before it is synced", []edit{
		{"internal/protocol/consensus/disk.go", "switch waiting := c.disk.waiting; {", "for _, ballot := range c.disk.ballots { c.vote(ballot) }; switch waiting := c.disk.waiting; {"},
	}},
	{"a quorum of half", "no majority has signed|both .* are locked", []edit{
		{"chain/committee.go", "return c.members/2 + 1", "return (c.members + 1) / 2"},
	}},
	{"votes summed across terms", "no majority has signed|both .* are locked", []edit{
		{"internal/protocol/consensus/vote.go", "votes[i].Ballot == ballot", "votes[i].Hash == ballot.Hash"},
		{"chain/certificate.go", "b.Append(fields[:0]))", "b.Append(fields[:0])[8:])"},
	}},
	{"a transfer that ignores its nonce", "are not the model's", []edit{
		{"internal/state/ledger/execute.go", "l.nonce(layer, payer) != r.Transfer.Nonce", "l.nonce(layer, payer) > r.Transfer.Nonce+1"},
	}},
	{"a lane that lets transfers overtake", "before its turn", []edit{
		{"internal/protocol/lane/transfer.go", "p.Nonce > next || ", ""},
	}},
	{"a skipped revocation", `told s\d "partial"`, []edit{
		{"internal/state/replica/feed.go", "return v.revocation(c, fork), nil", "return r.next(v, v.revocation(c, fork).Cursor)"},
	}},
	{"no fence on rejoining", forgot, []edit{
		{"internal/protocol/consensus/rejoin.go", "witnesses.round + 2", "min(witnesses.round, 0) + 1"},
	}},
	{"a fence one round too low", forgot, []edit{
		{"internal/protocol/consensus/rejoin.go", "witnesses.round + 2", "witnesses.round + 1"},
	}},
	{"support for a short log", forgot, []edit{
		{"internal/protocol/consensus/rejoin.go", "if r.trust >= diskProven {", "if true {"},
	}},
	{"old disks taken on trust", forgot, []edit{
		{"internal/protocol/consensus/rejoin.go", "max(unproven-minority", "max(unproven"},
	}},
	{"only an eighth of the disks may be old", forgot, []edit{
		{"internal/protocol/consensus/rejoin.go", "max(unproven-minority", "max(unproven-(network.Size()+7)/8"},
	}},
	{"a marker that vouches for an older disk", forgot, []edit{
		{"internal/protocol/consensus/rejoin.go", " && m.Ticket >= other.Ticket", ""},
	}},
	{"chain time that follows the wall clocks", "chain time", []edit{
		{"internal/protocol/membership/clock.go", "clamp(toWalls, -drift.of(elapsed), drift.of(elapsed))", "toWalls + drift.of(0)"},
	}},
	{"a restart that takes the time from the wall clocks", "chain time", []edit{
		{"internal/protocol/membership/clock.go", "if r.Running && r.Chain <= horizon {", "if false {"},
		{"internal/protocol/consensus/rejoin.go", "knowsTime := !c.clock.Guessing() || c.log.Leading()", "knowsTime := true"},
	}},
}

// epochPlants are bugs in the change of epoch.
var epochPlants = []plant{
	{"rejoining that ends although the next epoch may have begun", forgot, []edit{
		{"internal/protocol/consensus/rejoin.go", "if c.epochIsOver() && !c.rejoin.mayJoin(c.head().Term.Round()) {", "if false {"},
	}},
	{"a proposer that streams beyond its epoch", "is not of epoch", []edit{
		{"internal/protocol/consensus/propose.go", " && !c.epochIsOver()", ""},
	}},
	{"a majority of the previous committee", "no majority has signed|both .* are locked", []edit{
		{"chain/committee.go", "\t\tc.members++\n\t}\n", "\t\tc.members++\n\t}\n\tif previous != nil {\n\t\tc.members = previous.members\n\t}\n"},
	}},
	{"a lane that keeps its retired key", "no payment gets through|bad signature", []edit{
		{"internal/protocol/consensus/epoch.go", "c.own.lane != nil && key.Public() != c.Key.Public()", "false"},
	}},
}

// readinessPlants show only where no act overrides the check.
var readinessPlants = []plant{
	{"a change for which no majority is ready", "has locked nothing", []edit{
		{"internal/protocol/consensus/epoch.go", "err != nil || readiness.Acceptable()", "err != nil || readiness.Acceptable() || true"},
	}},
}

// growthPlants show once the founders have become a minority. All were real bugs, and so was that of restartPlants.
var growthPlants = []plant{
	{"empty disks that go on if everyone answers", forgot, []edit{
		{"internal/protocol/consensus/rejoin.go", "return max(minority+1-remember-unproven, 0)", "return 0"},
	}},
	{"a say in an epoch for founders who come from another chain", "which is not in the chain|" + forgot, []edit{
		{"internal/protocol/consensus/epoch.go", " || !c.rejoin.confirmed", ""},
		{"internal/protocol/consensus/follow.go", "c.hasBase() && c.rejoin.mayJoin", "c.rejoin.mayJoin"},
		{"internal/protocol/consensus/status.go", "if !c.hasBase() {", "if false {"},
	}},
	{"an abandoned checkpoint that is taken for damage", "is damaged", []edit{
		{"internal/state/replica/load.go", "if errors.Is(err, chain.ErrEpoch) {", "if errors.Is(err, chain.ErrEpoch) && false {"},
	}},
}

// restartPlants are bugs in restarts by the operators.
var restartPlants = []plant{
	{"a restart that counts although the chain has moved on", "came late", []edit{
		{"internal/state/replica/restart.go", "case locked.Seq > base.Seq && ", "case false && "},
		{"internal/state/replica/restart.go", "case locked.Hash == base.Hash,", "case locked.Seq >= base.Seq,"},
	}},
	{"a consent that does not stop its validator", "came late", []edit{
		{"internal/state/replica/epochs.go", "r.Consented(); epoch != 0 {", "r.Consented(); epoch != 0 && false {"},
	}},
}

// moneyPlants are bugs in issuing and redeeming.
var moneyPlants = []plant{
	{"an issue that executes again with another id", "are not the model's", []edit{
		{"chain/governance.go", "if a.Version == current {", "if a.Version <= current {"},
	}},
	{"a redemption that leaves the money in the account", "has a total of|balance of", []edit{
		{"internal/state/ledger/act.go", "layer.setBalance(issuer, left)", "_, _ = issuer, left"},
	}},
	{"a revoked issue that stays in the supply", "has a total of", []edit{
		{"chain/governance.go", "\tif _, ok := a.Change.(*SetOperators); ok {", "\tg.Supply = next.Supply\n\tif _, ok := a.Change.(*SetOperators); ok {"},
	}},
}

// forgerPlants are bugs in sharing the checks of payers' signatures.
var forgerPlants = []plant{
	{"one checker too few", "is locked, with a forged", []edit{
		{"internal/protocol/attest/share.go", "(members + 2) / 3", "(members - 1) / 3"},
	}},
	{"a vote that stops waiting when the next partial block comes", "is locked, with a forged", []edit{
		{"internal/protocol/attest/book.go", "len(p.open) > 0 {", "len(p.open) > 0 && p == b.tail[len(b.tail)-1] && len(b.tail) == 1 {"},
	}},
	{"a proposer that counts twice for its own lane", "one validator alone", []edit{
		{"internal/protocol/consensus/signatures.go", "sub).Len() < 2", "sub).Len() < 1"},
		{"internal/protocol/consensus/signatures.go", "if v != proposer && v != next {", "if v != c.Self {"},
	}},
	{"a proposer that takes the owner's word", "one validator alone", []edit{
		{"internal/protocol/consensus/preview.go", "selection.Good = c.checks.Require", ""},
		{"internal/protocol/consensus/signatures.go", "proposer == c.Self || next == c.Self || ", ""},
	}},
	{"a vote for what nobody has attested in time", "is locked, with a forged", []edit{
		{"internal/protocol/attest/book.go", "if open.checkers.Len() >= p.needed {", "if open.checkers.Len() >= p.needed || now >= p.sharedAt+p.patience {"},
	}},
}

// fortyPlants show only when many of forty validators are dead.
var fortyPlants = []plant{
	{"with too few alive to share the checks, nobody makes them", "is locked, with a forged", []edit{
		{"internal/protocol/attest/policy.go", "if c.Alive < 2*Needed(c.Members) {", "if false {"},
		{"internal/protocol/attest/policy.go", "if c.Failover {", "if false {"},
		{"internal/protocol/consensus/signatures.go", "	c.checks.Extend(c.Network, whole, able,", "	if c.roster.Alive == c.Network.Quorum() { whole = &chain.Whole{Partial: whole.Partial} }\n	c.checks.Extend(c.Network, whole, able,"},
	}},
}

// lost matches the ways in which accepting too much shows.
const lost = "was dropped|had no verdict|without a fault|revoked"

// loadPlants are bugs that show only in a loaded weather.
var loadPlants = map[Weather][]plant{
	checkOverload: {
		{"a limiter that never limits", lost, []edit{
			{"internal/protocol/admission/limiter.go", "	if limit == 0 || math.IsInf(limit, 1) {\n		return true", "	if math.IsInf(limit, 1) || true {\n		return true"},
		}},
		{"a limiter that never reopens", "within capacity.*usual load again", []edit{
			{"internal/protocol/admission/limiter.go", "	if now < l.refusingUntil && (", "	if !l.share.chainShort && l.crowdedUntil > 0 { l.share.limit = leastLimit }\n	if now < l.refusingUntil && ("},
		}},
		{"a limiter that falls back to its floor", "were carried", []edit{
			{"internal/protocol/admission/share.go", "s.wanted), room), leastLimit)", "s.wanted), leastOffer), leastLimit)"},
		}},
		{"overload answered with cut_off", "without a fault: cut_off", []edit{
			{"internal/protocol/admission/limiter.go", "case now >= l.crowdedUntil:", "case true:"},
		}},
	},
	diskOverload: {
		{"a monitor that ignores the disk's speed", lost, []edit{
			{"internal/protocol/consensus/load.go", "max(loop.Time(unexecuted), unwritten)", "max(loop.Time(unexecuted), 0*unwritten)"},
		}},
	},
	hotLane: {
		{"a bulk payer that does not give way", "shoppers got only", []edit{
			{"internal/protocol/admission/payers.go", "return sent > bulkLeast &&", "return false && sent > bulkLeast &&"},
		}},
		{"lanes that are all cut by the same share", "quiet lanes got only", []edit{
			{"internal/protocol/admission/share.go", "fairLevel(append(slices.Clip(load.Demands), s.wanted), room)", "s.wanted*room/total"},
		}},
	},
	lossyLinks: {
		{"lost sub-blocks that are never asked for", lost + "|within capacity|healthy proposer", []edit{
			{"internal/protocol/spread/repair.go", "if len(needs) == 0 || len(sources) == 0 {", "if true {"},
		}},
	},
	uplinkOverload: {
		{"a monitor that ignores how late its own lane is", lost, []edit{
			{"internal/protocol/admission/monitor.go", "Flow{m.delivered.rate(now, window), own.LaneDelay}", "Flow{Lateness: 0 * window}"},
		}},
	},
	relayedLane: {
		{"a hot lane that uses no relays", lost + "|within capacity", []edit{
			{"internal/protocol/spread/routes.go", "Copies: min(int(float64(peers)*", "Copies: min(peers+int(float64(peers)*"},
			{"internal/protocol/spread/routes.go", "if needed || budget.OnePerRegion &&", "if needed || false &&"},
		}},
		{"a limiter that takes any delay for overload", "within capacity", []edit{
			{"internal/protocol/admission/estimate.go", "= 60 * time.Millisecond, 90 *", "= 11 * time.Millisecond, 12 *"},
		}},
	},
}

func TestPlantedBugsAreFound(t *testing.T) {
	t.Parallel()
	findPlants(t, AnyWeather, 5000, plants)
}

func TestPlantedBugsInTheChangeOfEpochAreFound(t *testing.T) {
	t.Parallel()
	findPlants(t, stormyChanges, 3000, epochPlants)
	findPlants(t, stormyCheckedChanges, 1000, readinessPlants)
}

func TestPlantedBugsInGrowthAndRestartsAreFound(t *testing.T) {
	t.Parallel()
	findPlants(t, stormyGrowth, 500, growthPlants)
	findPlants(t, stormyRestarts, 200, restartPlants)
}

func TestPlantedBugsInMoneyAreFound(t *testing.T) {
	t.Parallel()
	findPlants(t, stormyMoney, 200, moneyPlants)
}

func TestPlantedBugsInSharedChecksAreFound(t *testing.T) {
	t.Parallel()
	findPlants(t, stormyForgers, 500, forgerPlants)
	findPlants(t, fortyForgers, 60, fortyPlants)
}

func TestPlantedBugsAreFoundUnderLoad(t *testing.T) {
	t.Parallel()
	for weather, plants := range loadPlants {
		findPlants(t, weather, 50, plants)
	}
}

// root is the repository's, which the edits' files are relative to.
const root = "../../.."

// This takes no time, and runs with -short too. So whoever moves planted code hears of it before any hunt begins.
func TestEveryPlantStillApplies(t *testing.T) {
	for _, plant := range slices.Concat(append(slices.Collect(maps.Values(loadPlants)), plants, epochPlants, readinessPlants, growthPlants, restartPlants, moneyPlants, forgerPlants, fortyPlants)...) {
		if _, err := applyEdits(plant.edits); err != nil {
			t.Errorf("%s: %v", plant.name, err)
		}
	}
}

func TestSeveralEditsToOneFileAllApply(t *testing.T) {
	edited, err := applyEdits([]edit{{"go.mod", "module kestrel", "module first"}, {"go.mod", "\ngo 1.", "\ngo second."}})
	if text := edited["go.mod"]; err != nil || !strings.Contains(text, "module first") || !strings.Contains(text, "go second.") {
		t.Fatalf("got %.60q and %v", text, err)
	}
}

func findPlants(t *testing.T, weather Weather, seeds int, plants []plant) {
	t.Helper()
	if testing.Short() {
		t.Skip("it builds the program once for each bug")
	}
	for _, plant := range plants {
		t.Run(plant.name, func(t *testing.T) {
			t.Parallel()
			program := buildWith(t, plant.edits, "./internal/lab/sim/testdata/sweep")
			t.Log(hunt(t, program, weather, seeds, regexp.MustCompile(plant.found)))
		})
	}
}

// The hunts use a smaller program, so this tries the one that people run.
func TestPlantedBugsFailTheSimCommand(t *testing.T) {
	if testing.Short() {
		t.Skip("it builds the program")
	}
	t.Parallel()
	plant := moneyPlants[0]
	run := exec.CommandContext(t.Context(), buildWith(t, plant.edits, "./cmd/kestrel"),
		"sim", "--weather="+string(stormyMoney), "--failures", "20", "--first", "1", "--seeds", "20")
	output, err := run.CombinedOutput()
	if err == nil || !slices.ContainsFunc(violationLine.FindAll(output, -1), regexp.MustCompile(plant.found).Match) {
		t.Fatalf("got %v, and no violation like %q in: %.2000s", err, plant.found, output)
	}
}

// buildWith returns the path of a program that was built with the edits. Leaving out the debugger's tables halves the time to link it.
func buildWith(t *testing.T, edits []edit, main string) string {
	t.Helper()
	program := filepath.Join(t.TempDir(), "planted")
	build := exec.CommandContext(t.Context(), "go", "build", "-ldflags=-w", "-overlay", overlay(t, edits), "-o", program, main)
	build.Dir = root
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return program
}

var violationLine = regexp.MustCompile(`(?m)^seed (\d+) at .*`)

// hunt returns the first violation that matches, in a seed that passes without the bug. A bug may show in other ways before that.
//
// It runs each seed once, so a bug that is never found costs one sweep, even if it breaks every seed in some other way.
// The batches start with one seed and grow, because most bugs show at once, and the other hunts keep the cores busy.
func hunt(t *testing.T, program string, weather Weather, seeds int, found *regexp.Regexp) string {
	t.Helper()
	other := "none"
	for done := 0; done < seeds; {
		batch := min(max(done/2, 1), seeds-done)
		run := exec.CommandContext(t.Context(), program, "--weather="+string(weather), "--first", fmt.Sprint(done+1), "--seeds", fmt.Sprint(batch))
		output, err := run.CombinedOutput()
		violations := violationLine.FindAllStringSubmatch(string(output), -1)
		if err != nil && len(violations) == 0 {
			t.Fatalf("seeds %d to %d: %v: %.2000s", done+1, done+batch, err, output)
		}
		for _, violation := range violations {
			seed, _ := strconv.ParseUint(violation[1], 10, 64)
			if other = violation[0]; found.MatchString(other) && Run(seed, weather, nil).Violation == nil {
				return violation[0]
			}
		}
		done += batch
	}
	t.Fatalf("%d seeds gave no violation like %q that the bug caused. The last violation of any kind: %s", seeds, found, other)
	return ""
}

// applyEdits returns the edited text of each file. An edit sees the result of those before it.
func applyEdits(edits []edit) (map[string]string, error) {
	texts := map[string]string{}
	for _, e := range edits {
		if _, begun := texts[e.file]; !begun {
			source, err := os.ReadFile(filepath.Join(root, e.file))
			if err != nil {
				return nil, err
			}
			texts[e.file] = string(source)
		}
		if n := strings.Count(texts[e.file], e.old); n != 1 {
			return nil, fmt.Errorf("%s has %q %d times, not once: bring this plant up to date", e.file, e.old, n)
		}
		texts[e.file] = strings.Replace(texts[e.file], e.old, e.new, 1)
	}
	return texts, nil
}

// overlay writes edited copies of the files, and returns the list that tells the compiler to use them.
func overlay(t *testing.T, edits []edit) string {
	t.Helper()
	write := func(name string, data []byte) string {
		path := filepath.Join(t.TempDir(), name)
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	texts, err := applyEdits(edits)
	if err != nil {
		t.Fatal(err)
	}
	replace := map[string]string{} // The compiler reads these names from the folder in which it runs.
	for file, text := range texts {
		replace[file] = write(filepath.Base(file), []byte(text))
	}
	list, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		t.Fatal(err)
	}
	return write("overlay.json", list)
}
