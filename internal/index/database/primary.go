package database

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"sync/atomic"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/stdlib"
)

// A primary keeps several pools on the PostgreSQL server that takes writes. When one connection finds
// its server read-only, all are replaced: those that only read would never notice that it was left behind.
type primary struct{ demotions atomic.Int64 }

// demotionsKey names the count of demotions at which a connection was made.
const demotionsKey = "kestrel.demotions"

func (p *primary) openPool(config pgx.ConnConfig) *sql.DB {
	validate, survives := config.ValidateConnect, config.OnPgError
	if validate == nil {
		validate = pgconn.ValidateConnectTargetSessionAttrsReadWrite
	}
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
	return sql.OpenDB(connector{config, []stdlib.OptionOpenDB{stdlib.OptionResetSession(p.checkBeforeReuse)}})
}

func (p *primary) checkBeforeReuse(_ context.Context, conn *pgx.Conn) error {
	if conn.PgConn().CustomData()[demotionsKey] != p.demotions.Load() {
		return driver.ErrBadConn
	}
	return nil
}
