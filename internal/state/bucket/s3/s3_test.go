package s3_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrel/internal/lab/buckettest"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/state/bucket"
	"kestrel/internal/state/bucket/s3"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, config s3.Config) *s3.Bucket {
	t.Helper()
	b, err := s3.New(config)
	check(t, err)
	t.Cleanup(b.Close)
	return b
}

func save(t *testing.T, text string) (path string) {
	path = filepath.Join(t.TempDir(), "credentials")
	check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func keys(id string) string {
	return "[default]\naws_access_key_id = " + id + "\naws_secret_access_key = hushSecret\naws_session_token = hushToken\n"
}

func content(data []byte) *io.SectionReader {
	return io.NewSectionReader(bytes.NewReader(data), 0, int64(len(data)))
}

func get(t *testing.T, b bucket.Bucket, name string, offset, size int) ([]byte, error) {
	body, err := b.Get(t.Context(), name, int64(offset), int64(size))
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}

func withoutAWSVariables(t *testing.T) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
}

func expectContract(t *testing.T, b bucket.Bucket) {
	large := bytes.Repeat([]byte("0123456789a"), 2<<20) // It takes two parts.
	check(t, errors.Join(b.Put(t.Context(), "a/large", content(large)), b.Put(t.Context(), "a/small", content(large[:5])), b.Put(t.Context(), "ab/other", content(large[:5]))))
	for _, part := range [][2]int{{0, len(large)}, {0, 1}, {16<<20 - 3, 7}, {len(large) - 1, 1}} {
		if got, err := get(t, b, "a/large", part[0], part[1]); !bytes.Equal(got, large[part[0]:][:part[1]]) {
			t.Errorf("%v gave %d other bytes, and %v", part, len(got), err)
		}
	}
	check(t, errors.Join(b.Delete(t.Context(), "a/large"), b.Delete(t.Context(), "a/large")))
	for _, name := range []string{"a/large", "a/small"} {
		if _, err := get(t, b, name, 10, 1); !errors.Is(err, bucket.ErrMissing) {
			t.Errorf("%s gave %v", name, err)
		}
	}
	if listed, err := b.List(t.Context(), "a/"); len(listed) != 1 || listed[0].Name != "a/small" || listed[0].Size != 5 || listed[0].Written.IsZero() {
		t.Errorf("listed %v, %v", listed, err)
	}
	if listed, err := b.List(t.Context(), "ab/o"); len(listed) != 1 {
		t.Errorf("listed %v, %v", listed, err)
	}
	if listed, err := b.List(t.Context(), "none/"); len(listed) > 0 || err != nil {
		t.Errorf("listed %v, %v", listed, err)
	}
}

func TestTheFakeKeepsTheContract(t *testing.T) { expectContract(t, new(buckettest.Fake)) }

func TestSeaweedFSKeepsTheContract(t *testing.T) {
	server := buckettest.StartSeaweed(t)
	for _, folder := range []string{"", "/in/a folder/"} {
		expectContract(t, open(t, s3.Config{URL: server.URL + folder, CredentialsFile: server.CredentialsFile}))
	}
	_, err := get(t, open(t, s3.Config{URL: server.URL, CredentialsFile: save(t, keys("hushKey"))}), "a/small", 0, 1)
	if err == nil || !strings.Contains(err.Error(), "403") || strings.Contains(err.Error(), "hush") {
		t.Errorf("wrong keys gave %v", err)
	}
}

