package cli

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync/atomic"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/state/actfile"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
)

type draftEndCommand struct {
	Genesis string `required:"" placeholder:"DIR" help:"The genesis folder of the chain to end."`
	Out     string `required:"" placeholder:"FILE" help:"The file to make. It must not exist."`
}

func (*draftEndCommand) Help() string {
	return "It needs no node. Read docs/recovery.md first: an end cannot be withdrawn, and every wallet, till and index must then be told to adopt the successor."
}

func (c *draftEndCommand) Run(out io.Writer) error {
	network, err := genesis.LoadNetwork(c.Genesis)
	if err != nil {
		return err
	}
	return createDraft(out, &actfile.File{Network: network, Act: &chain.Act{Chain: network.ID, Change: &chain.End{Nonce: newNonce()}}}, c.Out)
}

func newNonce() (nonce chain.Hash) {
	rand.Read(nonce[:])
	return nonce
}

func (s *actSubmitCommand) submitEnd(ctx context.Context, out io.Writer, act *chain.Act) error {
	return s.tellEachSigned(ctx, out, act, "has stopped for good", func(ctx context.Context, url string, end *chain.EndProof) error {
		return s.call(ctx, url, api.MethodEnd, api.EndParams{End: end.Append(nil)}, nil)
	})
}

// tellEachSigned gives each node an act that enters no block, with the succession of operators that the node itself knows.
func (s *actSubmitCommand) tellEachSigned(ctx context.Context, out io.Writer, act *chain.Act, took string, tell func(context.Context, string, *chain.EndProof) error) error {
	appointments, err := s.load()
	if err != nil {
		return err
	}
	return s.tellEach(ctx, out, took, func(ctx context.Context, url string) error {
		var known api.Epochs
		if err := s.call(ctx, url, api.MethodEpochs, api.EpochsParams{After: chain.MaxEpoch, Protocol: chain.LatestProtocol}, &known); err != nil {
			return err
		}
		return tell(ctx, url, &chain.EndProof{Act: act, Succession: chain.Appoint(known.Succession, appointments)})
	})
}

// submitSuccessor gives each node of the ended chain the genesis that the act lies beside. Each takes only one successor, so it may be begun once most have.
func (s *actSubmitCommand) submitSuccessor(ctx context.Context, out io.Writer, act *chain.Act) error {
	successor, err := genesis.LoadNetwork(filepath.Dir(s.File))
	if err == nil && (successor.Parent == nil || successor.Parent.Act.Digest() != act.Digest()) {
		err = fmt.Errorf("that folder is the genesis of chain %v", successor.ID)
	}
	if err != nil {
		return exitError{fmt.Errorf("submit the signed %s in the folder that 'kestrel export' made: %w", genesis.ActFile, err), exitDeclined}
	}
	text, err := json.Marshal(successor.Genesis)
	if err != nil {
		return err
	}
	var took, rivalled atomic.Int64
	err = s.tellEach(ctx, out, "knows the successor", func(ctx context.Context, url string) error {
		err := s.call(ctx, url, api.MethodEnd, api.EndParams{Genesis: text}, nil)
		if err == nil {
			took.Add(1)
		} else if strings.Contains(err.Error(), replica.ErrSecondSuccessor.Error()) {
			rivalled.Add(1)
		}
		return err
	})
	switch {
	case rivalled.Load() > 0:
		err = errors.New("the ended chain has another successor, so this one cannot be begun")
		return exitError{errors.Join(err, genesis.AllowBeginning(filepath.Dir(s.File), 0)), exitDeclined}
	case 2*int(took.Load()) > len(s.Node):
		return errors.Join(err, genesis.AllowBeginningOnce(filepath.Dir(s.File)))
	}
	return err
}

// tellEach says which nodes took a notice, and fails unless all did.
func (s *actSubmitCommand) tellEach(ctx context.Context, out io.Writer, took string, tell func(context.Context, string) error) error {
	text, told, failures := new(strings.Builder), []nodeURL{}, map[string]string{}
	for i, err := range s.eachNode(ctx, func(ctx context.Context, i int) error { return tell(ctx, s.Node[i]) }) {
		url := nodeURL(s.Node[i])
		if err != nil {
			failures[url.String()] = err.Error()
			fmt.Fprintf(text, "%s: %v\n", url, err)
			continue
		}
		told = append(told, url)
		fmt.Fprintf(text, "%s %s\n", url, took)
	}
	if err := show(out, s.JSON, map[string]any{"nodes": told, "failures": failures}, text.String()); err != nil || len(failures) == 0 {
		return err
	}
	return exitError{fmt.Errorf("%d of %d nodes have not taken the act. Submit it to them again, unless they are gone for good", len(failures), len(s.Node)), exitUndecided}
}

type appointmentFlags struct {
	Appointments []string `placeholder:"FILE" help:"For an end: the signed acts that have replaced the operators, in order, if the nodes that are left never saw them."`
}

func (f *appointmentFlags) load() (acts []*chain.Act, err error) {
	for _, path := range f.Appointments {
		file, err := actfile.Load(path)
		if err != nil {
			return nil, err
		}
		acts = append(acts, file.Act)
	}
	return acts, nil
}
