package cli

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/rpc"
	"kestrel/internal/node/sliced"
	"kestrel/internal/state/actfile"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/slicing"
	"kestrel/internal/state/store"
)

func TestNoCommandTakesASlicedNodeForOneWithALedger(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		memory := memnet.New()
		w := walletOf(t, rpctest.StartIn(chain.LatestProtocol, memory, 1, rpc.Limits{}))
		w.Run()
		dir, listener := t.TempDir(), memory.Listener()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		stopped := make(chan error, 1)
		go func() {
			stopped <- sliced.Run(ctx, sliced.Config{Parents: w.URLs(), Slices: slicing.Set{slicing.Home(w.Address(1))}, Settings: daemon.Settings{
				Genesis: &genesis.Genesis{Network: w.Genesis.Network}, Data: dir + "/sliced", Net: memory, Listener: listener, Log: slog.New(slog.DiscardHandler),
			}})
		}()
		if err := errors.Join(w.Genesis.Save(dir+"/genesis"), (&actfile.File{Network: w.Genesis.Network, Act: w.EndProof().Act}).Create(dir+"/end.act")); err != nil {
			t.Fatal(err)
		}
		time.Sleep(3 * time.Second)
		var old *rpctest.Node
		w.BetweenSteps(func() {
			old = w.Serve(w.NewNode(replica.Options{}), rpc.Limits{})
			old.Follow(w.Nodes[0].Node)
			old.SetHealth(true, true)
		})
		url := "http://" + listener.Addr().String()
		time.Sleep(3 * time.Second)
		compare := func(exit int, want string, urls ...string) {
			w.expectOf([]string{"compare", "--genesis", dir + "/genesis", "--node", strings.Join(urls, ",")}, exit, want)
		}
		compare(0, "side 1 is that of "+w.Nodes[0].URL+"\n", url, w.Nodes[0].URL)
		compare(0, "is that of "+old.URL+"\nThe sliced node "+url+" has locked", url, old.URL)
		compare(exitDeclined, "Side 1 has only sliced nodes", url)

		if stop(); <-stopped != nil {
			t.Error("the sliced node has failed")
		}
		if young, err := store.Open(dir+"/young", w.Genesis.Network.ID); err != nil || young.Close() != nil {
			t.Fatal(err)
		}
		export := fmt.Sprintf("export %s/after --end %[1]s/end.act --alone --no-bucket --validators %#x", dir, w.Genesis.Network.Validators[0][:])
		for _, line := range []string{export + " --data DIR/sliced", export + " --data DIR/young", "verify --data DIR/sliced"} {
			if err := run(t.Context(), strings.Fields(strings.ReplaceAll(line+" --genesis DIR/genesis", "DIR", dir)), t.Output()); !errors.Is(err, replica.ErrPurpose) {
				t.Errorf("%s gives %v", line, err)
			}
		}
	})
}