func TestWrongSettingsAreRefusedWithoutACallOrAQuote(t *testing.T) {
	withoutAWSVariables(t)
	const url = "http://127.0.0.1:1/bucket"
	good, public := save(t, keys("hushKey")), save(t, keys("hushKey"))
	check(t, os.Chmod(public, 0o644))
	for _, config := range []s3.Config{
		{URL: url},
		{URL: url, CredentialsFile: "hushSecret"},
		{URL: url, CredentialsFile: public},
		{URL: url, CredentialsFile: save(t, "hushSecret\n")},
		{URL: url, CredentialsFile: save(t, "[default]\n")},
		{URL: url, CredentialsFile: good, HostRole: true},
		{URL: "http://key:hush@127.0.0.1:1/bucket", CredentialsFile: good},
		{URL: "http://key:hush/hush@127.0.0.1:1/bucket", CredentialsFile: good},
		{URL: url + "?secret=hush", CredentialsFile: good},
		{URL: "s3://bucket/folder", CredentialsFile: good},
		{URL: "http://127.0.0.1:1", CredentialsFile: good},
	} {
		config.Dial = func(_ context.Context, _, address string) (net.Conn, error) {
			t.Errorf("%s was dialled", address)
			return nil, errors.ErrUnsupported
		}
		if _, err := s3.New(config); err == nil || strings.Contains(err.Error(), "hush") {
			t.Errorf("%+v gave %v", config, err)
		}
	}
}

func TestNoErrorRepeatsAKeyThatTheStoreQuotes(t *testing.T) {
	for name, answer := range map[string]string{
		"in a refusal":    "HTTP/1.0 403 No\r\n\r\n<Error><Code>AccessDenied</Code><Message>%s</Message></Error>",
		"as its code":     "HTTP/1.0 403 No\r\n\r\n<Error><Code>%s</Code></Error>",
		"on a page":       "HTTP/1.0 502 No\r\n\r\n<html>%s",
		"in place of all": "%s\r\n\r\n",
	} {
		memnet.Run(t, name, func(t *testing.T) {
			network := memnet.New()
			server := network.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				conn, _, _ := http.NewResponseController(w).Hijack()
				defer conn.Close()
				fmt.Fprintf(conn, answer, r.Header.Get("X-Amz-Security-Token"))
			}))
			defer server.Close()
			_, err := get(t, open(t, s3.Config{URL: server.URL + "/bucket", Region: "here", CredentialsFile: save(t, keys("hushKey")), Dial: network.DialContext}), "a", 0, 1)
			if err == nil || errors.Is(err, bucket.ErrMissing) || strings.Contains(err.Error(), "hush") {
				t.Errorf("got %v", err)
			}
		})
	}
}

// Only the test's own servers exist on its network, which is in memory.
func TestKeysComeOnlyFromWhereTheOperatorSays(t *testing.T) {
	withoutAWSVariables(t)
	t.Setenv("AWS_ACCESS_KEY_ID", "ofTheEnvironment")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "hush")
	synctest.Test(t, func(t *testing.T) {
		var roleCalls atomic.Int32
		var signedBy atomic.Value
		network := memnet.New()
		server := network.Server(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/role" {
				roleCalls.Add(1)
				fmt.Fprint(w, `{"AccessKeyId": "ofTheRole", "SecretAccessKey": "hush", "Expiration": "2100-01-01T00:00:00Z"}`)
				return
			}
			signedBy.Store(r.Header.Get("Authorization"))
			w.WriteHeader(http.StatusNoContent)
		}))
		defer server.Close()
		t.Setenv("AWS_CONTAINER_CREDENTIALS_FULL_URI", server.URL+"/role")
		with := func(config s3.Config) *s3.Bucket {
			config.URL, config.Region, config.Dial = server.URL+"/bucket", "here", network.DialContext
			return open(t, config)
		}
		expect := func(b *s3.Bucket, key string, calls int32) {
			t.Helper()
			if err := b.Delete(t.Context(), "a"); err != nil || !strings.Contains(fmt.Sprint(signedBy.Load()), "="+key+"/") || roleCalls.Load() != calls {
				t.Errorf("got %v, signed by %v, after %d calls for the role; want %s", err, signedBy.Load(), roleCalls.Load(), key)
			}
		}
		file := save(t, keys("ofTheFile"))
		fromFile := with(s3.Config{CredentialsFile: file})
		expect(with(s3.Config{}), "ofTheEnvironment", 0)
		expect(fromFile, "ofTheFile", 0)
		check(t, os.Remove(file))
		if time.Sleep(time.Minute); fromFile.Delete(t.Context(), "a") == nil {
			t.Error("without its file, it has found other keys")
		}
		check(t, os.WriteFile(file, []byte(keys("replaced")), 0o600))
		expect(fromFile, "replaced", 0)
		expect(with(s3.Config{HostRole: true}), "ofTheRole", 1)
	})
}

