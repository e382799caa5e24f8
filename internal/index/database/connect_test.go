package database

import (
	"context"
	"database/sql"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"kestrel/internal/lab/pgtest"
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

func TestANewPasswordNeedsNoRestart(t *testing.T) {
	folder := t.TempDir()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	check(t, err)
	defer listener.Close()
	file := filepath.Join(folder, "pgpass")
	check(t, os.WriteFile(file, []byte("*:*:*:*:old\n"), 0o600))
	pool, err := postgres{url: "postgres://kestrel@" + listener.Addr().String() + "/kestrel?sslmode=disable&passfile=" + file, primary: new(primary)}.open(false)
	check(t, err)
	defer pool.Close()
	for _, text := range []string{"*:*:*:*:new\n", ""} {
		check(t, os.WriteFile(file, []byte(text), 0o600))
		var ping sync.WaitGroup
		ping.Go(func() { _ = pool.PingContext(t.Context()) }) // The server hangs up.
		conn, err := listener.Accept()
		check(t, err)
		server := pgproto3.NewBackend(conn, conn)
		_, err = server.ReceiveStartupMessage()
		server.Send(&pgproto3.AuthenticationCleartextPassword{})
		check(t, errors.Join(err, server.Flush(), server.SetAuthType(pgproto3.AuthTypeCleartextPassword)))
		shown, err := server.Receive()
		if password, _ := shown.(*pgproto3.PasswordMessage); err != nil || password.Password != "new" {
			t.Errorf("with %q in the file it showed %v, %v", text, shown, err)
		}
		check(t, conn.Close())
		ping.Wait()
	}
}

func TestACallThatWaitsForAHungServerEndsOnceAnotherHasTakenOver(t *testing.T) {
	old, next := pgtest.Start(t), pgtest.Start(t)
	_, nextHost, _ := strings.Cut(next.URL, "host=")
	db, err := Open(Config{Source: old.URL + "," + nextHost})
	check(t, err)
	defer db.Close()
	var hanging []int
	for _, pool := range []*sql.DB{db.reads, db.writes} {
		var backend int
		check(t, pool.QueryRowContext(t.Context(), "SELECT pg_backend_pid()").Scan(&backend))
		hanging = append(hanging, backend)
	}
	waiting, err := db.writes.BeginTx(t.Context(), nil)
	check(t, err)
	defer old.Hang(hanging...)()
	ended := make(chan error, 1)
	go func() { ended <- waiting.Commit() }()
	for deadline := time.Now().Add(time.Minute); len(ended) == 0; time.Sleep(10 * time.Millisecond) {
		if db.LeaveHungServer(t.Context()); time.Now().After(deadline) {
			t.Fatal("the transaction still waits")
		}
	}
	var host string
	if check(t, db.writes.QueryRowContext(t.Context(), "SHOW unix_socket_directories").Scan(&host)); <-ended == nil || host != nextHost {
		t.Errorf("it writes to %s", host)
	}
}
