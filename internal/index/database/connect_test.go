package database

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// acceptLogin plays a server that lets anybody in.
func acceptLogin(conn net.Conn) {
	defer conn.Close()
	server := pgproto3.NewBackend(conn, conn)
	_, _ = server.ReceiveStartupMessage()
	server.Send(&pgproto3.AuthenticationOk{})
	server.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	_ = server.Flush()
	_, _ = server.Receive()
}

func TestASilentFirstHostCostsOneConnectionASecond(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config, err := postgres{url: "postgres://kestrel@127.0.0.11,127.0.0.12/kestrel?sslmode=disable"}.config()
		if err != nil {
			t.Fatal(err)
		}
		config.ValidateConnect = func(context.Context, *pgconn.PgConn) error { return nil }
		config.DialFunc = func(ctx context.Context, _, address string) (net.Conn, error) {
			if address == "127.0.0.11:5432" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			near, far := net.Pipe()
			go acceptLogin(far)
			return near, nil
		}
		pool := new(primary).openPool(*config)
		defer pool.Close()
		for _, most := range []time.Duration{time.Second, 0} {
			began := time.Now()
			conn, err := pool.Conn(t.Context())
			if err != nil || time.Since(began) > most {
				t.Fatalf("got %v after %v, and wanted a connection within %v", err, time.Since(began), most)
			}
			defer conn.Close()
		}
	})
}
