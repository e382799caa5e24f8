// Package keyfile owns the files that hold secret keys: a validator's, an operator's or a wallet's, and tokens.
// It keeps them private, and keeps their contents out of error messages.
package keyfile

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"kestrel/chain"
	"kestrel/internal/state/fsync"
	"kestrel/internal/textfile"
)

// Save writes a key's seed, as 0x and 64 hexadecimal digits, to a new file
// that only its owner can read. It never replaces a file.
func Save(path string, key chain.PrivateKey) error {
	return SaveToken(path, chain.Hash(key.Seed()).String())
}

// SaveToken is Save for a secret that is a line of text.
func SaveToken(path, token string) error {
	return fsync.Create(path, []byte(token+"\n"))
}

// CheckPrivate refuses a key file that is open to other users.
func CheckPrivate(path string) error {
	info, err := os.Stat(path)
	switch {
	case err != nil && looksSecret.MatchString(path):
		return errors.New("name the file that holds the key or token, and never the secret itself")
	case err != nil:
		return err
	case !isPrivate(info):
		return fmt.Errorf("the file of a secret is open to other users: run chmod 600 %s", path)
	}
	return nil
}

// looksSecret matches what no error message should repeat.
var looksSecret = regexp.MustCompile(`^(0x)?[[:xdigit:]]{64}$|PRIVATE KEY|pin-value=|^kestrel_[A-Z2-7]{26}$`)

// Load reads what Save wrote, if the file is private.
func Load(path string) (chain.PrivateKey, error) {
	text, err := ReadPrivate(path)
	if err != nil {
		return chain.PrivateKey{}, err
	} else if bytes.Contains(text, []byte("-----BEGIN ")) {
		return chain.PrivateKey{}, fmt.Errorf("%s: %w", path, ErrPEM)
	}
	var seed chain.Hash
	if seed.UnmarshalText(text) != nil {
		// The parser's own message could quote part of the secret.
		return chain.PrivateKey{}, fmt.Errorf("%s is not a key file: want 0x and 64 hexadecimal digits", path)
	}
	return chain.NewKey(seed), nil
}

// LoadToken reads what SaveToken wrote, if the file is private.
func LoadToken(path string) (string, error) {
	text, err := ReadPrivate(path)
	if err == nil && !tokenForm.Match(text) {
		// Above all it must not be a key, which would be sent to every node.
		return "", fmt.Errorf("%s does not hold a token from 'kestrel token new'", path)
	}
	return string(text), err
}

// ReadPrivate reads a file that is private, and leaves out what an editor may have added: white space, and a byte order mark.
func ReadPrivate(path string) ([]byte, error) {
	if err := CheckPrivate(path); err != nil {
		return nil, err
	}
	text, err := textfile.Read(path)
	return bytes.TrimSpace(text), err
}

var tokenForm = regexp.MustCompile(`^kestrel_\w+$`)

// Next returns the path at which a running validator looks for the key that is to replace the one at path.
func Next(path string) string { return path + ".next" }

// Retire puts the next key in place of the one at path, which is then gone.
func Retire(path string) error {
	if err := os.Rename(Next(path), path); err != nil {
		return err
	}
	return fsync.Folder(filepath.Dir(path))
}

// Folder returns the folder in which a key's file really lies, so that what is kept beside it is found by each of its names.
func Folder(path string) string {
	if target, err := filepath.EvalSymlinks(path); err == nil {
		path = target
	}
	return filepath.Dir(path)
}
