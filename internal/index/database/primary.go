package database

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
)

// A primary keeps several pools on the PostgreSQL server that takes writes. When one connection finds its server read-only,
// or a new one reaches another server, all are replaced: those that only read would never notice that it was left behind.
type primary struct {
	// password is the last that was read, or nil.
	password  atomic.Pointer[string]
	demotions atomic.Int64

	mu sync.Mutex
	// server is the one that the latest connection has reached. sockets lead there, each until its channel is closed.
	server  string
	sockets map[net.Conn]chan struct{}
}

// These name what is noted with a connection: the count of demotions at which it was made, and when its server started.
const demotionsKey, serverKey = "kestrel.demotions", "kestrel.server"

// identifying adds to a check of new connections, which may be nil. An address would not tell servers apart, since one may have several.
func identifying(validate pgconn.ValidateConnectFunc) pgconn.ValidateConnectFunc {
	if validate == nil {
		validate = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	}
	return func(ctx context.Context, conn *pgconn.PgConn) error {
		if err := validate(ctx, conn); err != nil {
			return err
		}
		results, err := conn.Exec(ctx, "SELECT EXTRACT(EPOCH FROM pg_postmaster_start_time())").ReadAll()
		if err == nil {
			conn.CustomData()[serverKey] = string(results[0].Rows[0][0])
		}
		return err
	}
}

func (p *primary) openPool(config pgx.ConnConfig, options ...stdlib.OptionOpenDB) *sql.DB {
	validate, survives := config.ValidateConnect, config.OnPgError
	config.ValidateConnect = func(ctx context.Context, conn *pgconn.PgConn) error {
		conn.CustomData()[demotionsKey] = p.demotions.Load()
		return validate(ctx, conn)
	}
	config.OnPgError = func(conn *pgconn.PgConn, refusal *pgconn.PgError) bool {
		if refusal.Code == readOnlyTransaction {
			p.demotions.Add(1)
		}
		return survives(conn, refusal)
	}
	return sql.OpenDB(connector{config, append(options, stdlib.OptionResetSession(p.checkBeforeReuse)), p.adopt})
}

func (p *primary) checkBeforeReuse(_ context.Context, conn *pgx.Conn) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	noted := conn.PgConn().CustomData()
	if server, _ := noted[serverKey].(string); noted[demotionsKey] != p.demotions.Load() || server != p.server {
		return driver.ErrBadConn
	}
	return nil
}

// adopt takes a new connection. If it has reached another server, that ends the calls that wait for the earlier one, which may hang.
func (p *primary) adopt(conn *pgconn.PgConn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if server, _ := conn.CustomData()[serverKey].(string); server != p.server || p.sockets == nil {
		for socket := range p.sockets {
			go socket.Close() // With TLS it may wait to say goodbye.
		}
		p.server, p.sockets = server, map[net.Conn]chan struct{}{}
	}
	maps.DeleteFunc(p.sockets, func(_ net.Conn, closed chan struct{}) bool {
		select {
		case <-closed:
			return true
		default:
			return false
		}
	})
	p.sockets[conn.Conn()] = conn.CleanupDone()
}

// searchPatience lets a search pass over a few silent servers, and soon asks a standby again that has yet to be promoted.
const searchPatience = 4 * time.Second

// LeaveHungServer makes a new connection if the present ones are slow to answer, so that they move if another server has taken over.
// The host of a server that hangs still acknowledges what it is sent.
func (db *DB) LeaveHungServer(ctx context.Context) {
	server, isPostgres := db.dialect.(postgres)
	if !isPostgres {
		return
	}
	asking, cancel := context.WithTimeout(ctx, servers.HeadStart)
	defer cancel()
	if db.reads.PingContext(asking) == nil || asking.Err() == nil {
		return
	}
	if fresh, err := server.open(false); err == nil {
		searching, cancel := context.WithTimeout(ctx, searchPatience)
		defer cancel()
		_ = fresh.PingContext(searching) // Whoever needs the database reports that it is away.
		_ = fresh.Close()
	}
}
