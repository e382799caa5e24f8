package reader

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/buckettest"
	"kestrel/internal/lab/chaintest"
	"kestrel/internal/lab/disktest"
	"kestrel/internal/lab/kindtest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/state/bucket"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

var damageSeed = flag.Uint64("damage-seed", 1, "chooses which files and objects the sweep damages, where and how")

// A damageSweep damages copies of one stopped archive, and of its bucket.
type damageSweep struct {
	*archiving
	random *rand.Rand
	data   string
	paid   []chain.ID
}

// stock makes a block after which checkpoints have segments, and with small sections a volume of addresses.
func (a *archiving) stock() {
	purchases := a.network.Openings(0, 3*chain.PageSize)
	for i := range uint64(300) {
		p := a.network.Purchase(0, 1, 1)
		p.Details = kindtest.Locker(kindtest.Lock, 0, 0, 255)
		binary.BigEndian.PutUint64(p.Salt[:], i)
		purchases = append(purchases, p)
	}
	a.source.LockAt(a.source.Seal(true, nil, a.network.Signed(purchases...)...).Seq)
}

// payApart makes blocks so far apart that their purchases are soon found only in the index.
func (a *archiving) payApart(blocks int) (paid []chain.ID) {
	for range blocks {
		a.network.Slot += 20
		purchase := a.network.Purchase(0, 1, 1)
		a.source.LockAt(a.source.Seal(true, nil, a.network.Signed(purchase)...).Seq)
		paid = append(paid, a.network.ID(purchase))
	}
	return paid
}

func newStocked(t *testing.T, version chain.Protocol) *archiving {
	a := &archiving{T: t, net: memnet.New(), network: chaintest.NewNetworkIn(version, 3, 2, 1000)}
	a.network.Opening = a.network.Opening.WithSmallSections()
	a.startValidator(replica.Options{CheckpointEvery: 50})
	a.stock()
	return a
}

// The blocks between the saves of a young folder, whose database has one table, and of an old one.
var youngFolder, oldFolder = []int{65, 5}, []int{70, 70, 20}

// sweep runs the cases on a folder. Each leaves one good copy of the history: in the bucket, on the disk, or at the seed.
// The archive must give no wrong answer meanwhile, and must verify in the end.
// A sweep takes minutes under the race detector, so each is a test of its own.
func sweep(t *testing.T, runs []int, hasBucket bool, mirror func(*buckettest.Fake) bucket.Bucket, cases func(*damageSweep)) {
	memnet.Test(t, func(t *testing.T) {
		s := &damageSweep{archiving: newStocked(t, chain.LatestProtocol), random: rand.New(rand.NewPCG(*damageSeed, 0)), data: t.TempDir()}
		if hasBucket {
			s.bucket = new(buckettest.Fake)
		}
		for _, blocks := range runs {
			s.paid = append(s.paid, s.payApart(blocks)...)
			s.save(s.data, 0)
		}
		if s.mirror = mirror; hasBucket {
			s.bucket.Age(48 * time.Hour) // so that the next saves delete all that they replace
		}
		cases(s)
	})
}

func TestNoDamageToAYoungArchivesDiskLosesHistory(t *testing.T) {
	sweep(t, youngFolder, true, nil, (*damageSweep).files)
}

func TestNoDamageToAnOldArchivesDiskLosesHistory(t *testing.T) {
	sweep(t, oldFolder, true, nil, (*damageSweep).files)
}

func TestNoDamageToAYoungBucketLosesHistory(t *testing.T) {
	sweep(t, youngFolder, true, nil, (*damageSweep).objects)
}

func TestNoDamageToAnOldBucketLosesHistory(t *testing.T) {
	sweep(t, oldFolder, true, nil, (*damageSweep).objects)
}

func TestNoDamageLosesHistoryOfAYoungArchiveWithoutABucket(t *testing.T) {
	sweep(t, youngFolder, false, nil, (*damageSweep).files)
}

func TestNoDamageLosesHistoryOfAnOldArchiveWithoutABucket(t *testing.T) {
	sweep(t, oldFolder, false, nil, (*damageSweep).files)
}

func TestNoDamageLosesHistoryOnSeaweedFS(t *testing.T) {
	mirror := buckettest.StartSeaweed(t).Mirrors()
	for age, runs := range map[string][]int{"young": youngFolder, "old": oldFolder} {
		t.Run(age+" disk", func(t *testing.T) { sweep(t, runs, true, mirror, (*damageSweep).files) })
		t.Run(age+" bucket", func(t *testing.T) { sweep(t, runs, true, mirror, (*damageSweep).objects) })
	}
}

var numbers = regexp.MustCompile(`0x[0-9a-f]+|[0-9]+`)

