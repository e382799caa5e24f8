package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"

	"kestrel/chain"
	"kestrel/internal/protocol/chainlog"
	"kestrel/internal/protocol/successor"
	"kestrel/internal/state/actfile"
	"kestrel/internal/state/bucket"
	"kestrel/internal/state/genesis"
	"kestrel/internal/state/replica"
	"kestrel/internal/state/store"
)

type exportCommand struct {
	Dir        string            `arg:"" help:"The successor's genesis folder. It must not exist."`
	Genesis    string            `required:"" placeholder:"DIR" help:"The ended chain's genesis folder."`
	Data       string            `required:"" placeholder:"DIR" help:"The data folder of a stopped validator, read node or archive. Nothing in it is changed."`
	End        string            `required:"" placeholder:"FILE" help:"The signed act that has ended the chain."`
	Validators []chain.PublicKey `required:"" placeholder:"KEY" help:"The public keys of the successor's validators, in order. Its first start needs all of them."`
	Others     []string          `required:"" xor:"others" placeholder:"URL" help:"The other nodes whose chains are to be kept. The export is refused if any of them has not ended, or holds more than this folder."`
	Alone      bool              `required:"" xor:"others" help:"No other node is left."`
	GivenUp    []string          `placeholder:"URL" help:"The nodes of the other sides of a fork. The export is refused if any of them shows a block that may be sealed, and that this folder lacks."`
	FewReports bool              `help:"Export although no more than two thirds of the validators are among these nodes. Fewer liars can then hide a sealed block."`
	NoBucket   bool              `help:"No archive has saved to a bucket, or all are lost. --few-reports and --alone need this or --bucket."`
	appointmentFlags
	trustFlags
	bucketFlags
}

func (*exportCommand) Help() string {
	return "'kestrel compare' says which folder is the best. Folders with the same base give the same ledger, so a signer can check the act's root against an export of their own."
}

func (c *exportCommand) Run(ctx context.Context, out io.Writer) (err error) {
	if len(c.Others) == 0 && !c.Alone { // as when a script's variable is not set
		return exitError{errors.New("--others names no node. If none is left, give --alone instead"), exitUsage}
	}
	end, err := actfile.Load(c.End)
	if err != nil {
		return err
	}
	appointments, err := c.load()
	if err != nil {
		return err
	}
	parent, err := genesis.Load(c.Genesis)
	if err != nil {
		return err
	}
	disk, err := store.OpenReadOnly(c.Data, parent.Network.ID)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, disk.Close()) }()
	if !disk.HasRows(store.Purpose) && !disk.HasRows(store.Headers) && !disk.HasRows(store.SlicedBase) { // as a sliced node's that has yet to begin
		return fmt.Errorf("%w: no node with a ledger has run on it", replica.ErrPurpose)
	}
	bucket, err := c.openBucket()
	if err != nil {
		return err
	} else if bucket != nil {
		disk.UseBucket(bucket, parent.Network.ID)
	} else if (c.Alone || c.FewReports) && !c.NoBucket { // No folder can tell that no archive has followed the chain.
		return exitError{errors.New("an archive's bucket may hold later blocks than all the nodes that are left\n" +
			"Nothing was exported. Add its --bucket settings, or --no-bucket if there is none"), exitDeclined}
	}
	folder, err := replica.Open(parent, disk, replica.Options{LazyRoots: true})
	if err != nil {
		return disk.ExplainAge(err)
	}
	if folder.Network().Successor != nil {
		return exitError{errHasSuccessor, exitDeclined}
	}
	source := successor.From(folder, disk, chainlog.LastTerm(disk))
	others, err := c.checkOthers(ctx, parent.Network, source)
	if err != nil {
		return exitError{fmt.Errorf("%w\nNothing was exported. Export from the folder that 'kestrel compare' names. To give up what only a node holds, move it from --others to --given-up", err), exitDeclined}
	}
	saved, err := checkBucket(ctx, bucket, parent, &folder.Locked().Header, source)
	if errors.Is(err, successor.ErrLoss) {
		return exitError{fmt.Errorf("%w\nNothing was exported. Start an archive with that bucket, and export from its folder", err), exitDeclined}
	} else if err != nil {
		return fmt.Errorf("cannot search the bucket for later blocks: %w\nNothing was exported. To give up what only it holds, give --no-bucket in place of --bucket", err)
	}
	if err := c.checkSeals(ctx, parent.Network, source, others, saved); err != nil {
		return exitError{err, exitDeclined}
	}
	act, err := parent.SaveSuccessor(c.Dir, func(inheritance io.Writer) (*chain.Network, error) {
		return source.Draft(successor.Terms{End: end.Act, Appointments: appointments, Validators: c.Validators, Nonce: newNonce()}, inheritance)
	})
	if err == nil && c.Alone { // no node is left to announce it to
		err = genesis.AllowBeginning(c.Dir, genesis.BeginWithin)
	}
	if err != nil {
		return err
	}
	return showDraft(out, act, filepath.Join(c.Dir, genesis.ActFile))
}

func (c *exportCommand) checkOthers(ctx context.Context, network *chain.Network, source *successor.Source) ([]surveyed, error) {
	others, refusals := (&clientFlags{Node: c.Others, trustFlags: c.trustFlags}).survey(ctx, network)
	for _, other := range others {
		err := source.Covers(other.Standing)
		if !other.ended {
			err = errors.New("it has not been shown the end, and may still lock more")
		}
		if err != nil {
			refusals = errors.Join(refusals, fmt.Errorf("%s: %w", other.Name, err))
		}
	}
	return others, refusals
}

// checkBucket returns the reports of the folders that are saved there. It fails if one may go on from this folder's lock, as after a restore from a backup.
func checkBucket(ctx context.Context, from bucket.Bucket, g *genesis.Genesis, lock *chain.Header, source *successor.Source) (reports []successor.Report, _ error) {
	folders, err := surveyBucket(ctx, from, g, &successor.Holder{Standing: successor.Standing{Lock: *lock}})
	for _, saved := range folders {
		if reports = append(reports, saved.Report); saved.Find(lock) != successor.Absent && source.Covers(saved.Standing) != nil {
			return nil, fmt.Errorf("%w: %s holds partial block %d, which is locked, and this folder lacks that", successor.ErrLoss, saved.Name, saved.Lock.Seq)
		}
	}
	return reports, err
}

// checkSeals fails unless the successor keeps all that can be sealed. It takes the reports of the bucket.
func (c *exportCommand) checkSeals(ctx context.Context, network *chain.Network, source *successor.Source, kept []surveyed, reports []successor.Report) error {
	givenUp, refusals := (&clientFlags{Node: c.GivenUp, trustFlags: c.trustFlags}).survey(ctx, network)
	for _, node := range append(givenUp, kept...) {
		if reports = append(reports, node.Report); !node.ended {
			refusals = errors.Join(refusals, fmt.Errorf("%s: it has not been shown the end, and may still seal more", node.Name))
		}
	}
	if err := source.Keeps(reports...); err != nil {
		refusals = errors.Join(refusals, fmt.Errorf("with this folder, %w", err))
	}
	if refusals != nil {
		return fmt.Errorf("%w\nNothing was exported. 'kestrel compare' says which side must be kept", refusals)
	}
	if err := source.CheckReports(reports); err != nil && !c.FewReports && !c.Alone {
		return fmt.Errorf("%w\nNothing was exported. Name the other validators with --others or --given-up, or give --few-reports if they are gone for good", err)
	}
	return nil
}
