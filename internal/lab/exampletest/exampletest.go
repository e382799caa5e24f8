// Package exampletest runs an example against a node and an index that keep accounts private, on the virtual clock.
package exampletest

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/access"
	"kestrel/internal/index"
	"kestrel/internal/index/database"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/state/replica"
)

// An Example tells its story to a writer. The key's account has 100.00.
type Example func(ctx context.Context, kestrel *client.Client, index *client.Index, funded chain.PrivateKey, out io.Writer) error

// Expect fails the test unless the example succeeds, and writes just this.
func Expect(t *testing.T, example Example, want string) {
	memnet.Test(t, func(t *testing.T) {
		network := memnet.New()
		cluster := rpctest.StartIn(chain.LatestProtocol, network, 1, rpc.Limits{})
		t.Cleanup(cluster.Close)
		noTokens, err := access.Open(os.DevNull, nil)
		if err != nil {
			t.Fatal(err)
		}
		cluster.Access = rpc.Access{List: noTokens, OpenToPayers: true}
		private := cluster.Serve(cluster.NewNode(replica.Options{}), rpc.Limits{})
		cluster.Run()
		nodes, folder := client.Config{URLs: cluster.URLs()[:1], DialContext: cluster.DialContext}, t.TempDir()
		config := index.Config{
			Nodes: nodes, Access: noTokens, Logins: new(access.Names), Listener: network.Listener(), Log: slog.New(slog.DiscardHandler),
			Database: database.Config{Source: filepath.Join(folder, "index.db")}, ConflictFile: filepath.Join(folder, "conflict"),
		}
		stopped := make(chan error)
		go func() { stopped <- index.Run(t.Context(), config) }()
		t.Cleanup(func() { t.Log("the index ended with", <-stopped) })

		nodes.URLs = []string{private.URL}
		var story bytes.Buffer
		kestrel, err := client.Connect(t.Context(), nodes)
		if err == nil {
			defer kestrel.Close()
			err = example(t.Context(), kestrel, &client.Index{URL: "http://" + config.Listener.Addr().String(), HTTP: network.Client()}, cluster.AccountKeys[0], &story)
		}
		if err != nil || story.String() != want {
			t.Errorf("the example ended with %v, after\n%s", err, &story)
		}
	})
}
