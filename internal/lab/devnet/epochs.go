package devnet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/node/anchor"
	"kestrel/internal/state/keyfile"
	"kestrel/internal/wait"
)

// changePatience bounds one change of the validators.
const changePatience = time.Minute

// Rekey has the operators give the validators new keys in one act, as docs/operating.md says. It returns when that is final.
func (n *Network) Rekey(nodes ...*Node) error {
	return n.asOperators(func(ctx context.Context, c *client.Client) error {
		edits := make([]chain.Edit, len(nodes))
		err := each(nodes, func(node *Node) error {
			key := n.nextKey(c, node)
			edits[slices.Index(nodes, node)] = chain.Edit{Kind: chain.RekeyValidator, Validator: chain.Validator(node.Index), Key: key.Public()}
			if err := keyfile.Save(keyfile.Next(n.folder.validatorKey(node.Index)), key); err != nil {
				return err
			}
			node.awaitKey(ctx, key.Public())
			return nil
		})
		if err == nil {
			err = n.changeValidators(ctx, c, edits)
		}
		if err != nil {
			return err
		}
		return each(nodes, n.retireKey)
	})
}

// Replace has the operators remove each validator in turn, and add another in its seat, with a new key,
// a new peer address and an empty disk. That takes over the node's URL. It returns when the last is ready.
func (n *Network) Replace(nodes ...*Node) error {
	for _, node := range nodes {
		if err := n.asOperators(func(ctx context.Context, c *client.Client) error { return n.replace(ctx, c, node) }); err != nil {
			return fmt.Errorf("replacing %s: %w", node.Name, err)
		}
	}
	return nil
}

func (n *Network) replace(ctx context.Context, c *client.Client, node *Node) error {
	addresses, err := n.ports.Addresses(1)
	if err != nil {
		return err
	}
	key, seat := n.nextKey(c, node), chain.Validator(node.Index)
	if err := n.changeValidators(ctx, c, []chain.Edit{
		{Kind: chain.RemoveValidator, Validator: seat}, {Kind: chain.AddValidator, Validator: seat, Key: key.Public(), Address: addresses[0]},
	}); err != nil {
		return err
	}
	if err := eachLocked([]*Node{node}, func(node *Node) error {
		node.end(syscall.SIGTERM)
		path := n.folder.validatorKey(node.Index)
		if err := errors.Join(os.RemoveAll(node.data), os.RemoveAll(node.runtimeDir), os.RemoveAll(n.anchorOf(node)), os.Remove(path), keyfile.Save(path, key)); err != nil {
			return err
		}
		if err := anchor.Create(n.anchorOf(node), key.Public(), true); err != nil {
			return err
		}
		node.arguments[slices.Index(node.arguments, "--peer-listen")+1] = addresses[0]
		return node.launch()
	}); err != nil {
		return err
	}
	return node.AwaitReady(ctx)
}

// asOperators runs one change at a time, since each names the epoch that it begins.
func (n *Network) asOperators(change func(context.Context, *client.Client) error) error {
	n.operating.Lock()
	defer n.operating.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), changePatience)
	defer cancel()
	c, err := client.Connect(ctx, client.Config{URLs: URLs(n.Validators), ChainID: n.Genesis.Network.ID})
	if err != nil {
		return err
	}
	defer c.Close()
	if _, err := c.Governance(ctx); err != nil { // which moves the client to a current node
		return err
	}
	if _, err := c.Status(ctx); err != nil { // which tells it the latest epoch
		return err
	}
	return change(ctx, c)
}

func (n *Network) nextKey(c *client.Client, node *Node) chain.PrivateKey {
	return deriveKey(fmt.Sprintf("validator of %s in epoch %d", c.Network().Name, c.Network().Epoch+1), node.Index)
}

func (n *Network) changeValidators(ctx context.Context, c *client.Client, edits []chain.Edit) error {
	network := c.Network()
	// A scenario's change happens when it is due, whatever other faults are under way.
	act, err := c.Draft(ctx, &chain.SetValidators{NewEpoch: chain.NewEpoch{Epoch: network.Epoch + 1, Protocol: network.Protocol, Edits: edits}, Follows: network.BegunBy(), AllowHalt: true, GiveUpHistory: true}, time.Hour)
	if err != nil {
		return err
	}
	for i := range Operators - 1 {
		act.Approve(OperatorKey(network.Name, i))
	}
	if _, err = c.Submit(ctx, act); errors.Is(err, chain.ErrActRepeated) {
		return nil // only the answer was lost
	}
	return err
}

// awaitKey waits until the validator has loaded its next key, or does not answer. It then loads the key when it starts.
func (n *Node) awaitKey(ctx context.Context, key chain.PublicKey) {
	for loaded := false; !loaded && wait.For(ctx, 20*time.Millisecond); {
		asking, cancel := context.WithTimeout(ctx, time.Second)
		status, err := n.Status(asking)
		cancel()
		loaded = err != nil || status.NextKey != nil && *status.NextKey == key
	}
}
