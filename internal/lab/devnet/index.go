package devnet

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"

	"kestrel/internal/lab/ports"
)

// StartIndex starts an index of all accounts, on SQLite, whose webhooks may go to this machine. It listens at the
// first free port from the given one, or anywhere if that is 0. Call it at most once, before the network is shared.
//
// On a new chain it returns once the index is current. On an old one it does not wait, because the index may have much to read.
func (n *Network) StartIndex(ctx context.Context, port int) error {
	n.indexPort = ports.From(port)
	addresses, err := n.indexPort.Addresses(1)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(n.Path("groups"), 0o755); err != nil {
		return err
	}
	n.Index = &Node{
		Name: "index", URL: "http://" + addresses[0],
		program: n.config.Program, environment: environment("", n.config), exits: n.exits, log: n.Path("logs/index.log"),
		arguments: []string{
			"index", "--listen", addresses[0], "--database", n.Path("data/index.db"), "--token-file", n.IndexTokenFile(),
			"--node", n.shopURLs(), "--chain-id", n.Genesis.Network.ID.String(),
			"--webhooks-allow", "127.0.0.0/8,::1/128", "--groups", n.Path("groups"),
		},
	}
	if err := n.Index.start(); err != nil || !n.Fresh() {
		return err
	}
	return n.AwaitReady(ctx, n.Index)
}

// IndexTokenFile returns the path of the secret that allows managing the index's webhooks.
func (n *Network) IndexTokenFile() string { return n.Path("keys/index.token") }

// shopURLs lists the nodes as a shop would use them: the read nodes first.
func (n *Network) shopURLs() string { return commas(URLs(slices.Concat(n.Readers, n.Validators))) }

// EnvironmentFile is the name, in the network's folder, of what WriteEnvironment writes.
const EnvironmentFile = "env.sh"

// WriteEnvironment writes a script for a shell to source. Its variables point the client commands at the network and its index.
func (n *Network) WriteEnvironment() error {
	variables := [][2]string{{"KESTREL_NODE", n.shopURLs()}, {"KESTREL_CHAIN_ID", n.Genesis.Network.ID.String()}}
	if len(n.Sliced) > 0 {
		variables = append(variables, [2]string{"KESTREL_SLICED_NODE", n.Sliced[0].URL()}, [2]string{"KESTREL_SLICED_HOME", n.Sliced[0].Keepers[0].String()})
	}
	if n.Index != nil {
		variables = append(variables, [2]string{"KESTREL_INDEX", n.Index.URL}, [2]string{"KESTREL_INDEX_TOKEN_FILE", n.IndexTokenFile()})
	}
	var script []byte
	for _, variable := range variables {
		script = fmt.Appendf(script, "export %s='%s'\n", variable[0], strings.ReplaceAll(variable[1], "'", `'\''`))
	}
	return os.WriteFile(n.Path(EnvironmentFile), script, 0o600)
}
