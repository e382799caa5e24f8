package cli

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"kestrel/chain"
	"kestrel/internal/node/anchor"
	"kestrel/internal/protocol/signstate"
	"kestrel/internal/state/keyfile"
)

type anchorCommand struct {
	New  anchorNewCommand  `cmd:"" help:"Make an anchor for a validator's key that has none, or has lost it for good."`
	Show anchorShowCommand `cmd:"" help:"Show whose an anchor is, and whether it is in force."`
}

type anchorNewCommand struct {
	Dir string `arg:"" help:"A folder on a volume of its own, which is in no image or backup."`
	Key string `required:"" placeholder:"FILE" help:"The validator's key file."`
}

func (*anchorNewCommand) Help() string {
	return "The key may have signed before, so this anchor is in force only once its validator has caught up with the others. " +
		"A key must never have two anchors: if an earlier one turns up again, destroy it. For a new key, use 'kestrel key new --anchor'."
}

func (c *anchorNewCommand) Run(out io.Writer) error {
	key, err := keyfile.Load(c.Key)
	if err != nil {
		return err
	}
	if err := checkAnchorPlace(c.Dir, c.Key); err != nil {
		return err
	}
	if err := anchor.Create(c.Dir, key.Public(), false); err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "Set anchor = %q, and restart the validator. The anchor is in force once that votes.\n", c.Dir)
	return err
}

// checkAnchorPlace fails unless a key's anchor can be made in the folder.
func checkAnchorPlace(dir, keyFile string) error {
	switch _, err := anchor.Read(dir); {
	case err == nil:
		return fmt.Errorf("%s holds an anchor already, and nothing was changed. A validator adds its next key to that by itself", dir)
	case errors.Is(err, anchor.ErrDamaged):
		return fmt.Errorf("%w. Delete that first", err)
	case !errors.Is(err, anchor.ErrMissing):
		return err
	}
	return anchor.CheckApart(dir, keyFile)
}

type anchorShowCommand struct {
	Dir  string `arg:"" help:"The anchor's folder. Its validator may be running."`
	JSON bool   `help:"Print JSON."`
}

type anchoredChain struct {
	ChainID chain.Hash `json:"chain_id"`
	State   string     `json:"state"`
	Locked  uint64     `json:"locked,string"`
}

var anchorStages = map[signstate.Stage]string{signstate.Adopting: "adopting", signstate.Fresh: "fresh", signstate.Anchored: "in force"}

func (c *anchorShowCommand) Run(out io.Writer) error {
	record, err := anchor.Read(c.Dir)
	if err != nil {
		return err
	}
	var text strings.Builder
	keys, chains := []string{}, []anchoredChain{}
	for _, key := range record.Keys {
		keys = append(keys, fmt.Sprintf("%#x", key[:]))
		fmt.Fprintf(&text, "key    %#x\n", key[:])
	}
	for _, c := range record.Chains {
		chains = append(chains, anchoredChain{c.ID, anchorStages[c.Stage], c.OnceLocked()})
		fmt.Fprintf(&text, "chain  %v: %s, locked %d\n", c.ID, anchorStages[c.Stage], c.OnceLocked())
	}
	if len(chains) == 0 {
		text.WriteString("It has not been used on any chain.\n")
	}
	return show(out, c.JSON, map[string]any{"keys": keys, "chains": chains}, text.String())
}
