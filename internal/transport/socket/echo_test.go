package socket

import (
	"testing"
	"time"
)

func until(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("still not true: " + what)
		}
	}
}

func TestAMessageThatWaitsInTheClientsBufferIsLate(t *testing.T) {
	const limit = time.Hour // Only the times that Late is given can pass it.
	server, client := pair(t, roomy)
	server.WatchReading()
	go func() { _ = server.Read(func([]byte, bool) {}) }()
	until(t, "the server reads", server.echo.listening.Load)
	readOne := func() {
		server.Send(nil, []byte("event"))
		if err := client.Read(func([]byte, bool) {}); err != nil {
			t.Fatal(err)
		}
		until(t, "the ping is answered", func() bool {
			server.outbox.mu.Lock()
			defer server.outbox.mu.Unlock()
			return !server.echo.open && server.outbox.backlog == 0
		})
	}
	now := time.Now()
	server.Late(now, limit)
	readOne()
	if server.Late(now.Add(limit), limit) || server.Late(now.Add(2*limit), limit) {
		t.Error("late within the limit")
	}
	if !server.Late(now.Add(3*limit), limit) {
		t.Error("not late, although the client has read nothing for twice the limit")
	}
	if readOne(); server.Late(now.Add(3*limit), limit) {
		t.Error("late after the client has caught up")
	}
}

func TestAPongThatThisEndDoesNotReadIsNotLate(t *testing.T) {
	server, _ := pair(t, roomy)
	server.WatchReading()
	server.echo.answered = true
	now := time.Now()
	if server.Late(now, time.Hour) || server.Late(now.Add(3*time.Hour), time.Hour) {
		t.Error("the client is blamed")
	}
}
