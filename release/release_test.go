package main

import (
	"context"
	"crypto/x509"
	"debug/buildinfo"
	"debug/elf"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/validate"
)

const commit = "0123456789abcdef0123456789abcdef01234567"

var (
	repository = must(filepath.Abs(".."))
	scratch    string
	// released returns the folder of one release, which the tests share.
	released = sync.OnceValue(func() string {
		must(build(repository, commit, scratch+"/dist"))
		return scratch + "/dist"
	})
)

func TestMain(m *testing.M) {
	scratch = must(os.MkdirTemp("", "kestrel-release-*"))
	defer os.RemoveAll(scratch)
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func read(path string) string { return string(must(os.ReadFile(path))) }

func releasedFile(pattern string) string { return must(filepath.Glob(released() + "/" + pattern))[0] }

// shell runs a script in a folder, with some more variables, and returns what it printed.
func shell(t *testing.T, dir, script string, variables ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script)
	command.Dir, command.Stderr = dir, t.Output()
	command.Env = append(command.Environ(), variables...)
	text, err := command.Output()
	if err != nil {
		t.Fatalf("%v from\n%s\nwhich printed\n%s", err, script, text)
	}
	return string(text)
}

// copyOf copies parts of the repository to a new folder, without what npm has put there.
func copyOf(t *testing.T, parts string) string {
	dir := t.TempDir()
	shell(t, repository, "tar -c --exclude node_modules --exclude dist "+parts+` | tar -xm -C "$COPY"`, "COPY="+dir)
	return dir
}

// The second build is made later, from another folder, in an unusual environment. It shares the compiler's cache
// unless KESTREL_TEST_COLD is set, which takes minutes. But a path or a setting that reached the compiler would miss that cache.
func TestTwoBuildsAreIdentical(t *testing.T) {
	first := read(released() + "/SHA256SUMS")
	for name, value := range map[string]string{"TMPDIR": t.TempDir(), "TZ": "Asia/Tokyo", "GOFLAGS": "-gcflags=-N", "CGO_ENABLED": "0", "CGO_CFLAGS": "-O0", "GOAMD64": "v2"} {
		t.Setenv(name, value)
	}
	if os.Getenv("KESTREL_TEST_COLD") != "" {
		t.Setenv("GOCACHE", t.TempDir())
	}
	source, out := copyOf(t, "go.mod go.sum LICENSE api chain client cmd deploy internal maps scenarios sdk/java web"), t.TempDir()+"/dist"
	defer syscall.Umask(syscall.Umask(0o077))
	if second := must(build(source, commit, out)); second != first {
		t.Errorf("one build gave\n%sand another\n%s", first, second)
	}
	if checked := shell(t, out, "sha256sum --check SHA256SUMS"); strings.Count(checked, ": OK") != len(must(os.ReadDir(out)))-1 {
		t.Errorf("the checksums leave out a file:\n%s", checked)
	}
}

func TestAReleaseHasTheFilesForDeploying(t *testing.T) {
	t.Parallel()
	shell(t, t.TempDir(), "tar -xf "+releasedFile("kestrel-deploy-*")+` && diff -r . "$DEPLOY"`, "DEPLOY="+repository+"/deploy")
}

func TestTheJavaExampleCompilesAgainstTheReleasedJar(t *testing.T) {
	t.Parallel()
	shell(t, t.TempDir(), `javac -d . -cp "$JAR" "$EXAMPLE"/*.java`, "JAR="+releasedFile("kestrel-till-*.jar"), "EXAMPLE="+repository+"/sdk/java/example")
}

func TestOnlyACleanCheckoutIsARelease(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	head := shell(t, dir, "git init -q && git -c user.name=test -c user.email=test@example.com -c commit.gpgsign=false commit -q --allow-empty -m first && git rev-parse HEAD")
	clean := cleanCommit(dir)
	shell(t, dir, "touch untracked.go")
	if changed := cleanCommit(dir); clean+"\n" != head || changed != "" {
		t.Errorf("at %s the commit is %q, and with one more file %q", head, clean, changed)
	}
}

