package endtoend

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/ports"
	"kestrel/internal/state/keyfile"
)

// twinsPatience only bounds a test that has failed.
const twinsPatience = 5 * time.Minute

// A side is some validators' processes that reach only each other.
type side struct {
	t *testing.T
	// net has the genesis and the keys, and dir the side's hosts.
	net, dir      string
	peers, listen []string
	running       map[int]*exec.Cmd
	furthest      *int
}

func newSide(t *testing.T, net string, size int) *side {
	claims := ports.From(0)
	t.Cleanup(claims.Release)
	addresses, err := claims.Addresses(2 * size)
	if err != nil {
		t.Fatal(err)
	}
	s := &side{t: t, net: net, dir: t.TempDir(), peers: addresses[:size], listen: addresses[size:], running: map[int]*exec.Cmd{}}
	t.Cleanup(s.kill)
	return s
}

func (s *side) host(v int, folder string) string { return filepath.Join(s.dir, fmt.Sprint(v), folder) }

func (s *side) key(name string, n int) string {
	return fmt.Sprintf("%s/keys/%s-%d.key", s.net, name, n)
}

func (s *side) start(from, to int) {
	for v := from; v < to; v++ {
		c := command(s.t, "validator", "--genesis", s.net+"/genesis", "--key", s.key("validator", v), "--peers", strings.Join(s.peers, ","), "--peer-listen", s.peers[v],
			"--listen", s.listen[v], "--data", s.host(v, "data"), "--runtime-dir", s.host(v, "run"), "--record-dir", s.host(v, "run"), "--log-level", "error")
		if err := errors.Join(os.MkdirAll(s.host(v, "run"), 0o700), c.Start()); err != nil {
			s.t.Fatal(err)
		}
		s.running[v] = c
	}
}

func (s *side) kill() {
	for v := range s.running {
		s.killOne(v)
	}
}

func (s *side) killOne(v int) {
	_ = s.running[v].Process.Kill()
	_ = s.running[v].Wait()
	delete(s.running, v)
}

func (s *side) urls() (urls []string) {
	for _, v := range slices.Sorted(maps.Keys(s.running)) {
		urls = append(urls, "http://"+s.listen[v])
	}
	return urls
}

// spend pays all of account 0's money to a payee, and returns the final receipt.
func (s *side) spend(ctx context.Context, payee chain.Address) (*client.Client, client.Receipt) {
	s.t.Helper()
	c, err := client.Connect(ctx, client.Config{URLs: s.urls()})
	for ; errors.Is(err, client.ErrUnreachable) && ctx.Err() == nil; time.Sleep(chain.PartialInterval) {
		c, err = client.Connect(ctx, client.Config{URLs: s.urls()})
	}
	key, unread := keyfile.Load(s.key("account", 0))
	if err := errors.Join(err, unread); err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(c.Close)
	for ctx.Err() == nil {
		var purchase client.Purchase
		if purchase, err = c.Prepare(client.Order{Payer: key.Public().Address(), Payee: payee, Amount: 1000 * chain.Unit}); err != nil {
			continue
		}
		var receipt client.Receipt
		if receipt, err = c.Pay(ctx, key, purchase, chain.Final); err == nil {
			return c, receipt
		}
	}
	s.t.Fatal(err)
	return nil, client.Receipt{}
}

// A fork has spent the same money on two sides. The first has a supermajority, and shares its first keys with the second.
type fork struct {
	sides    [2]*side
	clients  [2]*client.Client
	receipts [2]client.Receipt
}

func newFork(ctx context.Context, t *testing.T, size, twins int) *fork {
	net, supermajority := filepath.Join(t.TempDir(), "net"), size*2/3+1
	run(t, "devnet", "--init-only", "--dir", net, "--validators", fmt.Sprint(size), "--accounts", "5")
	near, far := newSide(t, net, size), newSide(t, net, size)
	near.start(0, size)
	for command(t, "resume", "--first", "--data", near.host(0, "data")).Run() != nil && command(t, "status", "--node", near.urls()[0]).Run() != nil && ctx.Err() == nil {
		time.Sleep(chain.PartialInterval)
	}
	for command(t, "status", "--node", strings.Join(near.urls(), ",")).Run() != nil && ctx.Err() == nil { // Only one that has rejoined can prove its disk.
		time.Sleep(chain.PartialInterval)
	}
	near.kill()
	if output, err := exec.CommandContext(ctx, "cp", "-a", near.dir+"/.", far.dir).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	near.start(0, supermajority)
	far.start(0, twins)
	far.start(supermajority, size)
	f := &fork{sides: [2]*side{near, far}}
	for i, s := range f.sides {
		f.clients[i], f.receipts[i] = s.spend(ctx, chain.Address{byte(i + 1)})
	}
	return f
}

func (f *fork) seal(ctx context.Context, t *testing.T, side int) {
	t.Helper()
	sealed, err := f.clients[side].Seal(ctx, f.receipts[side])
	if err == nil {
		err = sealed.VerifySeal(f.clients[1-side].Network())
	}
	if err != nil {
		t.Fatalf("side %d: %v", side, err)
	}
}

func (f *fork) nodes() string {
	return strings.Join(slices.Concat(f.sides[0].urls(), f.sides[1].urls()), ",")
}

// twinSizes returns how many validators there are, and how many of them seals withstand. Forty take about 8 cores and 8 GB.
func twinSizes() (size, tolerated int) {
	if os.Getenv("KESTREL_TEST_FORTY") != "" {
		return 40, 13
	}
	return 5, 2
}

