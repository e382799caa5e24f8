package cli

import (
	"log/slog"
	"sync"

	"kestrel/internal/state/keyfile"
	"kestrel/internal/transport/socket"
)

// A tokenFile holds a server's own token. It is read whenever that is shown, so a new token needs no restart.
type tokenFile struct {
	path string
	log  *slog.Logger

	mu    sync.Mutex
	token string
	fault error
}

// renewableToken returns nil if no file is named.
func (f *trustFlags) renewableToken(files *reloadedFiles) (socket.Token, error) {
	if f.NodeToken == "" {
		return nil, nil
	}
	file := &tokenFile{path: f.NodeToken, log: files.log}
	file.token, file.fault = keyfile.LoadToken(file.path)
	if err := files.opened(named("--node-token", file.fault), file.refused); err != nil {
		return nil, wrongSettings(err)
	}
	return file.current, nil
}

// current returns the file's token, or the earlier one while the file is refused.
func (t *tokenFile) current() string {
	token, _ := t.read()
	return token
}

func (t *tokenFile) refused() bool {
	_, err := t.read()
	return err != nil
}

func (t *tokenFile) read() (string, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	token, err := keyfile.LoadToken(t.path)
	if err == nil {
		t.token = token
	} else if t.fault == nil {
		t.log.Error("cannot read node-token, so the earlier token stays", "error", err)
	}
	t.fault = err
	return t.token, err
}
