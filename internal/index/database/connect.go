package database

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"

	"kestrel/internal/dial"
)

// servers remembers which one last took a connection. The head start covers a whole login, so that a primary which is well is seldom raced.
var servers = dial.Race[driver.Conn]{HeadStart: time.Second, Discard: func(loser driver.Conn) { _ = loser.Close() }}

// A connector races the hosts of a connection string, and each host's addresses.
// pgx tries them in turn, and would spend a query's whole time on one that is silent.
type connector struct {
	config  pgx.ConnConfig
	options []stdlib.OptionOpenDB
	// won is given each connection that wins.
	won func(*pgconn.PgConn)
}

func (connector) Driver() driver.Driver { return stdlib.GetDefaultDriver() }

func (c connector) Connect(ctx context.Context) (driver.Conn, error) {
	// A host may have several ways in, with and without TLS.
	var hosts []string
	ways := map[string][]*pgconn.FallbackConfig{}
	for _, way := range slices.Concat([]*pgconn.FallbackConfig{{Host: c.config.Host, Port: c.config.Port, TLSConfig: c.config.TLSConfig}}, c.config.Fallbacks) {
		host := net.JoinHostPort(way.Host, strconv.Itoa(int(way.Port)))
		if ways[host] = append(ways[host], way); len(ways[host]) == 1 {
			hosts = append(hosts, host)
		}
	}
	conn, failures := servers.First(ctx, fmt.Sprint(hosts), hosts, func(ctx context.Context, host string) (driver.Conn, error) {
		return c.connectHost(ctx, host, ways[host])
	})
	if made, ok := conn.(*stdlib.Conn); ok {
		c.won(made.Conn().PgConn())
	}
	return conn, errors.Join(failures...)
}

func (c connector) connectHost(ctx context.Context, host string, ways []*pgconn.FallbackConfig) (_ driver.Conn, err error) {
	first := ways[0]
	addresses := []string{first.Host}
	if network, _ := pgconn.NetworkAddress(first.Host, first.Port); network == "tcp" {
		if addresses, err = dial.Lookup(ctx, first.Host); err != nil {
			return nil, err
		}
	}
	conn, failures := servers.First(ctx, host, addresses, func(ctx context.Context, address string) (driver.Conn, error) {
		only := c.config
		only.Host, only.Port, only.TLSConfig, only.Fallbacks = first.Host, first.Port, first.TLSConfig, ways[1:]
		only.LookupFunc = func(context.Context, string) ([]string, error) { return []string{address}, nil }
		return stdlib.GetConnector(only, c.options...).Connect(ctx)
	})
	return conn, errors.Join(failures...)
}
