package geo

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func first(count int, site func(int) int) (sites []int) {
	for i := range count {
		sites = append(sites, site(i))
	}
	return sites
}

func TestTheBuiltInRegionsTakeEverybodyInTurn(t *testing.T) {
	m, want := Regions(), []int{0, 1, 2, 3, 4, 0, 1}
	for _, site := range []func(int) int{m.ValidatorSite, m.ClientSite, m.ReaderSite} {
		if got := first(len(want), site); !slices.Equal(got, want) {
			t.Errorf("got %v, want %v", got, want)
		}
	}
	if m.Check() != nil || OneSite().Check() != nil || m.CheckValidators(7) != nil || m.RoundTrip(1, 4) != 65*time.Millisecond {
		t.Error("the built-in maps are not as documented")
	}
}

func TestAFilePlacesValidatorsClientsAndReadNodes(t *testing.T) {
	m, err := Read("../../../maps/north-america.json")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ got, want []int }{
		{first(9, m.ValidatorSite), []int{0, 2, 2, 0, 4, 5, 4, 6, 1}},
		{first(9, m.ClientSite), []int{0, 2, 2, 0, 3, 5, 3, 6, 0}},
		{first(7, m.ReaderSite), []int{0, 2, 3, 5, 6, 0, 2}},
	} {
		if !slices.Equal(c.got, c.want) {
			t.Errorf("got %v, want %v", c.got, c.want)
		}
	}
	if m.CheckValidators(40) != nil || m.CheckValidators(39) == nil {
		t.Error("the map should fit 40 validators, and no other number")
	}
	if m.RoundTrip(4, 7) != 86*time.Millisecond || m.Jitter() != 2*time.Millisecond {
		t.Errorf("Miami to Seattle takes %v, and up to %v more", m.RoundTrip(4, 7), m.Jitter())
	}
}

func TestAWrongMapIsRefused(t *testing.T) {
	const good = `{"sites": ["a", "b"], "round_trips_ms": [[1, 9], [9, 2]], "jitter_ms": 3, "validators": [0, 1, 1], "clients": [0, 0]}`
	if _, err := Parse([]byte(good)); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ from, to, want string }{
		{`["a", "b"]`, `[]`, `"sites"`},
		{`[9, 2]`, `[9]`, "2 rows of 2"},
		{`[9, 2]`, `[8, 2]`, "both 9 and 8"},
		{`[9, 2]`, `[9, -2]`, "from b to b"},
		{`: 3`, `: -3`, `"jitter_ms" is`},
		{`jitter_ms`, `jitter`, "unknown field"},
		{`[0, 1, 1]`, `[0, 2]`, "from 0 to 1"},
		{`[0, 1, 1]`, `[]`, "empty"},
		{`[0, 0]`, `[0]`, "2 entries"},
		{`[0, 0]`, `[0, -1]`, "from 0 to 1"},
	} {
		if _, err := Parse([]byte(strings.Replace(good, c.from, c.to, 1))); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s: got %v, want %q", c.to, err, c.want)
		}
	}
}
