package s3

import (
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"kestrel/internal/state/keyfile"
)

// rereadAfter lets an operator replace the keys in a file without a restart.
const rereadAfter = time.Minute

// A keySource is the one place that the keys come from. It never falls back on another, nor on requests without keys.
type keySource struct {
	credentials.Provider
	// failure stands for the provider's own errors, which may quote a key.
	failure error
	isFile  bool
	// The library holds a lock while it calls the methods that use readAt.
	readAt time.Time
	latest atomic.Pointer[credentials.Value]
}

func newKeySource(config Config) (*keySource, error) {
	var s keySource
	switch file := config.CredentialsFile; {
	case config.HostRole && file != "":
		return nil, errors.New("give --bucket-credentials or --bucket-host-role, and not both")
	case config.HostRole:
		direct := newTransport(Config{Dial: config.Dial})
		direct.Proxy, direct.DisableKeepAlives = nil, true
		s.Provider, s.failure = &credentials.IAM{Client: &http.Client{Transport: direct}}, errors.New("the host's role gave no keys for the bucket")
		return &s, nil
	case file != "":
		if keyfile.CheckPrivate(file) != nil { // The setting may be a key itself.
			return nil, errors.New("--bucket-credentials must name a file that only its owner can read")
		}
		s.Provider, s.isFile = &credentials.FileAWSCredentials{Filename: file, Profile: "default"}, true
		s.failure = fmt.Errorf("%s needs a section [default] with aws_access_key_id and aws_secret_access_key", file)
	default:
		s.Provider = new(credentials.EnvAWS)
		s.failure = errors.New("the bucket needs keys: give --bucket-credentials, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or --bucket-host-role")
	}
	_, err := s.Retrieve()
	return &s, err
}

func (s *keySource) Retrieve() (credentials.Value, error) { return s.RetrieveWithCredContext(nil) }

func (s *keySource) RetrieveWithCredContext(from *credentials.CredContext) (credentials.Value, error) {
	keys, err := s.Provider.RetrieveWithCredContext(from)
	if err != nil || keys.AccessKeyID == "" || keys.SecretAccessKey == "" {
		return credentials.Value{}, s.failure
	}
	s.readAt = time.Now()
	s.latest.Store(&keys)
	return keys, nil
}

func (s *keySource) IsExpired() bool {
	if s.isFile {
		return time.Since(s.readAt) >= rereadAfter
	}
	return s.Provider.IsExpired()
}

// hide takes the keys out of a text.
func (s *keySource) hide(text string) string {
	if keys := s.latest.Load(); keys != nil {
		for _, secret := range []string{keys.SessionToken, keys.SecretAccessKey, keys.AccessKeyID} {
			if secret != "" {
				text = strings.ReplaceAll(text, secret, "…")
			}
		}
	}
	return text
}
