// Package s3 is a bucket at Amazon S3, or at any store with that API.
package s3

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"kestrel/internal/dial"
	"kestrel/internal/state/bucket"
)

// silencePatience is how long a connection may carry nothing.
const silencePatience = time.Minute

// handshakePatience leaves a call time to try the next address of a store whose first is frozen.
const handshakePatience = silencePatience / 4

// Config says where a bucket is. Only the URL is required.
type Config struct {
	// URL is https://HOST/BUCKET, or that with a folder after it.
	URL string
	// Region is asked of the store if it is empty.
	Region string
	// CredentialsFile is in the format of AWS's shared credentials. Without it, the keys come from AWS's environment variables.
	CredentialsFile string
	// HostRole takes them from the cloud's metadata service instead. Nothing else makes the client call one.
	HostRole bool
	TLS      *tls.Config
	Dial     func(ctx context.Context, network, address string) (net.Conn, error)
}

// A Bucket is a bucket.Bucket.
type Bucket struct {
	client       *minio.Core
	transport    *http.Transport
	keys         *keySource
	name, folder string
}

// errURL does not quote the URL, which may hold a key.
var errURL = errors.New("a bucket's URL is https://HOST/BUCKET or https://HOST/BUCKET/FOLDER, and has no keys in it")

// New checks the settings, and calls nobody.
func New(config Config) (*Bucket, error) {
	at, err := url.Parse(config.URL)
	if err != nil || at.Scheme != "https" && at.Scheme != "http" || strings.ContainsAny(config.URL, "@?#") {
		return nil, errURL
	}
	b := &Bucket{transport: newTransport(config)}
	if b.name, b.folder, _ = strings.Cut(path.Clean("/" + at.Path)[1:]+"/", "/"); s3utils.CheckValidBucketName(b.name) != nil {
		return nil, errURL
	}
	if b.keys, err = newKeySource(config); err != nil {
		return nil, err
	}
	b.client, err = minio.NewCore(at.Host, &minio.Options{
		Creds: credentials.New(b.keys), Secure: at.Scheme == "https", Region: config.Region, Transport: guard{b.transport}, MaxRetries: 3,
	})
	if err != nil {
		return nil, errURL
	}
	return b, nil
}

func newTransport(config Config) *http.Transport {
	connect := config.Dial
	if connect == nil {
		connect = dial.With(&net.Dialer{Timeout: silencePatience})
	}
	return &http.Transport{
		Proxy: http.ProxyFromEnvironment, TLSClientConfig: config.TLS, DisableCompression: true,
		TLSHandshakeTimeout: handshakePatience, MaxIdleConnsPerHost: 64, IdleConnTimeout: silencePatience / 2,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := connect(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return impatientConn{conn}, nil
		},
	}
}

// An impatientConn fails once nothing has moved either way for silencePatience.
type impatientConn struct{ net.Conn }

func (c impatientConn) Read(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(silencePatience)) // The read fails too.
	return c.Conn.Read(p)
}

func (c impatientConn) Write(p []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(silencePatience)) // The write fails too.
	return c.Conn.Write(p)
}

// Close drops the idle connections.
func (b *Bucket) Close() { b.transport.CloseIdleConnections() }

// Put sends each part's MD5, which buckets with an object lock require.
func (b *Bucket) Put(ctx context.Context, name string, content *io.SectionReader) error {
	options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true}
	_, err := b.client.Client.PutObject(ctx, b.name, b.folder+name, content, content.Size(), options)
	return b.explain(err)
}

// Get is as in bucket.Bucket.
func (b *Bucket) Get(ctx context.Context, name string, offset, size int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	options.Set("Range", fmt.Sprintf("bytes=%d-%d", offset, offset+size-1))
	body, _, _, err := b.client.GetObject(ctx, b.name, b.folder+name, options)
	return body, b.explain(err)
}

// List is as in bucket.Bucket.
func (b *Bucket) List(ctx context.Context, prefix string) (objects []bucket.Object, _ error) {
	for entry := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.folder + prefix, Recursive: true}) {
		if entry.Err != nil {
			return nil, b.explain(entry.Err)
		}
		objects = append(objects, bucket.Object{Name: strings.TrimPrefix(entry.Key, b.folder), Size: entry.Size, Written: entry.LastModified})
	}
	return objects, ctx.Err() // The library may end a listing early without a word.
}

// Delete is as in bucket.Bucket.
func (b *Bucket) Delete(ctx context.Context, name string) error {
	return b.explain(b.client.RemoveObject(ctx, b.name, b.folder+name, minio.RemoveObjectOptions{}))
}

var errorCode = regexp.MustCompile(`^[A-Za-z]{1,64}$`)

// explain keeps only the status and the code of a refusal, since its message may quote the request.
func (b *Bucket) explain(err error) error {
	if err == nil {
		return nil
	}
	text := err.Error()
	if refusal, ok := errors.AsType[minio.ErrorResponse](err); ok {
		// The library makes a code up for a page that is no <Error>, such as a proxy's.
		if refusal.XMLName.Local != "" && refusal.Code == minio.NoSuchKey || refusal.StatusCode == http.StatusRequestedRangeNotSatisfiable {
			return bucket.ErrMissing
		}
		text = fmt.Sprintf("the store answered %d %s", refusal.StatusCode, cmp.Or(errorCode.FindString(refusal.Code), http.StatusText(refusal.StatusCode)))
	}
	return errors.New(b.keys.hide(text))
}
