package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/state/actfile"
)

type actCommand struct {
	Draft   actDraftCommand   `cmd:"" help:"Write an unsigned act into a new file."`
	Show    actShowCommand    `cmd:"" help:"Say in plain words what an act does, and who has signed it. It needs no network."`
	Sign    actSignCommand    `cmd:"" help:"Show an act, and add a key's signature to its file. It needs no network."`
	Combine actCombineCommand `cmd:"" help:"Gather the signatures from several copies of one act. It needs no network."`
	Submit  actSubmitCommand  `cmd:"" help:"Send a signed act, and wait until it is final. It is safe to run again."`
}

type actShowCommand struct {
	File string `arg:"" help:"The act's file."`
	JSON bool   `help:"Print JSON."`
}

func (c *actShowCommand) Run(out io.Writer) error {
	file, err := actfile.Load(c.File)
	if err != nil {
		return err
	}
	act, signers := file.Act, []chain.PublicKey{}
	for _, approval := range act.Approvals {
		signers = append(signers, approval.Key)
	}
	return show(out, c.JSON, map[string]any{
		"chain_id": act.Chain, "digest": act.Digest(), "kind": act.Kind(), "subject": act.Change.Subject(), "version": act.Version,
		"deadline": act.Deadline, "description": file.Effect(), "signers": signers,
	}, file.Describe())
}

type actSignCommand struct {
	File    string     `arg:"" help:"The act's file."`
	Key     string     `required:"" placeholder:"FILE" help:"The key of the operator, the issuer or the compliance officer: a file, or the pkcs11: URI of one in an HSM."`
	Out     string     `placeholder:"FILE" help:"Write the signed act here, and leave the first file as it is."`
	ChainID chain.Hash `name:"chain-id" env:"KESTREL_CHAIN_ID" placeholder:"ID" help:"Refuse an act for any other chain."`
	Yes     bool       `help:"Sign without asking."`
	// NeverTookEffect is a person's word against the key's memory, so it names each act, and the key forgets none.
	NeverTookEffect []chain.Hash `placeholder:"DIGEST" help:"For an order to resume: the acts that this key has signed, and that the order would undo, if they never took effect."`
}

func (c *actSignCommand) Run(out io.Writer) error {
	file, err := actfile.Load(c.File)
	if err != nil {
		return err
	}
	if c.ChainID != (chain.Hash{}) && c.ChainID != file.Act.Chain {
		return fmt.Errorf("the act is for chain %v, not %v", file.Act.Chain, c.ChainID)
	}
	key, err := loadApprover(c.Key)
	if err != nil {
		return err
	}
	fmt.Fprintln(out, file.Describe())
	notes := notesOf(c.Key, key.public, file.Act.Chain)
	if err := notes.checkColdStart(file.Act, c.NeverTookEffect); err != nil {
		return fmt.Errorf("nothing was signed: %w", err)
	}
	if !c.Yes && !confirm(out, fmt.Sprintf("Sign this with key %#x?", key.public[:])) {
		return errors.New("nothing was signed")
	}
	if err := key.approve(file.Act); err != nil {
		return err
	}
	if err := notes.add(file.Act); err != nil {
		return fmt.Errorf("nothing was signed: %w", err)
	}
	return saveSigned(out, file, file.Save, cmp.Or(c.Out, c.File))
}

func confirm(out io.Writer, question string) bool {
	fmt.Fprintf(out, "%s Type yes: ", question)
	answer, _ := bufio.NewReader(os.Stdin).ReadString('\n') // No answer is a no.
	return strings.TrimSpace(answer) == "yes"
}

func saveSigned(out io.Writer, file *actfile.File, save func(path string) error, path string) error {
	if err := save(path); err != nil {
		return err
	}
	_, err := fmt.Fprintf(out, "signatures in %s: %d\n", path, len(file.Act.Approvals))
	return err
}

type actCombineCommand struct {
	Files []string `arg:"" help:"Copies of one act, each with some signatures."`
	Out   string   `required:"" placeholder:"FILE" help:"Where to write the act with all of them, and no others."`
}

func (c *actCombineCommand) Run(out io.Writer) error {
	combined, err := actfile.Load(c.Files[0])
	if err != nil {
		return err
	}
	for _, path := range c.Files[1:] {
		file, err := actfile.Load(path)
		if err != nil {
			return err
		}
		if err := combined.Act.Combine(file.Act); err != nil {
			return fmt.Errorf("%s and %s: %w", c.Files[0], path, err)
		}
	}
	return saveSigned(out, combined, combined.Replace, c.Out)
}

type actSubmitCommand struct {
	File    string        `arg:"" help:"The signed act's file."`
	Timeout time.Duration `default:"1m" help:"When to stop trying, unless the validators report progress (default: ${default})."`
	JSON    bool          `help:"Print JSON, with the proof."`
	Wait    level         `default:"final" placeholder:"LEVEL" help:"Return once the act is final or sealed (default: ${default})."`
	appointmentFlags
	clientFlags
}

