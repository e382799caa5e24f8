package hsm

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
)

// Helper is the program that loads a vendor's library, which a statically linked one cannot do.
// It reads each Request from its standard input, and ends with that.
const Helper = "kestrel-pkcs11"

// AnswersFile is the descriptor to which it writes each Answer. A library may print to the standard output.
const AnswersFile = 3

// An Action is what a Request asks for.
type Action string

// OpenToken comes first, and the others are about the key that it has named.
const (
	OpenToken       Action = "open"
	LogIn           Action = "log in"
	ReadPublicKey   Action = "read public key"
	GenerateEd25519 Action = "generate Ed25519"
	GenerateP256    Action = "generate P-256"
	SignEd25519     Action = "sign Ed25519"
	SignP256        Action = "sign P-256"
)

// A Request is a line of JSON. Data is a PIN, or a digest.
type Request struct {
	Action Action
	URI    URI
	Data   []byte
}

// An Answer is one too.
type Answer struct {
	Error string
	// PINPad says that the token takes the PIN itself.
	PINPad bool
	// Point is a public key's CKA_EC_POINT, or empty if none can be seen.
	Point     []byte
	Signature []byte
}

// A helper is one process of that program. It is safe for concurrent use.
type helper struct {
	mu       sync.Mutex
	requests io.WriteCloser
	answers  *json.Decoder
	stop     func() error
}

func startHelper() (*helper, error) {
	program, err := findHelper()
	if err != nil {
		return nil, err
	}
	answers, theirs, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer theirs.Close()
	process := exec.CommandContext(context.Background(), program)
	process.Stderr, process.ExtraFiles = os.Stderr, []*os.File{theirs}
	requests, err := process.StdinPipe()
	if err == nil {
		err = process.Start()
	}
	if err != nil {
		return nil, errors.Join(err, answers.Close())
	}
	stop := sync.OnceValue(func() error { return errors.Join(requests.Close(), process.Wait(), answers.Close()) })
	return &helper{requests: requests, answers: json.NewDecoder(answers), stop: stop}, nil
}

func findHelper() (string, error) {
	if self, err := os.Executable(); err == nil {
		if program, err := exec.LookPath(filepath.Join(filepath.Dir(self), Helper)); err == nil {
			return program, nil
		}
	}
	program, err := exec.LookPath(Helper)
	if err != nil {
		return "", fmt.Errorf("a key in an HSM needs the program %s, beside this one or in PATH", Helper)
	}
	return program, nil
}

func (h *helper) ask(request Request) (answer Answer, _ error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if json.NewEncoder(h.requests).Encode(request) != nil || h.answers.Decode(&answer) != nil {
		return answer, errors.Join(fmt.Errorf("%s has stopped", Helper), h.stop())
	}
	if answer.Error != "" {
		return answer, fmt.Errorf("the HSM: %s", answer.Error)
	}
	return answer, nil
}
