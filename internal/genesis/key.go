package genesis

import (
	"bytes"
	"fmt"
	"os"

	"kestrel/chain"
)

// SaveKey writes a key's seed, as 0x and 64 hexadecimal digits, to a new file
// that only its owner can read. It never replaces a file.
func SaveKey(path string, key chain.PrivateKey) error {
	return writeFile(path, []byte(chain.Hash(key.Seed()).String()+"\n"), os.O_EXCL, 0o600)
}

// LoadKey reads what SaveKey wrote. It refuses a file that is open to other users.
func LoadKey(path string) (chain.PrivateKey, error) {
	info, err := os.Stat(path)
	if err != nil {
		return chain.PrivateKey{}, err
	}
	if info.Mode().Perm()&0o077 != 0 {
		return chain.PrivateKey{}, fmt.Errorf("the key file is open to other users: run chmod 600 %s", path)
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return chain.PrivateKey{}, err
	}
	var seed chain.Hash
	if seed.UnmarshalText(bytes.TrimSpace(text)) != nil {
		// The parser's own message could quote part of the secret.
		return chain.PrivateKey{}, fmt.Errorf("%s is not a key file: want 0x and 64 hexadecimal digits", path)
	}
	return chain.NewKey(seed), nil
}