func TestTheProgramsNeedNoLibraryAndHoldNoImageBuilder(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"kestrel", "kestreld"} {
		path := releasedFile(name + "-[0-9]*")
		if banner := shell(t, ".", path+" --version"); !strings.HasPrefix(banner, name+" ") || !strings.Contains(banner, commit) || strings.Contains(banner, "-dev") {
			t.Errorf("%s --version prints %q", name, banner)
		}
		program := must(elf.Open(path))
		if slices.ContainsFunc(program.Progs, func(p *elf.Prog) bool { return p.Type == elf.PT_INTERP }) {
			t.Errorf("%s is linked dynamically", name)
		}
		program.Close()
		if modules := must(buildinfo.ReadFile(path)).String(); strings.Contains(modules, "containerregistry") {
			t.Errorf("%s holds\n%s", name, modules)
		}
	}
}

// unpackImage checks the image's digests, and unpacks it with the system's tar.
func unpackImage(t *testing.T) (root string, config v1.Config) {
	dir, root := t.TempDir(), t.TempDir()
	shell(t, dir, "tar -xf "+releasedFile("*.oci.tar"))
	index := must(layout.ImageIndexFromPath(dir))
	if err := validate.Index(index); err != nil {
		t.Fatal(err)
	}
	image := must(index.Image(must(index.IndexManifest()).Manifests[0].Digest))
	for _, layer := range must(image.Manifest()).Layers {
		shell(t, root, "tar -xzf "+filepath.Join(dir, "blobs", layer.Digest.Algorithm, layer.Digest.Hex))
	}
	return root, must(image.ConfigFile()).Config
}

func TestTheImageRunsAValidator(t *testing.T) {
	t.Parallel()
	root, config := unpackImage(t)
	program, dir := root+config.Entrypoint[0], root+config.WorkingDir
	if !x509.NewCertPool().AppendCertsFromPEM([]byte(read(root + "/etc/ssl/certs/ca-certificates.crt"))) {
		t.Error("the image has no root certificates")
	}
	if os.Geteuid() == 0 { // Only root can shut the program in with the image's files, as the image's user.
		shell(t, root, fmt.Sprintf("chmod 755 . && chroot --userspec %s . %s key new %s/confined.key", config.User, config.Entrypoint[0], config.WorkingDir))
	}

	shell(t, dir, `
		field() { sed -E 's/.*"'$1'":"([^"]*)".*/\1/'; }
		key=$($KESTRELD key new validator.key --json)
		printf 'address,balance\n%s,1\n' "$(field address <<<"$key")" > accounts.csv
		$KESTRELD genesis genesis --name image --accounts accounts.csv --validators "$(field public_key <<<"$key")"`, "KESTRELD="+program)
	api, peer := freeAddresses()
	validator := exec.CommandContext(t.Context(), program, "validator", "--genesis", "genesis", "--data", "data", "--key", "validator.key",
		"--runtime-dir", "run", "--listen", api, "--peer-listen", peer, "--peers", peer)
	validator.Dir, validator.Env, validator.Stderr = dir, []string{}, t.Output()
	if err := validator.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = validator.Wait() })
	shell(t, dir, "$KESTRELD resume --first --data data", "KESTRELD="+program)
	for deadline := time.Now().Add(time.Minute); get("http://"+api+"/readyz") == ""; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the validator did not become ready")
		}
	}
	metrics := get("http://" + api + "/metrics")
	for _, want := range []string{`kestrel_build_info{commit="` + commit, `,version="` + config.Labels["org.opencontainers.image.version"] + `"} 1`} {
		if !strings.Contains(metrics, want) {
			t.Errorf("the metrics lack %s", want)
		}
	}
}

func freeAddresses() (string, string) {
	first, second := must(net.Listen("tcp", "127.0.0.1:0")), must(net.Listen("tcp", "127.0.0.1:0"))
	defer first.Close()
	defer second.Close()
	return first.Addr().String(), second.Addr().String()
}

// get returns a page, or nothing if its status is not 200.
func get(url string) string {
	response, err := http.Get(url)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return ""
	}
	return string(must(io.ReadAll(response.Body)))
}
