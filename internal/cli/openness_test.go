package cli

import (
	"os"
	"strings"
	"testing"
)

func TestShowingEveryAccountBeyondTheLoopbackTakesASetting(t *testing.T) {
	list := t.TempDir() + "/access.toml"
	if err := os.WriteFile(list, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		listen, access, openTo string
		starts                 bool
	}{
		{"127.0.0.1:7400", "", "", true},
		{"[::1]:7400", "", "", true},
		{"localhost:7400", "", "", true},
		{":7400", "", "", false},
		{"0.0.0.0:7400", "", "", false},
		{"r0.example.com:7400", "", "", false},
		{"0.0.0.0:7400", "", "everyone", true},
		{"0.0.0.0:7400", list, "payers", true},
		{"0.0.0.0:7400", list, "everyone", false},
		{"0.0.0.0:7400", "", "everyone payers", false},
		{"127.0.0.1:7400", "", "payers", false},
	} {
		node, index := nodeFlags{Listen: c.listen}, indexCommand{Listen: c.listen, Access: c.access}
		node.Access, node.OpenTo, index.OpenTo = c.access, strings.Fields(c.openTo), strings.Fields(c.openTo)
		_, ofNode := node.access(settingUp())
		if _, ofIndex := index.logins(); (ofNode == nil) != c.starts || (ofIndex == nil) != c.starts {
			t.Errorf("with %+v, a node says %v, and an index %v", c, ofNode, ofIndex)
		}
	}
}