func TestASilentStoreIsGivenUp(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		network := memnet.New()
		server := network.Server(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }))
		defer server.Close()
		b := open(t, s3.Config{URL: server.URL + "/bucket", Region: "here", CredentialsFile: save(t, keys("key")), Dial: network.DialContext})
		if _, err := b.List(t.Context(), "a/"); err == nil {
			t.Error("silence passed for an empty listing")
		}
	})
}

func TestAProxysPageIsNoAnswerOfTheStore(t *testing.T) {
	for _, status := range []int{http.StatusOK, http.StatusAccepted, http.StatusNoContent, http.StatusPartialContent, http.StatusNotFound} {
		for _, page := range []string{"", "no route", "<html><body>Down for maintenance</body></html>", "<Error><Code>SlowDown</Code></Error>"} {
			memnet.Run(t, fmt.Sprint(status, page), func(t *testing.T) {
				network := memnet.New()
				server := network.Server(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
					w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
					w.WriteHeader(status)
					fmt.Fprint(w, page)
				}))
				defer server.Close()
				for _, region := range []string{"", "here"} {
					b := open(t, s3.Config{URL: server.URL + "/bucket", Region: region, CredentialsFile: save(t, keys("key")), Dial: network.DialContext})
					if _, err := b.List(t.Context(), "a/"); err == nil {
						t.Error("it passed for an empty listing")
					}
					if got, err := get(t, b, "a", 0, 5); err == nil || errors.Is(err, bucket.ErrMissing) {
						t.Errorf("a read gave %q, %v", got, err)
					}
				}
			})
		}
	}
}

func TestAnAnswerThatBreaksOffOrIsOfAnotherRangeIsNoLoss(t *testing.T) {
	for name, c := range map[string]struct {
		part, body string
		isShort    bool
	}{
		"a proxy ends it early": {"bytes 2-6/10", "234", false},
		"another range":         {"bytes 0-4/10", "01234", false},
		"a smaller range":       {"bytes 2-4/10", "234", false},
		"the object is short":   {"bytes 2-4/5", "234", true},
	} {
		memnet.Run(t, name, func(t *testing.T) {
			network := memnet.New()
			server := network.Server(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
				w.Header().Set("Content-Range", c.part)
				w.WriteHeader(http.StatusPartialContent)
				_ = http.NewResponseController(w).Flush() // So it states no length.
				fmt.Fprint(w, c.body)
			}))
			defer server.Close()
			b := open(t, s3.Config{URL: server.URL + "/bucket", Region: "here", CredentialsFile: save(t, keys("key")), Dial: network.DialContext})
			if got, err := get(t, b, "a", 2, 5); (err == nil) != c.isShort || errors.Is(err, bucket.ErrMissing) {
				t.Errorf("a read gave %q, %v", got, err)
			}
		})
	}
}

func TestASilentHandshakeIsSoonTriedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dials atomic.Int32
		b := open(t, s3.Config{URL: "https://store.test/bucket", Region: "here", CredentialsFile: save(t, keys("ours")), Dial: func(context.Context, string, string) (net.Conn, error) {
			dials.Add(1)
			ours, _ := net.Pipe()
			return ours, nil
		}})
		ctx, cancel := context.WithTimeout(t.Context(), 45*time.Second) // An archive that starts waits for a minute.
		defer cancel()
		if err := b.Delete(ctx, "a"); err == nil || dials.Load() < 2 {
			t.Errorf("got %v after %d dials", err, dials.Load())
		}
		time.Sleep(time.Hour)
	})
}
