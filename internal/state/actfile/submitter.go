package actfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/gofrs/flock"

	"kestrel/chain"
	"kestrel/internal/state/keyfile"
)

// A Submitter is what the file of a restart's submitter holds.
//
// A restart must never be both sent and withdrawn. So the first of the two is added to the key's own file, as
// a second line. It then goes with the key under any name and into any later copy, and keyfile.Load refuses the file.
type Submitter struct {
	// Key is erased once the restart is withdrawn. It is kept for one that is sent, which may have to be submitted again.
	Key chain.PrivateKey
	// At most one of these is set. Withdrawal is the key's signature of chain.WithdrawalDigest.
	Sent       bool
	Withdrawal *chain.Signature
}

const (
	sentLine      = "sent\n"
	withdrawnWord = "withdrawn "
)

var errOtherSubmitter = errors.New("it is not the key that was made with this restart's draft")

// LoadSubmitter reads the submitter's file of an act, which must be a restart.
func LoadSubmitter(path string, act *chain.Act) (Submitter, error) {
	return settle(path, act, func(chain.PrivateKey) string { return "" })
}

// MarkSent records that the restart is about to be sent, unless it has been withdrawn. It returns what the file then holds.
func MarkSent(path string, act *chain.Act) (Submitter, error) {
	return settle(path, act, func(chain.PrivateKey) string { return sentLine })
}

// Withdraw replaces the key with the restart's withdrawal, unless that has been sent. It returns what the file then holds.
func Withdraw(path string, act *chain.Act) (Submitter, error) {
	return settle(path, act, func(key chain.PrivateKey) string {
		signature := key.Sign(chain.WithdrawalDigest(act.Digest()))
		return fmt.Sprintf("%s%#x\n", withdrawnWord, signature[:])
	})
}

// settle adds the second line, unless there is one. The file is changed in place, so that every link to it shows that.
func settle(path string, act *chain.Act, decide func(chain.PrivateKey) string) (s Submitter, err error) {
	if err := keyfile.CheckPrivate(path); err != nil {
		return s, err
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return s, err
	}
	lock := flock.New(path, flock.SetFlag(os.O_RDWR))
	defer func() { err = errors.Join(err, file.Close(), lock.Close()) }()
	if err := lock.Lock(); err != nil {
		return s, err
	}
	text, err := io.ReadAll(file)
	if err != nil {
		return s, err
	}
	seed, mark, _ := bytes.Cut(text, []byte("\n"))
	if s, err = parseSubmitter(seed, mark, act); err == nil && !s.Sent && s.Withdrawal == nil {
		mark = []byte(decide(s.Key))
		s, err = parseSubmitter(seed, mark, act)
	}
	if err != nil {
		return s, fmt.Errorf("%s: %w", path, err)
	}
	// A line that was there is written again, since the command that wrote it may have failed to sync it.
	if err = writeAt(file, len(seed), append([]byte("\n"), mark...)); err == nil && s.Withdrawal != nil {
		err = writeAt(file, 0, bytes.Repeat([]byte("-"), len(seed)))
	}
	return s, err
}

func parseSubmitter(seed, mark []byte, act *chain.Act) (Submitter, error) {
	public, mark := act.Change.(*chain.Restart).Submitter, bytes.TrimSpace(mark)
	var withdrawal chain.Signature
	if text, ok := bytes.CutPrefix(mark, []byte(withdrawnWord)); ok && withdrawal.UnmarshalText(text) == nil {
		if !public.Verify(chain.WithdrawalDigest(act.Digest()), withdrawal) {
			return Submitter{}, errOtherSubmitter
		}
		return Submitter{Withdrawal: &withdrawal}, nil
	}
	var parsed chain.Hash
	if parsed.UnmarshalText(bytes.TrimSpace(seed)) != nil || chain.NewKey(parsed).Public() != public {
		return Submitter{}, errOtherSubmitter
	}
	sent := string(mark)+"\n" == sentLine
	if !sent && len(mark) > 0 {
		return Submitter{}, errors.New("its second line is damaged. If the power failed while that was being written, nothing was sent, so delete the line")
	}
	return Submitter{Key: chain.NewKey(parsed), Sent: sent}, nil
}

func writeAt(file *os.File, offset int, text []byte) error {
	if _, err := file.WriteAt(text, int64(offset)); err != nil {
		return err
	}
	return file.Sync()
}
