package cli

import (
	"archive/zip"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kestrel/chain"
	"kestrel/internal/lab/buckettest"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/protocol/successor"
	"kestrel/internal/state/actfile"
	"kestrel/internal/state/ancestry"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/keyfile"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

// The previous release wrote these folders. Its one validator ran twice, and paid a shop 5.00 on one side and 7.00 on the other.
// The second side halted, and then went on by forks-settled-through, or by a forced restart, which abandoned a read node of the first.
func TestFoldersThatHaveBeenThroughAForkOpenAsTheyWereAndCanBeExported(t *testing.T) {
	w, dir := newWallet(t), t.TempDir()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	run := func(line string) { w.expectOf(strings.Fields(strings.ReplaceAll(line, "./", dir+"/")), 0, "") }
	zipped, err := zip.OpenReader("testdata/forks.zip")
	check(err)
	check(errors.Join(os.CopyFS(dir, zipped), zipped.Close(), keyfile.Save(filepath.Join(dir, "operator.key"), chain.NewKey([32]byte{2}))))
	parent, err := genesis.Load(filepath.Join(dir, "genesis"))
	check(err)
	run("act draft end --genesis ./genesis --out ./end.act")
	run("act sign ./end.act --key ./operator.key --yes")
	w.expectOf(strings.Fields(fmt.Sprintf("export %s/unchecked --genesis %[1]s/genesis --data %[1]s/halted --end %[1]s/end.act --others= --validators %#x", dir, parent.Network.Validators[0][:])), exitUsage, "")
	refusing := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	defer refusing.Close()
	check(os.WriteFile(filepath.Join(dir, "keys"), []byte("[default]\naws_access_key_id = a\naws_secret_access_key = b\n"), 0o600))
	w.expectOf(strings.Fields(fmt.Sprintf("export %s/unread --genesis %[1]s/genesis --data %[1]s/halted --end %[1]s/end.act --alone --validators %#x "+
		"--bucket %s/history --bucket-region here --bucket-credentials %[1]s/keys", dir, w.Network.Network.Validators[0][:], refusing.URL)), 1, "^$")
	for name, paid := range map[string]chain.Amount{"halted": 7, "settled": 7, "restarted": 7, "abandoned": 5} {
		disk, err := store.OpenReadOnly(filepath.Join(dir, name), parent.Network.ID)
		check(err)
		folder, err := replica.Open(parent, disk, replica.Options{})
		check(err)
		if halted, obstacle := folder.Forks().Open() != nil, folder.Epochs.Obstacle(); halted != (name == "halted") || (obstacle != nil) != (name == "abandoned") {
			t.Errorf("%s: halted is %v, and the obstacle %v", name, halted, obstacle)
		}
		check(disk.Close())

		run(fmt.Sprintf("export ./after-%s --genesis ./genesis --data ./%[1]s --end ./end.act --alone --no-bucket --validators %#x", name, w.Network.Network.Validators[0][:]))
		key := filepath.Join(t.TempDir(), "operator.key") // Each copy signs one successor.
		check(keyfile.Save(key, chain.NewKey([32]byte{2})))
		run(fmt.Sprintf("act sign ./after-%s/successor.act --key %s --yes", name, key))
		next, err := genesis.Load(filepath.Join(dir, "after-"+name))
		check(err)
		ledger := next.NewLedger()
		if balance, _ := ledger.Balance(ledger.Base(), chain.Address{2}); balance != paid*chain.Unit {
			t.Errorf("%s: the shop has %v", name, balance)
		}
	}
}

func TestCompareSortsNodesIntoSides(t *testing.T) {
	w := newWallet(t)
	behind, best, forked := w.NewNode(replica.Options{}), w.NewNode(replica.Options{}), w.NewNode(replica.Options{})
	forked.Finalize(w.Purchase(0, 1, 1))
	best.Finalize()
	behind.Follow(best)
	best.Finalize()
	urls := []string{w.Serve(behind, rpc.Limits{}).URL, w.Serve(forked, rpc.Limits{}).URL, w.Serve(best, rpc.Limits{}).URL}
	dir := t.TempDir()
	if err := w.Genesis.Save(dir); err != nil {
		t.Fatal(err)
	}
	w.expectOf([]string{"compare", "--genesis", dir, "--node", strings.Join(urls, ",")}, 0,
		fmt.Sprintf("\n1 +%[3]s .*\n1 +%[1]s .*\n2 +%[2]s .*side 1 is that of %[3]s\n", urls[0], urls[1], urls[2]))
}

func TestCompareKeepsOnlyASideThatIsShownToHaveEveryPledgedBlock(t *testing.T) {
	w, network, dir := newWallet(t), chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, 1000), t.TempDir()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	stale, ahead, forked := network.NewNode(replica.Options{}), network.NewNode(replica.Options{}), network.NewNode(replica.Options{})
	seal := stale.Attest(chain.Attestation{Stage: chain.StageSeal, Header: stale.Finalize(network.Purchase(0, 1, 1)).Header}, 3)
	check(errors.Join(stale.Seals().Keep(seal), network.Genesis.Save(dir)))
	ahead.Follow(stale)
	for range 3 * ancestry.Width {
		ahead.Finalize()
		forked.Finalize()
	}
	join := func(source *chaintest.Node, sealed bool) *chaintest.Node {
		joined := network.NewNode(replica.Options{})
		check(joined.RestoreFrom(source))
		if joined.Follow(source); sealed {
			check(joined.Seals().Keep(source.Attest(chain.Attestation{Stage: chain.StageSeal, Header: source.Final().Header}, 3)))
		}
		return joined
	}
	withPath, lock, sealedToo := join(ahead, false), ahead.Locked().Header, network.NewNode(replica.Options{})
	path, _ := ahead.Ancestry().Prove(seal.Seq(), lock.Seq)
	check(withPath.Seals().TakePath(seal, path, &lock))
	sealedToo.Follow(forked)
	check(sealedToo.Seals().Keep(forked.Attest(chain.Attestation{Stage: chain.StageSeal, Header: forked.Final().Header}, 3)))
	for name, c := range map[string]struct {
		longer *chaintest.Node
		exit   int
		want   string
	}{
		"another side":                    {forked, 0, "Side 1 is refused.*Side 2 must be kept"},
		"another side, without the hash":  {join(forked, false), 0, "Side 1 is refused.* lacks the hash .*Side 2 must be kept"},
		"the same side, without the hash": {join(ahead, false), 0, "Side 1 is refused.*Side 2 may only be behind side 1.*Side 2 must be kept"},
		"a later seal for the hash":       {join(ahead, true), 0, "Side 2 is refused.*Side 1 must be kept"},
		"the seal's path":                 {withPath, 0, "ENDED\n1 [^\n]*\n1 [^\n]*\n\nThe best folder of side 1 is that of \\S+\n$"},
		"both are sealed":                 {sealedToo, exitDeclined, "Side 1 is refused.*Side 2 is refused[^\n]*\n$"},
	} {
		t.Log(name)
		w.expectOf([]string{"compare", "--genesis", dir, "--node", w.Serve(stale, rpc.Limits{}).URL + "," + w.Serve(c.longer, rpc.Limits{}).URL}, c.exit, c.want)
	}
}

