package endtoend

import (
	"bufio"
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrel/internal/lab/ports"
)

func repositoryFile(path string) string {
	return string(must(os.ReadFile(filepath.Join("../../..", path))))
}

// A host stands in for one machine of the runbook. Its paths and addresses are moved to
// a temporary folder and to loopback, and the test plays the part of its systemd.
type host struct {
	t                *testing.T
	name, dir, clone string
	url              string
	debug, metrics   string
	move             *strings.Replacer
	service          *exec.Cmd
}

// newHosts prepares hosts that share one clone of the repository, as far as the runbook leaves that to root.
func newHosts(t *testing.T, clone string, names ...string) (hosts []*host, roots *x509.CertPool) {
	claims := ports.From(0)
	t.Cleanup(claims.Release)
	addresses, err := claims.Addresses(4*len(names) + 1)
	if err != nil {
		t.Fatal(err)
	}
	var known []string
	for i, name := range names {
		known = append(known, name+":7400", addresses[4*i], name+":7500", addresses[4*i+1])
	}
	nobody := addresses[4*len(names)] // for the archives that the test does not run
	known = append(known, "a0.example.com:7400", nobody, "a1.example.com:7400", nobody, "s3.example.com", nobody)
	certificate, key := selfSigned()
	for i, name := range names {
		h := &host{t: t, name: name, dir: t.TempDir(), clone: clone, url: "https://" + addresses[4*i], debug: addresses[4*i+2], metrics: addresses[4*i+3]}
		h.move = strings.NewReplacer(append([]string{
			"0.0.0.0:7400", addresses[4*i], "0.0.0.0:7500", addresses[4*i+1], "127.0.0.1:6060", h.debug, "127.0.0.1:9740", h.metrics, "192.0.2.0/24", "127.0.0.0/8",
			"/mnt/offline", h.dir, "/mnt/anchor", otherVolume(t), "/etc/kestrel", h.dir + "/etc", "/var/lib/kestrel", h.dir, "/run/kestrel", h.dir + "/run", "/usr/local/bin", filepath.Dir(program),
			"deploy/", h.dir + "/", "$(hostname):7400", addresses[4*i], "$(hostname)", name,
		}, known...)...)
		if err := os.Mkdir(h.dir+"/etc", 0o700); err != nil {
			t.Fatal(err)
		}
		for file, text := range map[string]string{"etc/tls.crt": certificate, "etc/ca.crt": certificate, "etc/tls.key": key} {
			write(t, h.dir, file, text)
		}
		for _, file := range []string{"validator.toml", "reader.toml", "archive.toml"} {
			write(t, h.dir, file, h.move.Replace(repositoryFile("deploy/"+file)))
		}
		t.Cleanup(h.stop)
		hosts = append(hosts, h)
	}
	roots = x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(certificate))
	return hosts, roots
}

// otherVolume returns an empty folder on another file system than the test's own.
func otherVolume(t *testing.T) string {
	dir, err := os.MkdirTemp("/dev/shm", "kestrel-anchor-")
	if err != nil {
		t.Skip("an anchor needs a second file system:", err)
	}
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	return dir
}

func selfSigned() (certificate, key string) {
	private := must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "example.com"},
		NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(time.Hour),
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, IsCA: true, BasicConstraintsValid: true,
	}
	encode := func(kind string, data []byte) string {
		return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data}))
	}
	return encode("CERTIFICATE", must(x509.CreateCertificate(rand.Reader, template, template, private.Public(), private))),
		encode("PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(private)))
}

// The shell's systemctl prints a line for the test, and waits for a line back. A balance is asked for again as in whenCurrent.
const prelude = `systemctl() { echo "systemctl $*"; read -r; }
kestrel() {
	local code
	for _ in {1..1500}; do
		code=0 && command kestrel "$@" || code=$?
		[[ $1 == balance && $code == 6 ]] || break
		sleep 0.2
	done
	return $code
}
`

// run runs a script, and returns what it printed. The runbook promises no times, and fetching history waits for a busy machine.
// So a script is ended only just before the test would be, which leaves time to show where it hung.
func (h *host) run(script string) string {
	h.t.Helper()
	ctx := h.t.Context()
	if deadline, ok := h.t.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, deadline.Add(-time.Minute))
		defer cancel()
	}
	shell := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", prelude+h.move.Replace(script))
	shell.Dir, shell.Stderr = h.clone, h.t.Output()
	shell.Env = append(command(h.t).Env, "PATH="+filepath.Dir(program)+":"+os.Getenv("PATH"))
	answers, lines := must(shell.StdinPipe()), bufio.NewScanner(must(shell.StdoutPipe()))
	if err := shell.Start(); err != nil {
		h.t.Fatal(err)
	}
	var output strings.Builder
	for lines.Scan() {
		if request, ok := strings.CutPrefix(lines.Text(), "systemctl "); ok {
			h.systemctl(request)
			fmt.Fprintln(answers)
		}
		fmt.Fprintln(&output, lines.Text())
	}
	if err := shell.Wait(); err != nil {
		h.t.Fatalf("on %s: %v from\n%s\nwhich printed\n%s", h.name, err, script, &output)
	}
	return output.String()
}

func (h *host) systemctl(request string) {
	switch verb, role, _ := strings.Cut(request, " kestrel@"); verb {
	case "enable --now", "start":
		h.start(role)
	case "stop":
		h.stop()
	case "reload":
		if !strings.Contains(repositoryFile("deploy/kestrel@.service"), "\nExecReload=kill -HUP $MAINPID\n") || h.service.Process.Signal(syscall.SIGHUP) != nil {
			h.t.Fatal("the unit cannot be reloaded")
		}
	case "restart":
		h.stop()
		h.start(role)
	default:
		h.t.Fatalf("unknown: systemctl %s", request)
	}
}

func (h *host) start(role string) {
	unit := strings.ReplaceAll(repositoryFile("deploy/kestrel@.service"), "%i", role)
	setting := func(name string) string {
		return regexp.MustCompile(`(?m)^` + name + `=(.*)$`).FindStringSubmatch(unit)[1]
	}
	if err := os.MkdirAll(h.move.Replace("/run/"+setting("RuntimeDirectory")), 0o700); err != nil {
		h.t.Fatal(err)
	}
	words := strings.Fields(h.move.Replace(setting("ExecStart")))
	log := must(os.OpenFile(h.dir+"/log", os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600))
	defer log.Close()
	h.service = exec.Command(words[0], words[1:]...)
	h.service.Env, h.service.Stderr = command(h.t).Env, log
	if err := h.service.Start(); err != nil {
		h.t.Fatal(err)
	}
}

func (h *host) stop() {
	if h.service == nil {
		return
	}
	if err := errors.Join(h.service.Process.Signal(syscall.SIGTERM), h.service.Wait()); err != nil || h.t.Failed() {
		h.t.Errorf("%s stopped with the error %v, after logging\n%s", h.name, err, h.log())
	}
	h.service = nil
}

func (h *host) log() string { return string(must(os.ReadFile(h.dir + "/log"))) }
