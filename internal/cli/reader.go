package cli

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"kestrel/internal/node/daemon"
	"kestrel/internal/node/reader"
)

type readerCommand struct {
	Seeds     []string      `required:"" placeholder:"URL" help:"A few validators or read nodes to start from."`
	Advertise string        `placeholder:"URL" help:"Where other read nodes can reach this one (default: from --listen, if that names a host)."`
	Retain    time.Duration `default:"1h" help:"How much history to keep; 0 keeps all."`
	// Archive lets validators prune without losing history. It is off because the node then grows without bound.
	// Set it on two read nodes in different regions: journal/archives.md.
	Archive bool `help:"Fetch all history from the seeds, with the signed payments, and keep it whatever --retain says."`
	bucketFlags
	BucketKeepLocal byteSize      `group:"An archive's object store" default:"100GB" placeholder:"SIZE" help:"How much of the latest history also stays on the local disk (default: ${default})."`
	BucketSaveEvery time.Duration `group:"An archive's object store" default:"10m" help:"How often the bucket gets all that a new disk would need. Validators prune only what it has."`
	trustFlags
	nodeFlags
}

func (*readerCommand) Help() string { return settingsHelp }

func (c *readerCommand) Run(ctx context.Context) error {
	if err := c.manageHeap(ctx, readerReserve, !onLoopback(c.Listen), 30); err != nil { // Most of the heap holds no pointers, so collecting often is cheap, and saves much memory.
		return err
	}
	trust, err := c.trust()
	if err != nil {
		return wrongSettings(err)
	}
	if trust == nil {
		trust = new(tls.Config)
	}
	bucket, err := c.openBucket()
	if err != nil {
		return wrongSettings(err)
	}
	return c.run(ctx, c.Retain, func(ctx context.Context, s daemon.Settings, files *reloadedFiles) error {
		token, err := c.renewableToken(files)
		if err != nil {
			return err
		}
		trust.Time = s.Now // Certificates expire by the wall clock.
		s.Bucket = bucket
		return reader.Run(ctx, reader.Config{
			Settings: s, Seeds: c.Seeds, Archive: c.Archive, Advertise: c.url(s.Listener), TLS: trust, Token: token,
			LocalHistory: int64(c.BucketKeepLocal), SaveEvery: c.BucketSaveEvery, BucketURL: c.Bucket,
		})
	})
}

func (c *readerCommand) url(listener net.Listener) string {
	switch address, ok := listener.Addr().(*net.TCPAddr); {
	case c.Advertise != "" || !ok || address.IP.IsUnspecified():
		return c.Advertise
	case c.secure():
		return "https://" + address.String()
	default:
		return "http://" + address.String()
	}
}
