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
	{"a vote before sync", "before it is synced", []edit{
		{"internal/protocol/chainlog/disk.go", "\tswitch {\n\tcase changed:", "\tl.votes.durable = append(l.votes.durable, d.ballots...)\n\tl.CastVotes()\n\tswitch {\n\tcase changed:"},
	}},
	{"an append before the leader has synced its term", "which it has not synced", []edit{
		{"internal/protocol/chainlog/disk.go", " || m.Term > l.disk.durable.Term", ""},
	}},
	{"a quorum of half", "no majority has signed|both .* are locked", []edit{
		{"chain/committee.go", "return c.members/2 + 1", "return (c.members + 1) / 2"},
	}},
	{"votes summed across terms", "no majority has signed|both .* are locked", []edit{
		{"internal/protocol/chainlog/vote.go", "votes[i].Ballot == ballot", "votes[i].Hash == ballot.Hash"},
		{"chain/certificate.go", "b.Append(fields[:0]))", "b.Append(fields[:0])[8:])"},
	}},
	{"a transfer that ignores its nonce", "are not the model's", []edit{
		{"internal/state/ledger/execute.go", "x.ledger.nonce(x.layer, payer) != nonce", "x.ledger.nonce(x.layer, payer) > nonce+1"},
	}},
	{"a lane that lets transfers overtake", "before its turn", []edit{
		{"internal/protocol/lane/transfer.go", "p.Nonce > next || ", ""},
	}},
	{"a skipped revocation", `told s\d "partial"`, []edit{
		{"internal/state/replica/feed.go", "return v.revocation(c, fork), nil", "return fd.next(v, v.revocation(c, fork).Cursor)"},
	}},
	{"no fence on rejoining", forgot, []edit{
		{"internal/protocol/recovery/evidence.go", "w.Term.Round()+2", "min(w.Term.Round(), 0)+1"},
	}},
	{"a fence one round too low", forgot, []edit{
		{"internal/protocol/recovery/evidence.go", "w.Term.Round()+2", "w.Term.Round()+1"},
	}},
	{"support for a short log", forgot, []edit{
		{"internal/protocol/election/rejoin.go", "return e.Sure() || ", "return true || "},
	}},
	{"old disks taken on trust", forgot, []edit{
		{"internal/protocol/recovery/evidence.go", "e.atLeast(chainlog.DiskProven))", "e.atLeast(chainlog.DiskUnproven))"},
	}},
	{"only an eighth of the disks may be old", forgot, []edit{
		{"internal/protocol/recovery/evidence.go", "e.atLeast(chainlog.DiskProven))", "e.atLeast(chainlog.DiskProven), e.Network.Minority()+1+(e.Network.Size()+7)/8-e.atLeast(chainlog.DiskUnproven))"},
	}},
	{"a marker that vouches for an older disk", forgot, []edit{
		{"internal/protocol/chainlog/trust.go", " && d.Written.Ticket >= m.Ticket", ""},
	}},
	{"chain time that follows the wall clocks", "chain time", []edit{
		{"internal/protocol/chaintime/clock.go", "clamp(toWalls, -drift.of(elapsed), drift.of(elapsed))", "toWalls + drift.of(0)"},
	}},
	{"a restart that takes the time from the wall clocks", "chain time", []edit{
		{"internal/protocol/chaintime/clock.go", "if r.Running && r.Chain <= horizon {", "if false {"},
		{"internal/protocol/election/rejoin.go", " || e.Clock.Guessing()", ""},
	}},
}

// epochEndPlants show only if a crash makes a validator forget an epoch that it has spoken in, which is too rare in other storms.
var epochEndPlants = []plant{
	{"rejoining that ends although the next epoch may have begun", forgot, []edit{
		{"internal/protocol/election/rejoin.go", "return log.EpochIsOver() && !r.mayJoin(log.Head().Term.Round())", "return false"},
	}},
}

// epochPlants are bugs in the change of epoch.
var epochPlants = []plant{
	{"a proposer that streams beyond its epoch", "is not of epoch", []edit{
		{"internal/protocol/chainlog/log.go", " && !l.EpochIsOver()", ""},
	}},
	{"a majority of the previous committee", "no majority has signed|both .* are locked", []edit{
		{"chain/epoch.go", "\tc.prepare()\n", "\tc.prepare()\n\tc.members = before.members\n"},
	}},
	{"a lane that keeps its retired key", "no payment gets through|bad signature", []edit{
		{"internal/protocol/consensus/epoch.go", "key.Public() != c.Key.Public()", "false"},
	}},
}

