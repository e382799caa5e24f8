package daemon

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestAVolumeThatHangsIsLoggedAndKeepsNoNodeFromStopping(t *testing.T) {
	const asked, slow = 5 * time.Second, time.Minute
	for name, test := range map[string]struct{ started, hangs bool }{
		"a start that hangs": {hangs: true}, "a stop that hangs": {started: true, hangs: true}, "a slow start": {}, "a slow stop": {started: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), asked)
				defer cancel()
				log, started, began := new(strings.Builder), make(chan struct{}), time.Now()
				if test.started {
					close(started)
				}
				watch := VolumeWatch{Log: slog.New(slog.NewTextHandler(log, nil)), Started: started, Probe: func() {
					if test.hangs {
						time.Sleep(slow)
					}
				}}
				err := watch.Run(ctx, func() error { time.Sleep(slow); return nil })
				if took := time.Since(began); errors.Is(err, ErrVolumeHangs) != test.hangs || (took <= asked+10*time.Second) != test.hangs {
					t.Errorf("it ends after %v, with %v", took, err)
				}
				if strings.Contains(log.String(), "volume hangs") != test.hangs {
					t.Errorf("it has logged %q", log)
				}
				time.Sleep(2 * slow)
			})
		})
	}
}
