package main

import (
	"context"
	"net"
	"os"
	"runtime/debug"
	"time"

	"kestrel/internal/reader"
)

type readerCommand struct {
	nodeFlags
	Seeds     []string      `required:"" placeholder:"URL" help:"A few validators or read nodes to start from."`
	Advertise string        `placeholder:"URL" help:"Where other read nodes can reach this one (default: from --listen, if that names a host)."`
	Retain    time.Duration `default:"1h" help:"How much history to keep; 0 keeps all."`
}

func (c *readerCommand) Run(ctx context.Context) error {
	if os.Getenv("GOGC") == "" {
		// Most of the heap holds no pointers, so collecting often is cheap, and saves much memory.
		debug.SetGCPercent(30)
	}
	return c.run(ctx, func(ctx context.Context, s surroundings) error {
		if address, ok := s.listener.Addr().(*net.TCPAddr); ok && c.Advertise == "" && !address.IP.IsUnspecified() {
			c.Advertise = "http://" + address.String()
		}
		return reader.Run(ctx, reader.Config{
			Genesis: s.genesis, Data: c.Data, Listener: s.listener, Seeds: c.Seeds, Advertise: c.Advertise,
			Retain: c.Retain, Emulator: s.emulator, Log: s.log,
		})
	})
}