// readinessPlants show only where no act overrides the check.
var readinessPlants = []plant{
	{"a change for which no majority is ready", "takes a change although", []edit{
		{"internal/protocol/consensus/epoch.go", "err != nil || readiness.Acceptable()", "err != nil || readiness.Acceptable() || true"},
	}},
}

// growthPlants show once the founders have become a minority. All were real bugs, and so was that of restartPlants.
var growthPlants = []plant{
	{"empty disks that go on if everyone answers", forgot, []edit{
		{"internal/protocol/recovery/evidence.go", "return w.Ordered == e.Roll", "return true"},
	}},
	{"a say in an epoch for founders who come from another chain", "which is not in the chain|" + forgot, []edit{
		{"internal/protocol/election/rejoin.go", "!e.log.Confirmed || ", ""},
		{"internal/protocol/election/messages.go", "e.log.HasBase() && e.mayJoin", "e.mayJoin"},
		{"internal/protocol/election/election.go", "if !e.log.HasBase() {", "if false {"},
	}},
	{"an abandoned checkpoint that is taken for damage", "is damaged", []edit{
		{"internal/state/replica/load.go", "if errors.Is(err, chain.ErrEpoch) {", "if errors.Is(err, chain.ErrEpoch) && false {"},
	}},
}

// astray matches the ways in which a second chain shows.
const astray = "second chain"

// callPlants show only where validators make real calls and note their progress. Most were real bugs.
var callPlants = map[Weather][]plant{
	stormyMoves: {
		{"a marker that proves a disk although another host has had the seat", forgot, []edit{
			{"internal/protocol/election/incarnation.go", "case peer.newborn() ||", "case true || peer.newborn() ||"},
		}},
	},
	stormyMovedMajority: {
		{"a change of validators just after a cold start", forgot + "|are locked", []edit{
			{"internal/protocol/recovery/freeze.go", "left > 0 {", "left < 0 {"},
		}},
		{"a marker that a process renews without rejoining", forgot + "|are locked", []edit{
			{"internal/protocol/consensus/view.go", "RenewsMarker = c.election.Rejoined()", "RenewsMarker = true"},
		}},
		{"a marker that never expires", forgot + "|are locked", []edit{
			{"internal/protocol/consensus/core.go", " && p.Age <= host.Lifetime(network)", ""},
		}},
		{"a cold start that finishes a change of validators at once", forgot + "|are locked", []edit{
			{"internal/protocol/recovery/evidence.go", "return w.Changing }", "return false }"},
		}},
		{"a freeze that only the lanes enforce", forgot + "|are locked", []edit{
			{"internal/protocol/consensus/propose.go", "c.election.Freeze.Check(c.Now) != nil", "false"},
		}},
	},
	stormyOldEpochs: {
		{"images that resume by themselves if all answer", forgot + "|are locked", []edit{
			{"internal/protocol/recovery/evidence.go", "return w.Ordered == e.Roll", "return w.Ordered == e.Roll || w.Trust >= chainlog.DiskUnproven"},
		}},
		{"an order that is taken whatever its epoch", forgot + "|are locked", []edit{
			{"internal/protocol/recovery/order.go", "return epoch == e.Network.Epoch ||", "return true ||"},
		}},
	},
	stormyEnds: {
		{"an order that is taken although most disks are lost", forgot + "|are locked", []edit{
			{"internal/protocol/recovery/evidence.go", "case len(wait.Empty) >= e.Network.Quorum():", "case false:"},
		}},
		{"an end that anyone can sign", "have not signed", []edit{
			{"internal/state/replica/end.go", "return network.VerifyEnd(e.Proof, executed)", "return nil"},
		}},
		{"an end that is not synced", "forgotten the end", []edit{
			{"internal/state/replica/end.go", "r.store.Write(rows), r.store.Sync()", "r.store.Write(rows)"},
		}},
		{"a validator that runs on after the end", "after the end", []edit{
			{"internal/protocol/consensus/epoch.go", "if i < 0 || obstacle != nil {", "if i < 0 || obstacle != nil && !errors.Is(obstacle, replica.ErrEnded) {"},
		}},
		{"an end that is not passed on", "nobody has told", []edit{
			{"internal/node/epochsync/warnings.go", "own.end = &end.Notice", "own.end = nil"},
		}},
		{"an export that gives up what another validator has voted for", "without a word", []edit{
			{"internal/protocol/successor/standing.go", "case other.Rank.Compare(s.rank) > 0 &&", "case false &&"},
		}},
		{"an export that keeps only what its folder has locked", "is refused", []edit{
			{"internal/protocol/successor/source.go", "return batch.Verify() &&", "return false &&"},
		}},
		{"a successor with the ledger of the last final block", "the successor (gives|has a total)", []edit{
			{"internal/protocol/successor/source.go", "Bequeath(s.base,", "Bequeath(s.replica.At(s.replica.Tips().Final.Seq),"},
		}},
		{"a successor in which an issuer's acts count from 0 again", "has the settings", []edit{
			{"internal/protocol/successor/source.go", "return !chain.IsInherited", "return true || !chain.IsInherited"},
		}},
		{"a payment beyond the base that is called kept", "has kept", []edit{
			{"internal/state/replica/kept.go", " && receipt.Seq <= k.base.Seq", ""},
		}},
	},
	stormyForks: {
		{"a fork that is only noted", "runs on beside", []edit{
			{"internal/state/replica/forks.go", "if f.isRetired(&fork.First) && !f.holds(&fork.First) {", "if true {"},
		}},
		{"a validator that runs on with the evidence of a fork", "after a fork", []edit{
			{"internal/protocol/chainlog/log.go", "return l.Replica.Forks().Open() != nil", "return false"},
		}},
	},
	stormyFounders: {
		{"a first start although a founder has noted its progress", astray, []edit{
			{signStateFile, "return max(s.Locked, s.Note.Seq)", "return 0"},
		}},
		{"founders who stay in their own epoch", "after it was told", []edit{
			{"internal/protocol/consensus/epoch.go", "latest != c.Network {", "latest != c.Network && (c.Network.Epoch > 0 || latest.Epoch < 2) {"},
		}},
	},
}

