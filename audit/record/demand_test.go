package record

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestOnlySendsThatCompeteForCapacityCount(t *testing.T) {
	const dump = `{"answer":{"asked":"1970-01-01T00:00:01Z","reply":{"acceptance":{"lane":1}}}}
{"send":{"asked":"1970-01-01T00:00:01Z","reply":{"state":"accepted","acceptance":{"lane":1}}}}
{"send":{"asked":"1970-01-01T00:00:01.099Z","error":{"data":{"reason":"overloaded"}}}}
{"send":{"asked":"1970-01-01T00:00:01.1Z","error":{"data":{"reason":"overloaded"}}}}
{"send":{"asked":"1970-01-01T00:00:01.1Z","error":{"data":{"reason":"overloaded"}},"invalid":true}}
{"send":{"asked":"1970-01-01T00:00:01.1Z","error":{"data":{"reason":"cut_off"}}}}
{"send":{"asked":"1970-01-01T00:00:01.1Z","reply":{"state":"final"}}}
{"send":{"asked":"1970-01-01T00:00:01.1Z"}}
`
	if demand, err := CountDump(strings.NewReader(dump)); err != nil || !maps.Equal(demand, Demand{10: 2, 11: 1}) {
		t.Errorf("counted %v: %v", demand, err)
	}
	for _, bad := range []string{"", dump + `{"send":{"asked"`} {
		if _, err := CountDump(strings.NewReader(bad)); err == nil {
			t.Errorf("counted %q", bad)
		}
	}
}

func TestEachCountIsAddedOnce(t *testing.T) {
	save := func(count string) string {
		path := filepath.Join(t.TempDir(), "sends")
		if err := os.WriteFile(path, []byte(count), 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	if total, err := ReadDemand([]string{save(`{"10":2}`), save(`{"10":3,"11":1}`)}); err != nil || !maps.Equal(total, Demand{10: 5, 11: 1}) {
		t.Errorf("added up to %v: %v", total, err)
	}
	if _, err := ReadDemand([]string{save(`{"10":2}`), save(`{"10":2}`)}); err == nil {
		t.Error("a copy was counted again")
	}
}
