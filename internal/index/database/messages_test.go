package database

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5/stdlib"

	"kestrel/api"
	"kestrel/internal/lab/pgtest"
)

// A countedConn counts the times that it has waited for an answer to something that it wrote.
type countedConn struct {
	net.Conn
	wrote      atomic.Bool
	roundTrips *atomic.Int64
}

func (c *countedConn) Write(b []byte) (int, error) {
	c.wrote.Store(true)
	return c.Conn.Write(b)
}

func (c *countedConn) Read(b []byte) (int, error) {
	if c.wrote.Swap(false) {
		c.roundTrips.Add(1)
	}
	return c.Conn.Read(b)
}

// Failed attempts all differ in when they are due again, and every endpoint waits for the one recorder.
func TestFailedAttemptsDoNotCostARoundTripEach(t *testing.T) {
	source := pgtest.Start(t).URL
	db, err := Open(Config{Source: source})
	check(t, err)
	defer db.Close()
	check(t, db.Migrate(t.Context()))
	config, err := postgres{url: source}.config()
	check(t, err)
	var roundTrips atomic.Int64
	config.DialFunc = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := postgresDialer.DialContext(ctx, network, address)
		return &countedConn{Conn: conn, roundTrips: &roundTrips}, err
	}
	check(t, db.writes.Close())
	db.writes = stdlib.OpenDB(*config)

	const count = 500
	var attempts []Attempt
	for i := range count {
		id := fmt.Sprint("msg_", i)
		_, err := db.reads.Exec(`INSERT INTO messages (endpoint, sequence, id, type, payment, seq, time_ms, body, priority) VALUES ('ep', $1, $2, '', '', 1, 0, '', 1)`, i, id)
		check(t, err)
		attempts = append(attempts, Attempt{Message: id, State: api.MessagePending, Due: api.Timestamp(1000 + i), Problem: id})
	}
	check(t, db.RecordAttempts(t.Context(), attempts))
	var recorded int
	check(t, db.reads.QueryRow("SELECT COUNT(*) FROM messages WHERE attempts = 1 AND due_ms = 1000 + sequence AND problem = id").Scan(&recorded))
	if recorded != count || roundTrips.Load() > 20 {
		t.Errorf("%d attempts were recorded in %d round trips", recorded, roundTrips.Load())
	}
}