// moneyPlants are bugs in issuing and redeeming.
var moneyPlants = []plant{
	{"an issue that executes again with another id", "are not the model's", []edit{
		{"chain/governance.go", "if a.Version == current {", "if a.Version <= current {"},
	}},
	{"a redemption that leaves the money in the account", "has a total of|balance of", []edit{
		{"internal/state/ledger/effect.go", "a.gain != 0 ||", "a.gain != 0 && x.receipt.Payee != (chain.Address{}) ||"},
	}},
	{"a revoked issue that stays in the supply", "has a total of", []edit{
		{"chain/governance.go", "\tif _, ok := a.Change.(*SetOperators); ok {", "\tg.Supply = next.Supply\n\tif _, ok := a.Change.(*SetOperators); ok {"},
	}},
}

// forgerPlants are bugs in dealing with forged payments.
var forgerPlants = []plant{
	{"a forged sub-block that is pooled like any other", "has a forged payment", []edit{
		{"internal/protocol/lane/pool.go", "v.forged = true", "v.forged = false"},
	}},
	{"a follower that takes the proposer's word", "has a forged payment", []edit{
		{"internal/protocol/chainlog/log.go", "if l.Pool.Forged(sub) {", "if false {"},
	}},
	{"a disk whose unlocked partial blocks are taken on trust", "has a forged payment", []edit{
		{"internal/protocol/chainlog/open.go", "seq > locked.Seq && forged(sub)", "seq > locked.Seq && false"},
	}},
}

// lost matches the ways in which accepting too much shows.
const lost = "was dropped|had no verdict|without a fault|revoked"

// noWindow removes a second defence, which would make up for some of the bugs below.
var noWindow = edit{"internal/protocol/admission/window.go", "return leastWindow + w.proven", "return 1<<30 + w.proven"}

