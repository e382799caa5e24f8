// Package actfile owns the file in which an administrative act travels between the people who sign it.
//
// The file holds the genesis too, so that a machine without a network can name the chain and its
// currency. It holds no description: what a signer reads is always derived from the bytes to be signed.
package actfile

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"kestrel/chain"
	"kestrel/internal/state/fsync"
	"kestrel/internal/textfile"
)

// A File is an act with the network that it is for. It holds no secret.
type File struct {
	Network *chain.Network
	Act     *chain.Act
	// follows is as in contents.
	follows *chain.Act
}

type contents struct {
	Genesis chain.Genesis `json:"genesis"`
	Act     *chain.Act    `json:"act"`
	// Follows began the epoch that a change of validators ends. The change names its digest, so it proves the present version of the protocol.
	Follows *chain.Act `json:"follows,omitempty"`
}

// Load reads a file, and checks that its genesis is the act's and that its signatures are good.
func Load(path string) (*File, error) {
	text, err := textfile.Read(path)
	if err != nil {
		return nil, err
	}
	f, err := parse(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return f, nil
}

func parse(text []byte) (*File, error) {
	var stated contents
	if err := json.Unmarshal(text, &stated); errors.Is(err, chain.ErrMalformed) { // The file names no format, so the two cannot be told apart.
		return nil, fmt.Errorf("it is damaged, or another build wrote it in a form that this one does not read: draft and sign it with this build (%w)", err)
	} else if err != nil {
		return nil, err
	}
	if stated.Act == nil {
		return nil, errors.New("it holds no act")
	}
	network, err := chain.NewNetwork(stated.Genesis)
	if err != nil {
		return nil, err
	}
	if network.ID != stated.Act.Chain {
		return nil, errors.New("its genesis is not that of the act's chain")
	}
	return &File{Network: network, Act: stated.Act, follows: stated.Follows}, stated.Act.VerifyApprovals()
}

// Create writes a new file. It fails if there is one.
func (f *File) Create(path string) error {
	err := f.write(path, nameNew)
	if errors.Is(err, os.ErrExist) {
		return fmt.Errorf("%s exists. If it is an earlier attempt at this act, sign and submit that file", path)
	}
	return err
}

// Save writes the file. It replaces only a copy of the same act, whose signatures it keeps, since any other file may be the only one of its kind.
func (f *File) Save(path string) error { return f.save(path, f.Act) }

// Replace is like Save, but leaves only the signatures that f has, so that a wrong one can be dropped.
func (f *File) Replace(path string) error {
	discarded := *f.Act
	discarded.Approvals = nil
	return f.save(path, &discarded)
}

// save adds the signatures of a file that it replaces to heir.
func (f *File) save(path string, heir *chain.Act) error {
	err := f.write(path, nameNew)
	if !errors.Is(err, os.ErrExist) {
		return err
	}
	other := fmt.Errorf("%s exists, and is no copy of this act, so it was left as it is", path)
	if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() { // Reading a pipe or a terminal would wait.
		return other
	}
	if old, err := Load(path); err != nil || heir.Combine(old.Act) != nil { // Load's error could quote a key.
		return other
	}
	return f.write(path, os.Rename)
}

// link is os.Link, except in a test.
var link = os.Link

// nameNew gives a draft a name that no file has yet.
func nameNew(draft, path string) error {
	if err := link(draft, path); err == nil || errors.Is(err, os.ErrExist) {
		return err
	}
	// Acts travel on FAT, which has no links. There the name is taken first, and then replaced.
	taken, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, 0o644)
	if err != nil {
		return err
	}
	return errors.Join(taken.Close(), os.Rename(draft, path))
}

// write syncs the file before it gets its name. An issuer that lost it in a crash would draft a second act.
func (f *File) write(path string, name func(draft, path string) error) error {
	text, err := json.MarshalIndent(contents{f.Network.Genesis, f.Act, f.predecessor()}, "", "  ")
	if err != nil {
		return err
	}
	if _, err := parse(text); err != nil {
		return fmt.Errorf("no node would accept this act: %w", err)
	}
	draft, err := os.CreateTemp(filepath.Dir(path), ".act-*")
	if err != nil {
		return err
	}
	defer os.Remove(draft.Name())
	_, err = draft.Write(append(text, '\n'))
	if err := errors.Join(err, draft.Chmod(0o644), draft.Sync(), draft.Close()); err != nil {
		return err
	}
	if err := name(draft.Name(), path); err != nil {
		return err
	}
	return fsync.Folder(filepath.Dir(path))
}

// Describe says in plain words all that a signature of the act agrees to, and who has given one.
func (f *File) Describe() string {
	act, text := f.Act, new(strings.Builder)
	fmt.Fprintf(text, "%s\n\n", f.Effect())
	fmt.Fprintf(text, "network    %+q, chain id %v\n", f.Network.Name, act.Chain)
	if _, err := chain.ParseSubject(act.Change.Subject()); err == nil { // Other acts never enter a block.
		fmt.Fprintf(text, "changes    version %d of %q, and so takes effect at most once\n", act.Version, act.Change.Subject())
		fmt.Fprintf(text, "deadline   %s\n", act.Deadline.Time().UTC().Format(time.RFC3339))
	}
	fmt.Fprintf(text, "digest     %v\n", act.Digest())
	for _, approval := range act.Approvals {
		fmt.Fprintf(text, "signed by  %#x\n", approval.Key[:])
	}
	return text.String()
}

// Effect says what the act does. It speaks of the protocol's version only if the act may switch that.
func (f *File) Effect() string {
	text := f.Act.Change.Describe(f.Network.Currency)
	change, ok := f.Act.Change.(*chain.SetValidators)
	if !ok {
		return text
	}
	switch present := f.presentProtocol(change); present {
	case 0:
		return text
	case change.Protocol:
		return strings.Replace(text, change.DescribeProtocol(), "", 1)
	default:
		return strings.Replace(text, change.DescribeProtocol(), fmt.Sprintf("\n  SWITCH THE PROTOCOL from version %d to %d.", present, change.Protocol), 1)
	}
}

// presentProtocol returns 0 if the file does not prove it.
func (f *File) presentProtocol(change *chain.SetValidators) chain.Protocol {
	if change.Follows == (chain.Hash{}) {
		return f.Network.CommitteeOf(0).Protocol
	}
	if act := f.predecessor(); act != nil {
		switch began := act.Change.(type) {
		case *chain.SetValidators:
			return began.Protocol
		case *chain.Restart:
			return began.Protocol
		}
	}
	return 0
}

// predecessor returns the act that a change of validators follows, or nil.
func (f *File) predecessor() *chain.Act {
	act := f.follows
	if f.Network.Proof != nil {
		act = f.Network.Proof.Act
	}
	if change, ok := f.Act.Change.(*chain.SetValidators); !ok || act == nil || act.Digest() != change.Follows {
		return nil
	}
	return act
}
