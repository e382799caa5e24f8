package devnet

import (
	"errors"
	"os"

	"kestrel/internal/node/anchor"
	"kestrel/internal/state/keyfile"
)

func (n *Network) anchorOf(v *Node) string { return n.Path("anchors/" + v.Name) }

// giveAnchor makes a validator's anchor, unless it has one. In a folder whose chain has run without, the validator adopts it.
func (n *Network) giveAnchor(v *Node) error {
	dir := n.anchorOf(v)
	v.arguments = append(v.arguments, "--anchor", dir, "--anchor-anywhere", "--anchor-delay", n.config.AnchorSync.String())
	if n.config.LoseUnsynced {
		v.arguments = append(v.arguments, "--hold-unsynced")
	}
	if _, err := anchor.Read(dir); !errors.Is(err, anchor.ErrMissing) {
		return err
	}
	key, err := keyfile.Load(n.folder.validatorKey(v.Index))
	if err != nil {
		return err
	}
	return anchor.Create(dir, key.Public(), n.Fresh())
}

// retireKey puts a validator's next key in place of its old one. One that has been down meanwhile keeps both, since its anchor has yet to see the new one.
func (n *Network) retireKey(v *Node) error {
	path := n.folder.validatorKey(v.Index)
	next, err := keyfile.Load(keyfile.Next(path))
	if err != nil {
		return err
	}
	if record, err := anchor.Read(n.anchorOf(v)); err != nil || !record.Has(next.Public()) {
		return err
	}
	return os.Rename(keyfile.Next(path), path)
}
