// Release builds a release of Kestrel from the repository around it: the programs, an OCI image of kestreld, deploy/,
// the Java library, and their checksums. Run it through scripts/release. docs/releases.md describes the result.
package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
)

func main() {
	if len(os.Args) != 3 {
		fmt.Fprintln(os.Stderr, "usage: release REPOSITORY NEW-FOLDER")
		os.Exit(2)
	}
	source, out := os.Args[1], os.Args[2]
	sums, err := build(source, cleanCommit(source), out)
	if err != nil {
		fmt.Fprintln(os.Stderr, "release:", err)
		os.Exit(1)
	}
	fmt.Printf("%s has SHA256SUMS and\n%s", out, sums)
}

// cleanCommit returns the commit that the source is, or nothing if git cannot vouch for that.
func cleanCommit(source string) string {
	commit, err := output(source, nil, "git", "rev-parse", "HEAD")
	changes, failure := output(source, nil, "git", "status", "--porcelain", "--untracked-files=normal")
	if err != nil || failure != nil || changes != "" {
		fmt.Fprintln(os.Stderr, "This is not a clean checkout of a commit, so the programs will be marked -dev.")
		return ""
	}
	return commit
}

// build makes the folder out, fills it, and returns the checksums. Without a commit, the programs do not claim to be a release.
func build(source, commit, out string) (sums string, err error) {
	if runtime.GOOS != "linux" {
		return "", errors.New("a release is built on Linux, for the machine's own architecture")
	}
	if out, err = filepath.Abs(out); err != nil {
		return "", err
	}
	// It must be new, or files of an earlier build could be published with this one.
	if err := os.Mkdir(out, 0o755); err != nil {
		return "", err
	}
	if err := compile(source, commit, out); err != nil {
		return "", err
	}
	banner, err := output(out, nil, filepath.Join(out, "kestreld"), "--version")
	if err != nil {
		return "", err
	}
	version := strings.Fields(banner)[1]
	if err := writeImage(filepath.Join(out, "kestreld.oci.tar"), filepath.Join(out, "kestreld"), filepath.Join(source, "LICENSE"), version, commit); err != nil {
		return "", err
	}
	for _, file := range []string{"kestrel", "kestreld", "kestrel-pkcs11", "kestreld.oci.tar"} {
		program := strings.TrimSuffix(file, ".oci.tar")
		name := fmt.Sprintf("%s-%s-linux-%s%s", program, version, runtime.GOARCH, file[len(program):])
		contents, err := os.ReadFile(filepath.Join(out, file))
		if err == nil {
			err = os.Rename(filepath.Join(out, file), filepath.Join(out, name))
		}
		if err != nil {
			return "", err
		}
		sums += checksum(name, contents)
	}
	name := "kestrel-deploy-" + version + ".tar"
	archive, err := writeArchive(filepath.Join(out, name), filepath.Join(source, "deploy"))
	if err != nil {
		return "", err
	}
	sums += checksum(name, archive)
	name = "kestrel-till-" + version + ".jar"
	jar, err := writeJar(filepath.Join(out, name), source)
	if err != nil {
		return "", err
	}
	sums += checksum(name, jar)
	return sums, os.WriteFile(filepath.Join(out, "SHA256SUMS"), []byte(sums), 0o644)
}

func checksum(name string, contents []byte) string {
	return fmt.Sprintf("%x  %s\n", sha256.Sum256(contents), name)
}

// writeArchive packs a folder into a file, and returns that file's contents.
func writeArchive(path, folder string) ([]byte, error) {
	files, err := readFolder(os.DirFS(folder))
	if err != nil {
		return nil, err
	}
	archive, err := pack(files)
	if err != nil {
		return nil, err
	}
	return archive, os.WriteFile(path, archive, 0o644)
}

// writeJar builds the Java library into a file, and returns that file's contents.
func writeJar(path, source string) ([]byte, error) {
	if _, err := output(source, nil, "sdk/java/build", path); err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

// settings replace those of the builder's environment that would change the programs.
// Cgo stays on, as in every test and measurement: Pebble's cache and libsecp256k1 need it.
var settings = []string{
	"GOOS=linux", "GOARCH=" + runtime.GOARCH, "GOAMD64=v1", "GOARM64=v8.0", "GOFLAGS=-mod=readonly", "GOWORK=off", "GOEXPERIMENT=", "GOFIPS140=off",
	"CGO_ENABLED=1", "CGO_CFLAGS=-O2", "CGO_CPPFLAGS=", "CGO_CXXFLAGS=-O2", "CGO_LDFLAGS=-O2",
}

// compile links statically, with Go's own resolver and time zones, so that the programs need no file of the system.
// The one that loads the library of an HSM must be linked dynamically for that.
func compile(source, commit, out string) error {
	link := func(how string, programs ...string) error {
		_, err := output(source, settings, "go", append([]string{
			"build", "-o", out, "-trimpath", "-buildvcs=false", "-tags", "netgo,osusergo,timetzdata",
			"-ldflags", "-w -linkmode=external " + how + " -X kestrel/internal/version.releasedFrom=" + commit,
		}, programs...)...)
		return err
	}
	return errors.Join(link("-extldflags=-static", "./cmd/kestrel", "./cmd/kestreld"), link("", "./cmd/kestrel-pkcs11"))
}

// output runs a command in a folder, with some more variables.
func output(dir string, variables []string, name string, arguments ...string) (string, error) {
	command := exec.Command(name, arguments...)
	command.Dir, command.Stderr = dir, os.Stderr
	command.Env = append(command.Environ(), variables...)
	text, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w", name, arguments[0], err)
	}
	return strings.TrimSpace(string(text)), nil
}