// loadPlants are bugs that show only in a loaded weather.
var loadPlants = map[Weather][]plant{
	checkOverload: {
		{"a limiter that never limits", lost, []edit{
			{"internal/protocol/admission/limiter.go", "	if !l.share.isLimited() {\n		return !l.share.shut", "	if math.IsInf(limit, 1) || true {\n		return true"},
			noWindow,
		}},
		{"a limiter that never reopens", "within capacity.*usual load again", []edit{
			{"internal/protocol/admission/limiter.go", "	l.contact.observe(", "	if !l.share.chainShort && l.shortage.blamedUntil[crowd] > 0 { l.share.limit = leastLimit }\n	l.contact.observe("},
		}},
		{"a limiter that falls back to its floor", "were carried", []edit{
			{"internal/protocol/admission/share.go", "s.wanted), room), leastLimit)", "s.wanted), leastOffer), leastLimit)"},
		}},
		{"overload answered with cut_off", "without a fault: cut_off", []edit{
			{"internal/protocol/admission/limiter.go", "if cause == fault {", "if true {"},
		}},
	},
	diskOverload: {
		{"a monitor that ignores the disk's speed", lost, []edit{
			{"internal/protocol/health/monitor.go", " unwritten-chain.PartialInterval", " 0*unwritten"},
		}},
	},
	hotLane: {
		{"a bulk payer that does not give way", "shoppers got only", []edit{
			{"internal/protocol/admission/payers.go", "return sent > bulkLeast &&", "return false && sent > bulkLeast &&"},
		}},
	},
	hotLaneOnDisks: {
		{"lanes that are all cut by the same share", "quiet lanes got only", []edit{
			{"internal/protocol/admission/share.go", "fairLevel(append(slices.Clip(load.Demands), s.wanted), room)", "s.wanted*room/total"},
		}},
	},
	lossyLinks: {
		// Either alone makes up for random loss.
		{"lost sub-blocks that are neither sent again nor asked for", lost + "|within capacity|healthy proposer", []edit{
			{"internal/transport/datagram/flow.go", "} else if m.spare > 0 {", "} else if true {"},
			{"internal/protocol/spread/repair.go", "if len(needs) == 0 || len(sources) == 0 {", "if true {"},
		}},
	},
	uplinkOverload: {
		{"a monitor that ignores how late its own lane is", lost, []edit{
			{"internal/protocol/health/lateness.go", "Flow{m.delivered.rate(now, window), own.LaneDelay}", "Flow{Lateness: 0 * window}"},
			noWindow,
		}},
	},
	busyThinLinks: {
		{"late sub-blocks that are never asked for", lost + "|within capacity.*a few links shrink", []edit{
			{"internal/protocol/spread/repair.go", "if len(needs) == 0 || len(sources) == 0 {", "if true {"},
		}},
	},
	thinLinks: {
		{"a validator that calls itself current for a second too long", "calls itself current", []edit{
			{"internal/protocol/consensus/view.go", "final+finalFreshFor)", "final+finalFreshFor) + time.Second"},
			{"internal/protocol/consensus/view.go", " && !c.health.Flow.BacksOff()", ""},
		}},
	},
	relayedLane: {
		{"a hot lane that uses no relays", lost + "|within capacity", []edit{
			{"internal/protocol/spread/routes.go", "Copies: min(int(float64(peers)*", "Copies: min(peers+int(float64(peers)*"},
			{"internal/protocol/spread/routes.go", "if needed || budget.OnePerRegion &&", "if needed || false &&"},
		}},
		{"a limiter that takes any delay for overload", "within capacity", []edit{
			{"internal/protocol/health/lateness.go", "= 60 * time.Millisecond, 90 *", "= 11 * time.Millisecond, 12 *"},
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
	findPlants(t, stormyEpochEnds, 500, epochEndPlants)
	findPlants(t, stormyHastyChanges, 1000, readinessPlants)
}

func TestPlantedBugsInGrowthAreFound(t *testing.T) {
	t.Parallel()
	findPlants(t, stormyGrowth, 500, growthPlants)
}

func TestPlantedBugsInCallsAndColdStartsAreFound(t *testing.T) {
	t.Parallel()
	for weather, plants := range callPlants {
		findPlants(t, weather, 500, plants)
	}
}

func TestPlantedBugsInMoneyAreFound(t *testing.T) {
	t.Parallel()
	findPlants(t, stormyMoney, 200, moneyPlants)
	findPlants(t, stormyFreezes, 200, freezePlants)
	findPlants(t, stormyRetail, 200, retailPlants)
	findPlants(t, stormyRefunds, 100, refundPlants)
	findPlants(t, stormyKeys, 100, keyPlants)
}

func TestPlantedBugsAboutForgeriesAreFound(t *testing.T) {
	t.Parallel()
	findPlants(t, stormyForgers, 500, forgerPlants)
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
	for _, plant := range slices.Concat(append(slices.AppendSeq(slices.Collect(maps.Values(loadPlants)), maps.Values(callPlants)), plants, anchorPlants, sealPlants, unitPlants, turncoatPlants, forkPlants, epochPlants, epochEndPlants, readinessPlants, growthPlants, moneyPlants, freezePlants, retailPlants, refundPlants, keyPlants, forgerPlants)...) {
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