func TestKeysThatRunTwiceSealOneHistoryWhichTheSuccessorKeeps(t *testing.T) {
	takeTurn(t)
	ctx, cancel := context.WithTimeout(t.Context(), twinsPatience)
	defer cancel()
	size, tolerated := twinSizes()
	f := newFork(ctx, t, size, tolerated)
	f.seal(ctx, t, 0)
	near, far := f.sides[0], f.sides[1]
	var asking sync.WaitGroup
	for node := range far.urls() {
		asking.Go(func() {
			var status api.Status
			for (status.SealsPaused == "" || status.Final.Block < f.receipts[1].Block+2) && ctx.Err() == nil {
				status, _ = f.clients[1].StatusOf(ctx, node)
				time.Sleep(chain.PartialInterval)
			}
			if status.SealsPaused == "" || status.Sealed.Seq >= f.receipts[1].Seq {
				t.Errorf("on the smaller side, a node has the status %+v", status)
			}
		})
	}
	asking.Wait()
	if _, err := f.clients[0].Seal(ctx, f.receipts[1]); !errors.Is(err, client.ErrOutsealed) {
		t.Errorf("the larger side says of the other's payment: %v", err)
	}

	genesis, end := near.net+"/genesis", filepath.Join(t.TempDir(), "end.act")
	run(t, "act", "draft", "end", "--genesis", genesis, "--out", end)
	for operator := range len(f.clients[0].Network().Operators) {
		run(t, "act", "sign", end, "--yes", "--key", near.key("operator", operator))
	}
	run(t, "act", "submit", end, "--node", f.nodes())
	if said := run(t, "compare", "--genesis", genesis, "--node", f.nodes()); strings.Count(said, "must be kept") != 1 {
		t.Errorf("kestrel compare says:\n%s", said)
	}
	export := func(from *side, flags ...string) string {
		validators := fmt.Sprintf("%#x", f.clients[0].Network().Validators[0][:])
		c := command(t, append([]string{"export", filepath.Join(t.TempDir(), "successor"), "--genesis", genesis, "--end", end, "--validators", validators,
			"--data", from.host(from.stopFurthest(ctx), "data"), "--others", strings.Join(from.urls(), ",")}, flags...)...)
		c.Stderr = nil
		said, _ := c.CombinedOutput()
		return string(said)
	}
	steps := [][2]string{
		{export(far), "have reported"},
		{export(far, "--few-reports", "--no-bucket", "--given-up", strings.Join(near.urls(), ",")), "have pledged block"},
	}
	far.restartFurthest(ctx) // The last export needs the report of every seat but its own.
	for _, step := range append(steps, [2]string{export(near, "--given-up", strings.Join(far.urls(), ",")), "NAME THE SUCCESSOR"}) {
		if !strings.Contains(step[0], step[1]) {
			t.Errorf("an export does not say %q:\n%s", step[1], step[0])
		}
	}
}

// stopFurthest stops the validator of an ended chain whose log goes furthest, unless it has done so, and returns its number.
func (s *side) stopFurthest(ctx context.Context) int {
	if s.furthest != nil {
		return *s.furthest
	}
	var best chain.Ballot
	for _, v := range slices.Backward(slices.Sorted(maps.Keys(s.running))) {
		answer, err := s.epochs(ctx, v)
		if err != nil {
			s.t.Fatal(err)
		}
		if rank := (chain.Ballot{Term: answer.Log.Term, Seq: answer.Log.Header.Seq}); rank.Compare(best) > 0 {
			best, s.furthest = rank, &v
		}
	}
	s.killOne(*s.furthest)
	return *s.furthest
}

func (s *side) restartFurthest(ctx context.Context) {
	s.start(*s.furthest, *s.furthest+1)
	for _, err := s.epochs(ctx, *s.furthest); err != nil && ctx.Err() == nil; _, err = s.epochs(ctx, *s.furthest) {
		time.Sleep(chain.PartialInterval)
	}
}

func (s *side) epochs(ctx context.Context, v int) (answer api.Epochs, err error) {
	conn, err := client.Dial(ctx, "http://"+s.listen[v])
	if err == nil {
		err = conn.Call(ctx, api.MethodEpochs, api.EpochsParams{Protocol: chain.LatestProtocol}, &answer)
		conn.Close()
	}
	return answer, err
}

func TestOneMoreKeyThatRunsTwiceSealsTwoHistoriesAndAllAreNamed(t *testing.T) {
	takeTurn(t)
	ctx, cancel := context.WithTimeout(t.Context(), twinsPatience)
	defer cancel()
	size, tolerated := twinSizes()
	f := newFork(ctx, t, size, tolerated+1)
	f.seal(ctx, t, 0)
	f.seal(ctx, t, 1)
	genesis, file := f.sides[0].net+"/genesis", filepath.Join(t.TempDir(), "fork.json")
	run(t, "evidence", "collect", "--genesis", genesis, "--node", f.nodes(), "--out", file)
	f.sides[0].kill()
	f.sides[1].kill()
	named := lastLine[struct{ Culprits []chain.Culprit }](t, run(t, "evidence", "check", file, "--genesis", genesis, "--json")).Culprits
	if len(named) != tolerated+1 || int(named[tolerated].Validator) != tolerated {
		t.Errorf("the evidence names %v", named)
	}
	text, _ := os.ReadFile(file)
	forged := write(t, t.TempDir(), "forged.json", strings.NewReplacer(`"seal"`, `"pledge"`, `"pledge"`, `"seal"`).Replace(string(text)))
	if exit, ok := errors.AsType[*exec.ExitError](command(t, "evidence", "check", forged, "--genesis", genesis).Run()); !ok || exit.ExitCode() != 7 {
		t.Errorf("the check of forged evidence ends with %v", exit)
	}
}
