package main

import (
	"context"
	"time"

	"kestrel/internal/node/daemon"
	"kestrel/internal/node/validator"
	"kestrel/internal/protocol/consensus"
	"kestrel/internal/state/keyfile"
)

type validatorCommand struct {
	Key            string        `required:"" placeholder:"FILE" help:"The validator's key file."`
	PeerListen     string        `required:"" placeholder:"HOST:PORT" help:"Where the other validators connect."`
	Peers          []string      `required:"" placeholder:"HOST:PORT" help:"Every validator's peer address, this one's too, in the order of the genesis."`
	RuntimeDir     string        `placeholder:"DIR" help:"A folder in the host's memory, which outlives the process but not a reboot, such as /run/kestrel/validator. It must be in no backup (default: none)."`
	Retain         time.Duration `default:"0" help:"How much history to keep; 0 keeps all."`
	ForgetfulDisks *uint         `placeholder:"N" help:"How many validators that restart together may have old disks (default: an eighth of all). A lower number restarts a network with fewer validators, and loses final payments if it is wrong."`
	nodeFlags
}

func (*validatorCommand) Help() string { return settingsHelp }

func (c *validatorCommand) Run(ctx context.Context) error {
	key, err := keyfile.Load(c.Key)
	if err != nil {
		return err
	}
	return c.run(ctx, c.Retain, func(ctx context.Context, s daemon.Settings) error {
		forgetful := consensus.DefaultForgetful(s.Genesis.Network.Size())
		if c.ForgetfulDisks != nil {
			forgetful = int(*c.ForgetfulDisks)
		}
		return validator.Run(ctx, validator.Config{
			Settings: s, Key: key, PeerListen: c.PeerListen, Peers: c.Peers, Forgetful: forgetful, RuntimeDir: c.RuntimeDir,
		})
	})
}
