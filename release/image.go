package main

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"errors"
	"io"
	"io/fs"
	"os"
	"runtime"
	"strconv"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

// user is the id that images without a distribution commonly run as.
const user = 65532

// Everything is dated 1970, so that the time of the build leaves no trace.
var date = time.Unix(0, 0).UTC()

// writeImage writes an image of kestreld, as a tar archive of an OCI layout. The image has no base, and so no shell.
func writeImage(path, programFile, licenseFile, version, commit string) error {
	layer, err := newLayer(programFile, licenseFile)
	if err != nil {
		return err
	}
	image := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	image, err = mutate.ConfigFile(image, &v1.ConfigFile{
		OS: "linux", Architecture: runtime.GOARCH, Created: v1.Time{Time: date}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint: []string{"/usr/local/bin/kestreld"}, User: strconv.Itoa(user) + ":" + strconv.Itoa(user), WorkingDir: "/var/lib/kestrel",
			Labels: map[string]string{
				"org.opencontainers.image.title": "kestreld", "org.opencontainers.image.version": version, "org.opencontainers.image.revision": commit,
			},
		},
	})
	if err != nil {
		return err
	}
	if image, err = mutate.Append(image, mutate.Addendum{Layer: layer, History: v1.History{Created: v1.Time{Time: date}}}); err != nil {
		return err
	}

	dir, err := os.MkdirTemp("", "kestrel-image-*")
	if err != nil {
		return err
	}
	defer os.RemoveAll(dir)
	folder, err := layout.Write(dir, empty.Index)
	if err != nil {
		return err
	}
	err = folder.AppendImage(image, layout.WithPlatform(v1.Platform{OS: "linux", Architecture: runtime.GOARCH}),
		layout.WithAnnotations(map[string]string{"org.opencontainers.image.ref.name": "kestreld:" + version}))
	if err != nil {
		return err
	}
	files, err := readFolder(os.DirFS(dir))
	if err != nil {
		return err
	}
	archive, err := pack(files)
	if err != nil {
		return err
	}
	return os.WriteFile(path, archive, 0o644)
}

func newLayer(programFile, licenseFile string) (v1.Layer, error) {
	program, err := os.ReadFile(programFile)
	license, failure := os.ReadFile(licenseFile)
	if err = errors.Join(err, failure); err != nil {
		return nil, err
	}
	archive, err := pack([]file{
		{name: "etc/", mode: 0o755},
		{name: "etc/ssl/", mode: 0o755},
		{name: "etc/ssl/certs/", mode: 0o755},
		{name: "etc/ssl/certs/ca-certificates.crt", mode: 0o644, contents: rootCertificates()},
		{name: "tmp/", mode: 0o1777},
		{name: "usr/", mode: 0o755},
		{name: "usr/local/", mode: 0o755},
		{name: "usr/local/bin/", mode: 0o755},
		{name: "usr/local/bin/kestreld", mode: 0o755, contents: program},
		{name: "var/", mode: 0o755},
		{name: "var/lib/", mode: 0o755},
		{name: "var/lib/kestrel/", mode: 0o700, owner: user},
		{name: "LICENSE", mode: 0o644, contents: license},
	})
	if err != nil {
		return nil, err
	}
	open := func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(archive)), nil }
	return tarball.LayerFromOpener(open, tarball.WithMediaType(types.OCILayer), tarball.WithCompressedCaching)
}

// rootCertificates are Mozilla's, as go.sum pins them. The index needs them to deliver webhooks over TLS.
func rootCertificates() (text []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil { // A PEM file cannot say that a root is trusted only in part.
			text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return text
}

// A file goes into a tar archive. It is a folder if its name ends with a slash.
type file struct {
	name     string
	mode     int64
	owner    int
	contents []byte
}

// readFolder returns files in the order of their names, and leaves out their owners, modes and times.
func readFolder(folder fs.FS) (files []file, err error) {
	err = fs.WalkDir(folder, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "." {
			return err
		}
		f := file{name: name + "/", mode: 0o755}
		if !entry.IsDir() {
			f = file{name: name, mode: 0o644}
			f.contents, err = fs.ReadFile(folder, name)
		}
		files = append(files, f)
		return err
	})
	return files, err
}

func pack(files []file) ([]byte, error) {
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	for _, f := range files {
		err := writer.WriteHeader(&tar.Header{Name: f.name, Mode: f.mode, Uid: f.owner, Gid: f.owner, Size: int64(len(f.contents)), ModTime: date})
		if err == nil {
			_, err = writer.Write(f.contents)
		}
		if err != nil {
			return nil, err
		}
	}
	err := writer.Close()
	return archive.Bytes(), err
}
