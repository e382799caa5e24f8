package reader

import (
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
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/disktest"
	"kestrel/internal/state/bucket"
	"kestrel/internal/state/store"
)

var damageSeed = flag.Uint64("damage-seed", 1, "chooses which files and objects the sweep damages, where and how")

// A damageSweep damages copies of one stopped archive, and of its bucket.
type damageSweep struct {
	*archiving
	random *rand.Rand
	data   string
}

// Each case leaves one good copy of the history: in the bucket, on the disk, or at the seed.
// A refill must then verify, which checks every block that the archive could answer from.
func TestNoDamageLosesHistoryWhileOneGoodCopyExists(t *testing.T) {
	for age, runs := range map[string][]int{"young": {20}, "old": {70, 70, 20}} {
		for part, damage := range map[string]func(*damageSweep){"disk": (*damageSweep).files, "bucket": (*damageSweep).objects} {
			t.Run(age+" "+part, func(t *testing.T) {
				salvageTest(t, func(a *archiving) {
					s := &damageSweep{a, rand.New(rand.NewPCG(*damageSeed, 0)), a.TempDir()}
					for _, blocks := range runs {
						a.save(s.data, blocks)
					}
					a.bucket.Age(48 * time.Hour) // so that the next saves delete all that they replace
					damage(s)
				})
			})
		}
	}
}

var numbers = regexp.MustCompile(`[0-9]+`)

// oneOfEachKind takes names that differ only in their numbers for one kind.
func (s *damageSweep) oneOfEachKind(names []string) (chosen []string) {
	kinds := map[string][]string{}
	for _, name := range names {
		kind := numbers.ReplaceAllString(name, "")
		kinds[kind] = append(kinds[kind], name)
	}
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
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
			s.withholds.Store(true)
			_, stop := s.start(data, true, s.validator)
			time.Sleep(2 * saveEvery)
			if err := stop(); !errors.Is(err, store.ErrCorrupt) { // Damage to its database stops a node once.
				check(s.T, err)
			}
			s.expectAllFromBucket(data)
		})
	}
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
