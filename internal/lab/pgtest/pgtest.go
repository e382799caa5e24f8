// Package pgtest runs a real PostgreSQL server for one test. The server listens only on
// a socket in its own folder, so any number can run at once. It also works as root.
package pgtest

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
)

// Variable names the environment variable with the folder of PostgreSQL's programs. scripts/test sets it.
const Variable = "KESTREL_TEST_POSTGRES"

// nobody is the user that runs the server in root's place, since PostgreSQL refuses to run as root.
const nobody = 65534

// A Server is a running PostgreSQL with an empty database.
type Server struct {
	URL string

	t       testing.TB
	folder  string
	process *exec.Cmd
}

// Start starts a server that runs until the test ends. It skips the test if Variable is not set.
func Start(t testing.TB) *Server {
	t.Helper()
	if os.Getenv(Variable) == "" {
		t.Skip("'scripts/test index' installs PostgreSQL and runs this; or set " + Variable)
	}
	// The test's own folder is closed to other users, and its name can be too long for a socket.
	folder, err := os.MkdirTemp("/tmp", "kestrel-pg-")
	if err == nil && os.Geteuid() == 0 {
		err = os.Chown(folder, nobody, nobody)
	}
	if err != nil {
		t.Fatal(err)
	}
	s := &Server{URL: "postgres:///postgres?user=kestrel&host=" + folder, t: t, folder: folder}
	t.Cleanup(func() {
		s.Crash()
		_ = os.RemoveAll(folder)
	})
	if output, err := s.command("initdb", "-D", "data", "-U", "kestrel", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync").CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v\n%s", err, output)
	}
	s.Restart()
	return s
}

func (s *Server) command(program string, arguments ...string) *exec.Cmd {
	c := exec.Command(filepath.Join(os.Getenv(Variable), program), arguments...)
	c.Dir = s.folder
	if os.Geteuid() == 0 {
		c.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	return c
}

// Restart starts the server again after Crash, and returns once it has recovered.
func (s *Server) Restart() {
	s.t.Helper()
	// Without fsync, committed data still survives a crash of the server, as long as the machine stays up.
	process := s.command("postgres", "-D", "data", "-k", s.folder, "-c", "listen_addresses=", "-c", "fsync=off",
		"-c", "shared_buffers=16MB", "-c", "dynamic_shared_memory_type=mmap")
	if err := process.Start(); err != nil {
		s.t.Fatal(err)
	}
	s.process = process
	ctx, cancel := context.WithTimeout(s.t.Context(), 3*time.Minute)
	defer cancel()
	for ; ; time.Sleep(20 * time.Millisecond) {
		conn, err := pgx.Connect(ctx, s.URL)
		if err == nil {
			_ = conn.Close(ctx)
			return
		} else if ctx.Err() != nil {
			s.t.Fatalf("PostgreSQL did not start: %v", err)
		}
	}
}

// Crash ends the server at once, without a checkpoint and whatever its transactions are doing.
func (s *Server) Crash() {
	if s.process != nil {
		_ = s.process.Process.Signal(syscall.SIGQUIT)
		_ = s.process.Wait()
		s.process = nil
	}
}

// Hang stops the server and some of its connections' processes, until the result is called.
func (s *Server) Hang(backends ...int) (resume func()) {
	signal := func(signal syscall.Signal) {
		for _, pid := range append([]int{s.process.Process.Pid}, backends...) {
			_ = syscall.Kill(pid, signal)
		}
	}
	signal(syscall.SIGSTOP)
	return func() { signal(syscall.SIGCONT) }
}
