package cli

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"kestrel/internal/access"
	"kestrel/internal/state/keyfile"
	"kestrel/internal/textfile"
	"kestrel/internal/wait"
)

// followToken returns the token of an index's operator, which it reads again every second until the context ends.
// That token can do everything, so there is none while its file is missing or faulty.
func followToken(ctx context.Context, path string) (func() string, error) {
	first, err := loadToken(path)
	if err != nil {
		return nil, err
	}
	var current atomic.Pointer[string]
	current.Store(&first)
	go func() {
		for wait.For(ctx, time.Second) {
			text, _ := keyfile.ReadPrivate(path) // It is empty after an error.
			current.Store(new(string(text)))
		}
	}()
	return func() string { return *current.Load() }, nil
}

// loadToken reads the token, after making one if there is none.
func loadToken(path string) (string, error) {
	text, err := textfile.Read(path)
	token := strings.TrimSpace(string(text))
	// An empty file is what a kill during the first start leaves.
	if errors.Is(err, fs.ErrNotExist) || err == nil && token == "" {
		token, _ = access.NewToken()
		err = os.WriteFile(path, []byte(token+"\n"), 0o600)
	}
	if err != nil {
		return "", err
	}
	return token, keyfile.CheckPrivate(path)
}
