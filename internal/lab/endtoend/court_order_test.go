package endtoend

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestTheExampleOfACourtOrder(t *testing.T) { obeyCourtOrder(t) }

func obeyCourtOrder(t *testing.T) (_ *devnet, debtor string) {
	takeTurn(t)
	network := startDevnet(t, "--validators", "3", "--readers", "1")
	script := exec.CommandContext(t.Context(), "../../../examples/court-order/run.sh", network.Dir)
	script.Env = append(command(t).Env, "PATH="+filepath.Dir(program)+":"+os.Getenv("PATH"), "KESTREL_NODE="+network.Readers[0])
	output, err := script.CombinedOutput()
	story := strings.Join([]string{
		"the payer's account is frozen", "paid 20", "a payee's account is frozen",
		`"court 17/27" stops paying\n  the case "tax 4" stops paying and receiving`,
		"1 of the 2 compliance keys have signed it, and it needs 2", "Seize 70.00", "had already taken effect",
		"Lift", "the payer's account is frozen", `Lift[^\n]*"tax 4"`, "paid 5\nnot frozen",
		`0.00,freeze: court 17/27\n20.00,[^\n]*\n0.00,freeze: tax 4\n-70.00,seize: court 17/27\n0.00,unfreeze: court 17/27\n0.00,unfreeze: tax 4\n-5.00`,
	}, ".*")
	if err != nil || !regexp.MustCompile("(?s)"+story).Match(output) {
		t.Fatalf("%v:\n%s", err, output)
	}
	return network, string(regexp.MustCompile(`Freeze (\w+)`).FindSubmatch(output)[1])
}
