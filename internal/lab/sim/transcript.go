package sim

import (
	"fmt"
	"log/slog"

	"kestrel/chain"
)

func (w *world) say(format string, args ...any) {
	if w.transcript != nil {
		fmt.Fprintf(w.transcript, "%8.3f  %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// logger puts a node's own log in the transcript.
func (w *world) logger(name string) *slog.Logger {
	if w.transcript == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(logWriter{w, name}, &slog.HandlerOptions{
		ReplaceAttr: func(_ []string, attr slog.Attr) slog.Attr {
			if attr.Key == slog.TimeKey || attr.Key == slog.LevelKey {
				return slog.Attr{}
			}
			return attr
		},
	}))
}

type logWriter struct {
	w    *world
	name string
}

func (l logWriter) Write(line []byte) (int, error) {
	l.w.say("%s logs %s", l.name, line[:len(line)-1])
	return len(line), nil
}

// A term prints as its round and its proposer.
type term chain.Term

func (t term) String() string {
	round := chain.Term(t).Round()
	name := fmt.Sprint(round)
	if epoch := round.Epoch(); epoch > 0 {
		name = fmt.Sprintf("%d:%d", epoch, round-epoch.FirstRound())
	}
	if chain.Term(t) != round.Start() {
		return fmt.Sprintf("%s/v%d", name, chain.Term(t).Proposer())
	}
	return name + "/nobody"
}