// oneOfEachKind takes names that differ only in their numbers for one kind.
func (s *damageSweep) oneOfEachKind(names []string) (chosen []string) {
	kinds := map[string][]string{}
	for _, name := range names {
		kind := numbers.ReplaceAllString(name, "")
		kinds[kind] = append(kinds[kind], name)
	}
	for _, kind := range []string{"rows/.sst", "rows/.log", "rows/MANIFEST-", "checkpoints/", "checkpoints/segments/", "volumes/receipts-", "volumes/bodies-", "volumes/addresses-"} {
		if kinds[kind] == nil {
			s.Errorf("there is no %s to damage", kind)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		if kind == "rows/MANIFEST-" { // Only the latest is read.
			kinds[kind] = kinds[kind][len(kinds[kind])-1:]
		}
		chosen = append(chosen, kinds[kind][s.random.IntN(len(kinds[kind]))])
	}
	return chosen
}

// harm returns nil for a removal.
func (s *damageSweep) harm(name string, data []byte) []byte {
	harms := slices.Sorted(maps.Keys(disktest.Harms))
	i, at := s.random.IntN(len(harms)+1), s.random.IntN(max(len(data), 1))
	if i == len(harms) || len(data) == 0 {
		s.Logf("%s is removed", name)
		return nil
	}
	s.Logf("%s: %s at %d", name, harms[i], at)
	return disktest.Harms[harms[i]](data, at)
}

func (s *damageSweep) onCopies(test func(data string)) {
	sound, data := s.bucket, s.TempDir()
	check(s.T, os.CopyFS(data, os.DirFS(s.data)))
	if sound == nil {
		test(data)
		return
	}
	s.bucket = sound.Copy()
	test(data)
	s.expectAllFromBucket(s.TempDir())
	s.bucket = sound
}

func (s *damageSweep) files() {
	files, err := disktest.Files(s.data)
	check(s.T, err)
	for _, name := range s.oneOfEachKind(slices.Sorted(maps.Keys(files))) {
		s.onCopies(func(data string) {
			check(s.T, os.Remove(filepath.Join(data, name)))
			if harmed := s.harm(name, files[name]); harmed != nil {
				check(s.T, os.WriteFile(filepath.Join(data, name), harmed, 0o644))
			}
			s.withholds.Store(s.bucket != nil || strings.HasPrefix(name, "checkpoints") || strings.Contains(name, "addresses")) // Those hold no history.
			url, stop := s.start(data, true, s.validator)
			s.countFound(url, s.paid)
			time.Sleep(2 * saveEvery)
			if err := stop(); !errors.Is(err, store.ErrCorrupt) { // Damage to its database stops a node once.
				check(s.T, err)
			}
			s.expectAll(data)
		})
	}
}

// countFound looks some paid purchases up, and fails the test for a wrong answer. A node may refuse, or be behind.
func (a *archiving) countFound(url string, paid []chain.ID) (found int) {
	conn, err := client.DialWith(a.Context(), url, client.Config{DialContext: a.net.DialContext})
	if err != nil {
		return 0
	}
	defer conn.Close()
	for _, id := range paid {
		var answer api.Payment
		switch err := conn.Call(a.Context(), api.MethodPayment, api.PaymentParams{ID: id}, &answer); {
		case err != nil, answer.State == api.StatePending:
		case answer.Receipt != nil && answer.Receipt.Outcome == chain.Paid:
			found++
		default:
			a.Errorf("about a paid purchase, it says %+v", answer)
		}
		time.Sleep(20 * time.Millisecond)
	}
	return found
}

func (s *damageSweep) harmObject(label, name string) {
	removed := false
	s.bucket.Change(name, func(data []byte) []byte {
		data = s.harm(label, data)
		removed = data == nil
		return data
	})
	if removed {
		s.bucket.Lose(name)
	}
}

// latestSave returns the objects of the latest catalog by their paths, and that catalog.
func (s *damageSweep) latestSave() map[string]string {
	root := s.network.Genesis.Network.ID.String()
	catalogs, err := s.bucket.List(s.Context(), root+"/catalogs/")
	check(s.T, err)
	latest := slices.MaxFunc(catalogs, func(a, b bucket.Object) int { return a.Written.Compare(b.Written) })
	text, err := s.bucket.Get(s.Context(), latest.Name, 0, latest.Size)
	check(s.T, err)
	var catalog struct {
		Files []struct {
			Path   string     `json:"path"`
			SHA256 chain.Hash `json:"sha256"`
		} `json:"files"`
	}
	check(s.T, json.NewDecoder(text).Decode(&catalog))
	objects := map[string]string{"catalog": latest.Name}
	for _, file := range catalog.Files {
		objects[file.Path] = path.Join(root, "files", fmt.Sprintf("%x", file.SHA256[:]))
	}
	return objects
}

func (s *damageSweep) objects() {
	saved := s.latestSave()
	for _, name := range s.oneOfEachKind(slices.Sorted(maps.Keys(saved))) {
		s.onCopies(func(data string) {
			s.harmObject(name, saved[name])
			s.expectAllFromBucket(data)
		})
	}
	volumes := s.bucket.Names("/volumes/")
	for _, i := range s.random.Perm(len(volumes))[:min(len(volumes), 4)] {
		s.onCopies(func(data string) {
			s.harmObject(volumes[i], volumes[i])
			s.withholds.Store(false)
			_, stop := s.start(data, true, s.validator)
			time.Sleep(time.Duration(len(volumes)+5) * saveEvery) // No client asks, so the audit has to find it.
			check(s.T, stop())
		})
	}
}
