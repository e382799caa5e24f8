package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"kestrel/chain"
	"kestrel/internal/node/daemon"
	"kestrel/internal/node/validator"
	"kestrel/internal/protocol/chaintime"
	"kestrel/internal/state/keyfile"
	"kestrel/internal/transport/socket"
)

type validatorCommand struct {
	Key        string   `required:"" placeholder:"FILE" help:"The validator's key file. A key that is saved beside it as FILE.next is loaded at once, and used when the chain names it."`
	PeerListen string   `required:"" placeholder:"HOST:PORT" help:"Where the other validators connect."`
	Peers      []string `required:"" placeholder:"HOST:PORT" help:"The peer address of every validator of the genesis, in its order. An address on the chain takes precedence."`
	// Join changes only what a validator without a seat says. It is off because a wrong key is the likelier cause.
	// Set it on one that is about to be added: journal/off-by-default.md.
	Join bool `help:"The operators are about to add this validator. Without a seat it then reports 'waiting to be added', and not a wrong key. It waits either way."`
	// Retain and RetainBodies bound the disk. They are off because this may be the last copy of the history.
	// Set them together with Archives, which makes pruning wait for another copy: journal/archives.md.
	Retain       time.Duration `default:"0" help:"How much history to keep; 0 keeps all."`
	RetainBodies time.Duration `default:"0" help:"How long to keep the signed payments, which are three quarters of the history; 0 keeps them as long as their receipts."`
	Archives     []string      `placeholder:"URL" help:"Archive nodes to ask for history that the other validators lack. Only what they hold is pruned."`
	// PruneCopies below 2 lets a network with one archive, or none, bound its disks. One damaged disk can then lose history: journal/two-copies.md.
	PruneCopies uint8  `default:"2" placeholder:"N" help:"Prune only what so many archives hold; those that share a bucket count once. With 0 and no archives, prune by age alone (default: ${default})."`
	Anchor      string `placeholder:"DIR" help:"The validator's anchor, on a volume that is in no image or backup, and moves with the key. With anchors, a majority goes on by itself after a power cut."`
	// AllowNoAnchor lets a host with one disk run a new validator. It is off because the chain then waits for an operator after a power cut.
	// Set it only where no second volume can be had: journal/anchors.md.
	AllowNoAnchor bool          `env:"KESTREL_ALLOW_NO_ANCHOR" help:"Run without an anchor, although this validator is new and listens beyond the loopback, or has had one."`
	RuntimeDir    string        `placeholder:"DIR" help:"A folder in the host's memory, which outlives the process but not a reboot. It lets a restart prove that its disk is current, and must be in no backup (default on Linux: /dev/shm/kestrel-UID)."`
	RecordDir     string        `placeholder:"DIR" help:"Where a validator without an anchor notes how far it has locked and pledged, so that the chain is never resumed from less. It must lie outside the data folder, outlive it, and never be restored with it (default: the key's folder)."`
	ClockDrift    uint32        `placeholder:"PPM" help:"How fast chain time may drift towards the wall clocks, in parts per million, up to 50000. The chain uses the highest that a majority sets. Raise it only to mend a wrong chain time (default: 500)."`
	MaxClockJump  time.Duration `placeholder:"DURATION" help:"How far beyond its last block the chain may resume, when all validators have stopped and only the wall clocks can tell the time (default: 24h)."`
	trustFlags
	nodeFlags
}

func (*validatorCommand) Help() string { return settingsHelp }

func (c *validatorCommand) Validate() error {
	if chaintime.PPM(c.ClockDrift) > chaintime.MaxDrift {
		return fmt.Errorf("--clock-drift must be at most %d", chaintime.MaxDrift)
	}
	if c.MaxClockJump < 0 {
		return fmt.Errorf("--max-clock-jump cannot be %s", c.MaxClockJump)
	}
	return errors.Join(checkAddresses("--peer-listen", c.PeerListen), checkAddresses("each of --peers", c.Peers...))
}