func (*actSubmitCommand) Help() string {
	return `Exit codes: 0 the act has taken effect, now or earlier; 3 it is refused for now, but stays valid; 4 it never took effect and never will; 5 it is not known, so submit the same file again; 8 it never will take effect, but an act like it did instead, such as its replacement. Only after 4 is it safe to draft another in its place.`
}

func (s *actSubmitCommand) Run(ctx context.Context, out io.Writer) error {
	outliveOutput()
	out = bestEffort{out} // The exit code speaks of the act.
	file, err := actfile.Load(s.File)
	if err != nil {
		return err
	}
	switch file.Act.Change.(type) {
	case *chain.Restart:
		return exitError{fmt.Errorf("%w. Only release 0.3.0 can finish or cancel one that is under way", chain.ErrNoRestarts), exitUsage}
	case *chain.ColdStart:
		return exitError{fmt.Errorf("give this order to the validator that drafted it: kestrel resume --order %s --data DIR", s.File), exitUsage}
	case *chain.End:
		return s.submitEnd(ctx, out, file.Act)
	case *chain.WaiveHandover:
		return s.submitWaiver(ctx, out, file.Act)
	case *chain.Succeed:
		return s.submitSuccessor(ctx, out, file.Act)
	}
	c, err := s.connect(ctx)
	if err != nil {
		return err
	}
	defer c.Close()
	receipt, gaveUp, err := s.submitWhileProgressing(ctx, c, file.Act)
	refusal, refused := errors.AsType[*api.Error](err)
	superseded, hasRival := errors.AsType[*client.ActSupersededError](err)
	switch digest, what := file.Act.Digest(), file.Effect(); {
	case err == nil:
		return show(out, s.JSON, map[string]any{"digest": digest, "description": what, "repeat": false, "receipt": receipt},
			fmt.Sprintf("the act took effect in block %d, which is %v:\n%s\n%s", receipt.Block, receipt.Level, what, describeWaivers(&receipt)))
	case errors.Is(err, chain.ErrActRepeated):
		return show(out, s.JSON, map[string]any{"digest": digest, "description": what, "repeat": true},
			fmt.Sprintf("the act had already taken effect, so nothing was done again:\n%s\n", what))
	case hasRival && superseded.By.Outcome == chain.Paid:
		return describeRival(superseded, file.Network.Currency)
	case client.SafeToDraftAfresh(err):
		return exitError{fmt.Errorf("%w\nIt is safe to draft another act in its place, if you have not done so already", err), exitExpired}
	case errors.Is(err, client.ErrUnproven):
		return exitError{fmt.Errorf("%w\nThe act may have taken effect: submit the same file again, with a second --node", err), exitUndecided}
	case refused && refusal.Code == api.CodePruned:
		return exitError{fmt.Errorf("%w\nThe act may have taken effect: submit the same file to a validator or an archive that has that history", err), exitUndecided}
	case errors.Is(err, chain.ErrActVersionUsed), client.IsForbidden(err):
		return exitError{fmt.Errorf("%w\nThe act may have taken effect: submit the same file again, with a token for its account if the node is private", err), exitUndecided}
	case refused && !gaveUp:
		return exitError{fmt.Errorf("%w\nThe act stays valid until its deadline. To replace it safely, draft another with --from-version %d", err, file.Act.Version), exitDeclined}
	case gaveUp, errors.Is(err, client.ErrOutsealed), errors.Is(err, client.ErrNotSealed):
		return exitError{fmt.Errorf("the act may yet take effect; submit the same file again: %w", err), exitUndecided}
	}
	return err
}

// submitWhileProgressing gives up only after a whole timeout in which the validators got no further.
func (s *actSubmitCommand) submitWhileProgressing(ctx context.Context, c *client.Client, act *chain.Act) (receipt client.Receipt, gaveUp bool, err error) {
	for reached := uint64(0); ; {
		attempt, cancel := context.WithTimeout(ctx, s.Timeout)
		receipt, err = s.submit(attempt, c, act)
		gaveUp = attempt.Err() != nil
		cancel()
		refusal, refused := errors.AsType[*api.Error](err)
		if !gaveUp || ctx.Err() != nil || !refused || refusal.Data.Progress <= reached {
			return receipt, gaveUp, err
		}
		reached = refusal.Data.Progress
		fmt.Fprintf(os.Stderr, "still waiting, at step %d: %s\n", reached, refusal.Message)
	}
}

// describeRival says what took effect in an act's place. Only the operator knows whether the two had one purpose.
func describeRival(e *client.ActSupersededError, currency string) error {
	err := fmt.Errorf("%w. That one took effect:\n%s", e, e.By.Act.Change.Describe(currency))
	if e.Alike {
		return exitError{fmt.Errorf("%w\nIt is so like this act that one may have replaced the other. Draft no other, unless you mean to do this twice", err), exitReplaced}
	}
	return exitError{fmt.Errorf("%w\nUnless one of the two replaced the other, draft this act again", err), exitExpired}
}
