package monitor

import (
	"context"
	"io"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A message may be logged burst times at once, which is once for each peer of a large network, and then once in each refill.
	burst, refill = 40, 10 * time.Second
	// maxMessages bounds the memory for messages that are not constants.
	maxMessages = 1024
)

// NewLogger returns the log of a service, as text or JSON. It writes durations as "1.5s". Unless the level is debug, it limits how
// often one message is repeated, whoever causes that. The next line with that message then counts those left out, as "suppressed".
func NewLogger(out io.Writer, json bool, level slog.Level) *slog.Logger {
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
		if a.Value.Kind() == slog.KindDuration {
			return slog.String(a.Key, a.Value.Duration().String())
		}
		return a
	}}
	var handler slog.Handler = slog.NewTextHandler(out, options)
	if json {
		handler = slog.NewJSONHandler(out, options)
	}
	if level > slog.LevelDebug {
		handler = throttle{handler, &budgets{byMessage: map[string]*budget{}}}
	}
	return slog.New(handler)
}

type throttle struct {
	slog.Handler
	budgets *budgets
}

func (t throttle) Handle(ctx context.Context, record slog.Record) error {
	suppressed, allowed := t.budgets.spend(record.Message, record.Time)
	if !allowed {
		return nil
	}
	if suppressed > 0 {
		record = record.Clone()
		record.AddAttrs(slog.Int("suppressed", suppressed))
	}
	return t.Handler.Handle(ctx, record)
}

func (t throttle) WithAttrs(attrs []slog.Attr) slog.Handler {
	return throttle{t.Handler.WithAttrs(attrs), t.budgets}
}

func (t throttle) WithGroup(name string) slog.Handler {
	return throttle{t.Handler.WithGroup(name), t.budgets}
}

type budgets struct {
	mu        sync.Mutex
	byMessage map[string]*budget
}

type budget struct {
	*rate.Limiter
	suppressed int
}

func (b *budgets) spend(message string, now time.Time) (suppressed int, allowed bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	one := b.byMessage[message]
	if one == nil {
		if len(b.byMessage) >= maxMessages {
			clear(b.byMessage)
		}
		one = &budget{Limiter: rate.NewLimiter(rate.Every(refill), burst)}
		b.byMessage[message] = one
	}
	if !one.AllowN(now, 1) {
		one.suppressed++
		return 0, false
	}
	suppressed, one.suppressed = one.suppressed, 0
	return suppressed, true
}