func (c *validatorCommand) Run(ctx context.Context) error {
	exposed := !onLoopback(c.Listen) || !onLoopback(c.PeerListen)
	if err := c.manageHeap(ctx, validatorReserve, exposed, 100); err != nil {
		return err
	}
	key, err := keyfile.Load(c.Key)
	if err != nil {
		return wrongSettings(err)
	}
	recordDir := cmp.Or(c.RecordDir, filepath.Dir(c.Key))
	c.checkFolders = func() error {
		if err := errors.Join(checkOutside("--record-dir", recordDir, c.Data), checkOutside("--runtime-dir", cmp.Or(c.RuntimeDir, validator.DefaultRuntimeDir()), c.Data)); err != nil {
			return err
		}
		if err := checkWritable(recordDir); err != nil && c.Anchor == "" {
			return fmt.Errorf("this validator cannot note how far it has locked, so set --record-dir to a lasting folder that it can write: %w", err)
		}
		return nil
	}
	return c.run(ctx, c.Retain, func(ctx context.Context, s daemon.Settings, files *reloadedFiles) error {
		credentials, err := c.credentials(files)
		if err != nil {
			return err
		}
		s.RetainBodies = c.RetainBodies
		return validator.Run(ctx, validator.Config{
			Settings: s, Key: key, Join: c.Join, NextKey: nextKey(keyfile.Next(c.Key), s.Log), PeerListen: c.PeerListen, Peers: c.Peers, RuntimeDir: cmp.Or(c.RuntimeDir, validator.DefaultRuntimeDir()),
			RecordPrefix: filepath.Join(recordDir, filepath.Base(c.Key)), ClockDrift: chaintime.PPM(c.ClockDrift), MaxClockJump: c.MaxClockJump,
			Anchor: c.Anchor, KeyFile: c.Key, AllowNoAnchor: c.AllowNoAnchor, Exposed: exposed,
			Archives: c.Archives, PruneCopies: int(c.PruneCopies), ArchiveCredentials: credentials, MayBegin: func() error { return s.Genesis.CheckBeginning(c.Genesis) },
		})
	})
}

// checkOutside fails if a folder is the data folder or lies in it, by its name or through symbolic links.
func checkOutside(flag, folder, data string) error {
	for _, resolve := range []func(string) (string, error){filepath.Abs, realPath} {
		inner, err1 := resolve(folder)
		outer, err2 := resolve(data)
		if path, err := filepath.Rel(outer, inner); folder != "" && cmp.Or(err1, err2, err) == nil && filepath.IsLocal(path) {
			return fmt.Errorf("%s would be lost or restored with the data folder %s, and so could not show that a disk is old: set %s to a folder outside it, and move its files there", folder, data, flag)
		}
	}
	return nil
}

// realPath follows the symbolic links in as much of a path as exists.
func realPath(path string) (string, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return "", err
	}
	if resolved, err := filepath.EvalSymlinks(path); err == nil || filepath.Dir(path) == path {
		return resolved, err
	}
	parent, err := realPath(filepath.Dir(path))
	return filepath.Join(parent, filepath.Base(path)), err
}

// checkWritable fails if no file can ever be made in the folder. Trouble that may pass, such as a full disk, is no failure.
func checkWritable(folder string) error {
	err := os.MkdirAll(folder, 0o700)
	if err == nil {
		var probe string
		if probe, err = os.MkdirTemp(folder, ".probe-*"); err == nil {
			err = os.Remove(probe)
		}
	}
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.ENOTDIR) {
		return err
	}
	return nil
}

// credentials returns those for the archives. Without any, a file that the environment names for other commands must not stop the validator.
func (c *validatorCommand) credentials(files *reloadedFiles) (socket.Credentials, error) {
	if len(c.Archives) == 0 {
		return socket.Credentials{}, nil
	}
	trust, err := c.trust()
	if err != nil {
		return socket.Credentials{}, wrongSettings(err)
	}
	token, err := c.renewableToken(files)
	return socket.Credentials{TLS: trust, Token: token}, err
}

// nextKey returns a validator.Config.NextKey that reads a file. It logs each new reason why a file that exists is of no use.
func nextKey(path string, log *slog.Logger) func() (chain.PrivateKey, bool) {
	complaint := ""
	return func() (chain.PrivateKey, bool) {
		key, err := keyfile.Load(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && err.Error() != complaint {
			complaint = err.Error()
			log.Warn("cannot load the next key", "error", err)
		}
		return key, err == nil
	}
}
