package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/memnet"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/table"
)

func inLatestProtocol(t *testing.T, test func(*testing.T, *wallet)) {
	memnet.Test(t, func(t *testing.T) {
		w := walletOf(t, rpctest.StartIn(chain.LatestProtocol, memnet.New(), 1, rpc.Limits{}))
		w.Run()
		test(t, w)
	})
}

func TestAPayoutFromASpreadsheet(t *testing.T) {
	inLatestProtocol(t, func(t *testing.T, w *wallet) {
		file := filepath.Join(t.TempDir(), "wages.csv")
		save := func(text string) {
			if err := os.WriteFile(file, []byte(strings.ReplaceAll(text, "ANN", chain.Address{7}.String())), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		month := time.Now().UTC().Format("-2006-01")
		payout := "payout " + file + " --key KEY --id wages" + month
		save("address,amount,reference\nANN,1.50,=1+1\nANN,99,bonus\n")
		w.expect(payout, exitFailure, `^$`)
		save("\ufeffWages;;\r\nReference;Amount;Address\r\n=1+1;1,5;ANN\r\n=1+1;1,5;ANN\r\n")
		w.expectAdvice(strings.TrimSuffix(payout, month), "Put the date into --id")
		w.expect(payout+" --dry-run", 0, `to send +2 rows +3.00.*separate payments: 1.*nothing was sent.*has no proof, such as all that are to be sent: 2`)
		w.expect(payout+" --results "+file, exitUsage, `^$`)
		w.expect(payout, 0, ` paid +2 rows +3.00`)
		save("address,amount,reference\nANN,1.50,=1+1\nANN,97,bonus\nANN,1.50,=1+1\n")
		w.expect(payout, 0, ` paid +1 rows +97.00.*already paid +2 rows`)
		results, err := os.ReadFile(strings.Replace(file, ".csv", ".results.csv", 1))
		if want := `\n2,0x\w+,1.50,'=1\+1,already_paid,0x\w+,\n3,0x\w+,97.00,bonus,paid,0x`; err != nil || !regexp.MustCompile(want).Match(results) {
			t.Errorf("the results are %s, %v", results, err)
		}
		w.expect(fmt.Sprint("balance ", chain.Address{7}), 0, `100.00`)
	})
}

func TestAPayoutsSummarySaysWhyRowsWereDeclined(t *testing.T) {
	declined := client.RowResult{State: client.RowDeclined, Reason: chain.StorageReserve}
	report := newPayoutReport(&payoutCommand{}, make([]table.Row, 3), []client.RowResult{declined, {State: client.RowPaid}, declined})
	for asJSON, want := range map[bool]string{false: "2 declined, because the payer must keep more", true: `"declines":{"storage_reserve":2}`} {
		var out strings.Builder
		if err := show(&out, asJSON, report, report.describe("")); err != nil || !strings.Contains(out.String(), want) {
			t.Errorf("got %s and %v, want %s", &out, err, want)
		}
	}
}

func TestTipsAndOpenAmounts(t *testing.T) {
	inLatestProtocol(t, func(_ *testing.T, w *wallet) {
		pay := func(flags string) string {
			return "pay --key KEY " + w.expectOf(w.args("request --to SHOP "+flags), 0, `^kestrel:`)
		}
		fixed, bill, jar := pay("--amount 10"), pay("--amount 10 --open --lifetime 7d"), pay("--open --reusable")
		for _, wrong := range []string{fixed + "--tip 1", bill + "--amount 9", jar, "request --to SHOP --amount 1 --lifetime 91d"} {
			w.expect(wrong, exitUsage, `^$`)
		}
		w.expect(bill+"--tip 1", 0, `^Paying 11.00 `)
		w.expect(bill+"--amount 12", 0, `already paid the request: 11.00`)
		w.expect(jar+"--amount 2", 0, `^Paying 2.00 `)
		w.expect(jar+"--amount 2", 0, `^Paying 2.00 `)
		w.expect("balance ME", 0, `85.00`)
	})
}

func TestTheLimitOnRecordsIsDraftedInWholeMiB(t *testing.T) {
	inLatestProtocol(t, func(_ *testing.T, w *wallet) {
		w.expect("act draft records 12GiB --out KEY.act", 0, `up to 12288 MiB`)
		for _, size := range []string{"12GB", "17GiB", "12"} {
			w.expectAdvice("act draft records "+size+" --out KEY.other", "from 1MiB to 16GiB")
		}
	})
}
