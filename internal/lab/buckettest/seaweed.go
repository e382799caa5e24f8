package buckettest

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"kestrel/internal/lab/ports"
	"kestrel/internal/state/bucket/s3"
	"kestrel/internal/wait"
)

// The only keys that a Seaweed takes.
const AccessKey, SecretKey = "TESTACCESSKEY", "test/secret+key"

const (
	bucketName    = "history"
	startPatience = 3 * time.Minute
)

// A Seaweed is a process of SeaweedFS on the loopback address, with one bucket.
type Seaweed struct {
	s3.Config

	t       testing.TB
	dir     string
	address string
	command []string
	process *exec.Cmd
}

// StartSeaweed starts one for the length of a test. It skips the test unless KESTREL_TEST_SEAWEEDFS names the program weed.
func StartSeaweed(t testing.TB) *Seaweed {
	t.Helper()
	program := os.Getenv("KESTREL_TEST_SEAWEEDFS")
	if program == "" {
		t.Skip("set KESTREL_TEST_SEAWEEDFS to the path of SeaweedFS's program, weed")
	}
	s := &Seaweed{t: t, dir: t.TempDir()}
	sockets, err := os.MkdirTemp("", "weed") // The test's own folder may have too long a name for them.
	s.check(err)
	claims := ports.From(0)
	t.Cleanup(func() {
		s.Kill()
		claims.Release()
		s.check(os.RemoveAll(sockets))
	})
	users := fmt.Sprintf(`{"identities": [{"name": "archive", "credentials": [{"accessKey": %q, "secretKey": %q}], "actions": ["Admin"]}]}`, AccessKey, SecretKey)
	s.command = []string{
		program, "-logdir=" + s.dir, "server", "-dir=" + s.dir, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.electionTimeout=200ms", "-master.heartbeatInterval=50ms", "-master.volumeSizeLimitMB=1000", "-volume.max=100", "-volume.minFreeSpace=0",
		"-s3", "-s3.ip.bind=127.0.0.1", "-s3.port.iceberg=0", "-s3.config=" + s.write("users.json", users),
		"-s3.localSocket=" + filepath.Join(sockets, "s3"), "-filer.localSocket=" + filepath.Join(sockets, "filer"),
	}
	flags := []string{"s3.port", "s3.port.grpc", "master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc"}
	addresses, err := claims.Addresses(len(flags))
	s.check(err)
	for i, flag := range flags {
		_, port, _ := net.SplitHostPort(addresses[i])
		s.command = append(s.command, "-"+flag+"="+port)
	}
	s.address, s.URL = addresses[0], "http://"+addresses[0]+"/"+bucketName
	s.CredentialsFile = s.write("credentials", "[default]\naws_access_key_id = "+AccessKey+"\naws_secret_access_key = "+SecretKey+"\n")
	s.Start()
	return s
}

// Start starts it again after Kill, and returns once it takes writes.
func (s *Seaweed) Start() {
	s.t.Helper()
	log, err := os.Create(filepath.Join(s.dir, "log"))
	s.check(err)
	defer log.Close()
	s.process = exec.CommandContext(context.WithoutCancel(s.t.Context()), s.command[0], s.command[1:]...)
	s.process.Dir, s.process.Stdout, s.process.Stderr, s.process.Env = s.dir, log, log, []string{"HOME=" + s.dir}
	s.check(s.process.Start())

	client, err := minio.New(s.address, &minio.Options{Creds: credentials.NewStaticV4(AccessKey, SecretKey, ""), Region: "us-east-1", MaxRetries: 1})
	s.check(err)
	ctx, cancel := context.WithTimeout(s.t.Context(), startPatience)
	defer cancel()
	for wait.For(ctx, 100*time.Millisecond) {
		_ = client.MakeBucket(ctx, bucketName, minio.MakeBucketOptions{}) // It may exist.
		if _, err = client.PutObject(ctx, bucketName, "ready", strings.NewReader("."), 1, minio.PutObjectOptions{}); err == nil {
			return
		}
	}
	text, _ := os.ReadFile(log.Name())
	s.t.Fatalf("SeaweedFS has not started: %v\n%s", err, text)
}

// Kill stops it at once.
func (s *Seaweed) Kill() {
	if s.process != nil && s.process.Process != nil {
		_ = s.process.Process.Kill() // It may have exited.
		_ = s.process.Wait()         // That only repeats the signal.
	}
	s.process = nil
}

func (s *Seaweed) write(name, text string) (path string) {
	path = filepath.Join(s.dir, name)
	s.check(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (s *Seaweed) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}