func TestAnExportKeepsTheLaterAndTheSealedBlocksOfItsBucket(t *testing.T) {
	network, saves := chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, 1000), new(buckettest.Fake)
	newNode := func() *chaintest.Node {
		node := network.NewNodeIn(t.TempDir(), replica.Options{})
		t.Cleanup(func() { _ = node.Store.Close() })
		node.Store.UseBucket(saves, network.Network.ID)
		return node
	}
	archive, backup, level, forked := newNode(), newNode(), newNode(), newNode()
	forked.Finalize()
	archive.Finalize(network.Purchase(0, 1, 1))
	backup.Follow(archive)
	archive.Finalize(network.Purchase(0, 1, 70))
	level.Follow(archive)
	check := func(node *chaintest.Node) error {
		source := successor.From(node.Writer, node.Store, 0)
		reports, err := checkBucket(t.Context(), saves, network.Genesis, &node.Locked().Header, source)
		return errors.Join(err, source.Keeps(reports...))
	}
	if check(backup) == nil {
		t.Error("a bucket without a catalog passes")
	}
	for _, ofForked := range []error{nil, successor.ErrSealed} {
		if err := archive.Store.Offloader(1<<30).Save(t.Context(), 2); err != nil {
			t.Fatal(err)
		}
		for node, want := range map[*chaintest.Node]error{archive: nil, backup: successor.ErrLoss, level: nil, forked: ofForked} {
			if err := check(node); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
		if err := archive.Seals().Keep(archive.Attest(chain.Attestation{Stage: chain.StageSeal, Header: archive.Final().Header}, 3)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestAnExportWithFewReportsCannotPassOverABucketUnasked(t *testing.T) {
	w, dir, network := newWallet(t), t.TempDir(), chaintest.NewNetworkIn(chain.LatestProtocol, 3, 2, 1000)
	reader := network.NewNodeIn(dir+"/reader", replica.Options{})
	reader.Finalize()
	err := errors.Join(reader.Store.Sync(), reader.Store.Close(),
		network.Genesis.Save(dir+"/genesis"), (&actfile.File{Network: network.Network, Act: network.EndProof().Act}).Create(dir+"/end.act"))
	if err != nil {
		t.Fatal(err)
	}
	export := strings.Fields(fmt.Sprintf("export %s/after --genesis %[1]s/genesis --data %[1]s/reader --end %[1]s/end.act --alone --validators %#x", dir, network.Network.Validators[0][:]))
	w.expectOf(export, exitDeclined, "^$")
	w.expectOf(append(export, "--no-bucket"), 0, "NAME THE SUCCESSOR")
}
