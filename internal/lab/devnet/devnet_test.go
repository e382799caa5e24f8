package devnet

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/internal/lab/geo"
)

func TestSeedsAreNearAndSpreadEvenly(t *testing.T) {
	for _, config := range []Config{{Validators: 40, Readers: 200, Map: geo.Regions()}, {Validators: 4, Readers: 20}} {
		n := &Network{config: config, folder: &folder{}}
		for i := range config.Validators {
			n.Validators = append(n.Validators, n.newNode(api.RoleValidator, i, ""))
		}
		firstChoices := map[*Node]int{}
		for i := range config.Readers {
			reader := n.newNode(api.RoleReader, i, "")
			seeds := n.seeds(reader)
			far := slices.DeleteFunc(slices.Clone(seeds), func(seed *Node) bool { return seed.Region == reader.Region })
			if len(seeds) < 3 || len(seeds) > 5 || config.Map != nil && len(far) != 1 {
				t.Errorf("%s has the seeds %v", reader.Name, Names(seeds))
			}
			firstChoices[seeds[0]]++
			n.Readers = append(n.Readers, reader)
		}
		for _, validator := range n.Validators {
			if firstChoices[validator] != 5 {
				t.Errorf("%s is the first seed of %d read nodes, not 5", validator.Name, firstChoices[validator])
			}
		}
	}
}

func TestOnAMapReadNodesSeedFromTheirOwnSite(t *testing.T) {
	places, err := geo.Read("../../../maps/north-america.json")
	if err != nil {
		t.Fatal(err)
	}
	n := &Network{config: Config{Map: places}, folder: &folder{}}
	for i := range places.Validators {
		n.Validators = append(n.Validators, n.newNode(api.RoleValidator, i, ""))
	}
	for i := range 20 {
		reader := n.newNode(api.RoleReader, i, "")
		seeds := n.seeds(reader)
		elsewhere := slices.IndexFunc(seeds, func(seed *Node) bool { return seed.Region != reader.Region })
		if reader.Region != []int{0, 2, 3, 5, 6}[i%5] || elsewhere != len(seeds)-1 {
			t.Errorf("%s is at site %d, and has the seeds %v", reader.Name, reader.Region, Names(seeds))
		}
		n.Readers = append(n.Readers, reader)
	}
}

func TestOneNameGivesOneGenesisAnywhere(t *testing.T) {
	config := Config{Validators: 3, Accounts: 50, Balance: 9}
	chainOf := func(name, dir string) (string, error) {
		config.Name, config.Dir = name, dir
		g, err := Init(t.Context(), config)
		if err != nil {
			return "", err
		}
		return g.Network.ID.String(), nil
	}
	dir := t.TempDir()
	here, err := chainOf("one", dir)
	there, _ := chainOf("one", t.TempDir())
	other, _ := chainOf("", t.TempDir())
	if err != nil || here != there || here == other {
		t.Errorf("the chains are %s, %s and %s: %v", here, there, other, err)
	}
	if _, err := chainOf("two", dir); err == nil || !strings.Contains(err.Error(), "holds another network") {
		t.Errorf("a folder took a second network: %v", err)
	}
}

func TestOnlyAbandonedTemporaryFoldersAreRemoved(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir())
	open := func(path string) *folder {
		f, err := openFolder(path)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { f.lock.Close() })
		return f
	}
	live, abandoned, adopted := open(""), open(""), open("")
	for _, f := range []*folder{live, abandoned, adopted} {
		if err := os.Chtimes(filepath.Join(f.path, temporaryMark), time.Time{}, time.Now().Add(-time.Hour)); err != nil {
			t.Fatal(err)
		}
	}
	abandoned.lock.Close()
	adopted.lock.Close()
	open(adopted.path).lock.Close()
	removeAbandoned()
	for f, stays := range map[*folder]bool{live: true, abandoned: false, adopted: true} {
		if _, err := os.Stat(f.path); (err == nil) != stays {
			t.Errorf("%s should stay: %t, but: %v", f.path, stays, err)
		}
	}
}
