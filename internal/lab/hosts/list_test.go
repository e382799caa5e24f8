package hosts

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"kestrel/internal/lab/geo"
	"kestrel/internal/lab/scenario"
)

func TestAListSaysWhatRunsWhere(t *testing.T) {
	s := &scenario.Scenario{Validators: 2, Readers: 2, Map: geo.Regions()}
	for list, want := range map[string]string{
		"a\nlocalhost\nc\n": `[{"address":"a","validators":[0],"readers":[1]},{"address":"127.0.0.1","validators":[1]},` +
			`{"address":"c","readers":[0],"loads":[{"part":0,"parts":1}]}]`,
		"# two hosts\na v0-1 load:1 # the first\n\nb r1 r0 load:0 load:1": `[{"address":"a","validators":[0,1],"loads":[{"site":1,"part":0,"parts":2}]},` +
			`{"address":"b","readers":[1,0],"loads":[{"site":0,"part":0,"parts":1},{"site":1,"part":1,"parts":2}]}]`,
	} {
		hosts, err := ParseList(list, s)
		if got, _ := json.Marshal(hosts); err != nil || string(got) != want {
			t.Errorf("%q gives %s, %v", list, got, err)
		}
	}
}

func TestHostsDivideTheSlicedNodesOfASite(t *testing.T) {
	s := &scenario.Scenario{Validators: 1, Readers: 1, Sliced: 12, Hubs: 1, Map: geo.Regions()}
	const others = "a v0 r0 load sliced:2 sliced:3 sliced:4\nb sliced:0 h0\n"
	hosts, err := ParseList(others+"c sliced:0 sliced:1", s)
	if err != nil {
		t.Fatal(err)
	}
	if got := fmt.Sprint(hosts[1].Hubs, hosts[1].slicedNodes(s), hosts[2].slicedNodes(s)); got != "[0] [0] [5 10 1 6 11]" {
		t.Errorf("got %s", got)
	}
	for last, want := range map[string]string{"": "s1 must run on one host", "c sliced": "s0 must run on one host", "c sliced:1 h1": "no h1"} {
		if _, err := ParseList(others+last, s); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", last, err)
		}
	}
}

func TestAListMustRunEachNodeOnceAndSendEveryPurchase(t *testing.T) {
	s := &scenario.Scenario{Validators: 2, Readers: 1, Map: geo.Regions()}
	for list, want := range map[string]string{
		"":                      "v0 must run on one host",
		"a v0 r0 load":          "v1 must run on one host",
		"a v0-1 r0 load\nb r0":  "listed 2 times",
		"a v0-2 r0 load":        "no v2",
		"a v1-0":                "cannot run",
		"a v0-1 r0":             "either 'load'",
		"a v0-1 r0 load:0":      "sites [0 1]",
		"a v0-1 r0 load load:0": "either 'load'",
	} {
		if _, err := ParseList(list, s); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gives %v", list, err)
		}
	}
}
