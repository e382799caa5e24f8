package wait_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/wait"
)

func TestAWaitEndsWithItsTimeOrItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if !wait.For(ctx, time.Second) || time.Since(began) != time.Second {
			t.Errorf("a second's wait ended after %v", time.Since(began))
		}
		if wait.Until(ctx, began.Add(time.Hour)) || time.Since(began) != time.Minute {
			t.Errorf("a wait beyond the context ended after %v", time.Since(began))
		}
		if wait.For(ctx, 0) {
			t.Error("an ended context passed for a live one")
		}
	})
}
