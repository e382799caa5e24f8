package cli

import (
	"encoding/xml"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/client"
	"kestrel/internal/lab/rpctest"
	"kestrel/internal/node/rpc"
	"kestrel/internal/wait"
)

// schemaVariable names the XML schema that camt.053 is checked against. scripts/test sets it.
const schemaVariable = "KESTREL_TEST_CAMT_SCHEMA"

const awkwardReference = `=<a> & "ü"`

// newProcessor returns a shop in a group with account 2, which takes its fees, and account 3, which is idle.
// Its payments are of the last evening of January 2020, which is already February in Tokyo.
func newProcessor(t *testing.T) *shop {
	t.Parallel()
	w, groups := walletOf(t, rpctest.StartIn(chain.LatestProtocol, nil, 1, rpc.Limits{})), t.TempDir()
	if err := os.WriteFile(filepath.Join(groups, "acme.csv"), fmt.Appendf(nil, "address\n%v\n%v\n%v\n", w.Address(1), w.Address(2), w.Address(3)), 0o600); err != nil {
		t.Fatal(err)
	}
	w.Slot = chain.SlotAt(time.Date(2020, 1, 31, 20, 0, 0, 0, time.UTC))
	sale, refund := w.Purchase(0, 1, 10*chain.Unit), w.Purchase(1, 0, 2*chain.Unit)
	sale.Reference = awkwardReference
	sale, _ = sale.WithSale(chain.Sale{Parts: []chain.Part{{Payee: w.Address(2), Amount: chain.Unit / 4}}})
	hold, _ := w.Purchase(1, 0, chain.Unit).WithSale(chain.Sale{HoldUntil: w.Slot.Second() + 20*86400})
	refund.Reference = ""
	w.Nodes[0].Finalize(sale, w.Refund(refund, sale), hold)
	w.Slot += chain.Slot(48 * time.Hour / chain.SlotDuration)
	last := w.Nodes[0].Finalize(w.Purchase(0, 0, 1), w.Purchase(2, 0, 7), w.Purchase(0, 2, 3), w.Purchase(0, 3, 4))
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() {
		for wait.For(t.Context(), 100*time.Millisecond) {
			w.Nodes[0].Finalize()
		}
	})
	s := w.shop("--database KEY.db --groups " + groups)
	s.awaitFinal(last.Header.Seq)
	return s
}

func TestAProcessorsMonthEnd(t *testing.T) {
	s := newProcessor(t)
	s.expect("groups INDEX", 0, `acme +3\n`)
	s.expect("totals --group acme INDEX --month 2020-01", 0, `2020-01-31 +2 +10.00 +1 +2.00 +2.00 +8.00 +yes\n`)
	s.expect("settlement INDEX --month 2020-01", 0, `acme +0.25 +0.00 +0.25\n.*acme +\(others\) +10.00 +2.00 +8.00\n`)
	s.expect("settlement INDEX --month 2020-01 --tz Asia/Tokyo", 0, `acme +0.00 +0.00 +0.00\n\n[^\n]*As of`)
	s.expect("settlement INDEX --from 2020-01-31 --to 2020-01-31", 0, `POSITION\nacme +8.00\n`)
	s.expect("settlement INDEX --from 2020-01-31T20:59:59+01:00 --to 2020-01-31T20:01:00Z", 0, `19:59:59 up to [^\n]*20:01:00 \(UTC\)\n\n.*POSITION\nacme +8.00\n`)

	own := " INDEX " + s.Address(1).String()
	s.expect("statement --month 2020-01 --balances"+own, 0,
		`kind,balance\n2020-01-01T00:00:00.000Z,[^\n]*,opening,100.00\n[^\n]*,9.75,"'=<a>[^\n]*,payment,109.75\n[^\n]*,-2.00,[^\n]*,refund,107.75\n2020-01-31T23:59:59.999Z,[^\n]*,closing,107.75\n$`)
	s.expect("balance --at 2020-01-31"+own, 0, `^107.75 `)
	s.expect("balance --at 2020-01-31 --tz Asia/Tokyo"+own, 0, `^100.00 `)
	s.expect("balance --group acme INDEX", 0, `  100.249996\n.*308.00 `)
	if proven := decode[api.Balance](t, s.expect("balance --prove --json NODE"+own, 0, "")); proven.Held == 0 || proven.Balance+proven.Held != 107_750_000 {
		t.Errorf("the proven balance is %v, with %v held", proven.Balance, proven.Held)
	}

	out := filepath.Join(t.TempDir(), "january")
	s.expect("statement --group acme INDEX --month 2020-01 --out "+out, 0, `^$`)
	if files, _ := filepath.Glob(filepath.Join(out, "0x*.csv")); len(files) != 3 {
		t.Errorf("it wrote %v", files)
	}
	for _, line := range []string{
		"statement --group acme INDEX --out " + out, "statement INDEX", "totals --group acme" + own, "statement --month 2020-13" + own, "statement --balances --from-block 1" + own,
		"totals --month 2020-01 --to today" + own, "balance --at 9000-01-01" + own, "balance --at today --prove" + own, "settlement INDEX --month January",
		"settlement INDEX", "settlement INDEX --from today", "settlement INDEX --from today --to 2020-01-31T20:01:00Z", "settlement INDEX --from 9000-01-01 --to 9000-01-01",
	} {
		s.expect(line, exitUsage, `^$`)
	}
	s.expect("statement --group other INDEX", exitFailure, `^$`)
}

func TestCamt053(t *testing.T) {
	s := newProcessor(t)
	text := s.expect("statement --group acme INDEX --month 2020-01 --tz Europe/Berlin --format camt053", 0, "")
	var document struct {
		Statements []struct {
			Account    string   `xml:"Acct>Nm"`
			Balances   []string `xml:"Bal>Amt"`
			Dates      []string `xml:"Bal>Dt>Dt"`
			Amounts    []string `xml:"Ntry>Amt"`
			Sides      []string `xml:"Ntry>CdtDbtInd"`
			References []string `xml:"Ntry>NtryDtls>TxDtls>RmtInf>Ustrd"`
		} `xml:"BkToCstmrStmt>Stmt"`
	}
	err := xml.Unmarshal([]byte(text), &document)
	want := fmt.Sprintf("{%v [100.00 107.75] [2020-01-01 2020-01-31] [9.75 2.00] [CRDT DBIT] [%s]}", s.Address(1), awkwardReference)
	if err != nil || len(document.Statements) != 3 || !strings.Contains(fmt.Sprint(document), want) {
		t.Fatalf("%v, and no %s in %v", err, want, document)
	}
	// Importers take 0x and digits for a number, and need a servicer.
	if address := s.Address(1); !strings.Contains(text, fmt.Sprintf("<Acct><Id><Othr><Id>K%x</Id>", address[:16])) || !strings.Contains(text, "</Svcr></Acct>") {
		t.Errorf("an importer cannot read the accounts of %s", text)
	}
	odd := s.expect("statement INDEX --from 2020-02-01 --format camt053 "+s.Address(2).String(), 0,
		`>100.25<.*>100.24999<.*>0.00001</Amt><CdtDbtInd>DBIT.*exactly 0.000007.*>0.00</Amt><CdtDbtInd>CRDT.*exactly 0.000003.*are 100.25 and 100.249996\.`)
	if strings.Count(text, "CLBD") != 3 || strings.Contains(text, "ITBD") {
		t.Errorf("a month that is over is not closed: %s", text)
	}
	for _, open := range []string{odd, s.expect("statement --group acme INDEX --from 2020-02-01 --to today --format camt053", 0, "")} {
		if strings.Contains(open, "CLBD") || strings.Count(open, "ITBD") != strings.Count(open, "<Stmt>") {
			t.Errorf("a day that is still open is closed: %s", open)
		}
	}
	t.Run("schema", func(t *testing.T) {
		if os.Getenv(schemaVariable) == "" {
			t.Skip("'scripts/test camt' fetches the schema and runs this; or set " + schemaVariable)
		}
		for text, valid := range map[string]bool{text: true, odd: true, strings.Replace(text, "9.75", "9.750001", 1): false} {
			lint := exec.CommandContext(t.Context(), "xmllint", "--noout", "--nonet", "--schema", os.Getenv(schemaVariable), "-")
			lint.Stdin = strings.NewReader(text)
			if said, err := lint.CombinedOutput(); (err == nil) != valid {
				t.Errorf("%v: %s\n%s", err, said, text)
			}
		}
	})
}

func TestAStatementFailsIfItsEntriesDoNotLeadToItsClosingBalance(t *testing.T) {
	s := newProcessor(t)
	page, err := whileBehind(t.Context(), time.Minute, func() (api.StatementPage, error) {
		return s.index.Statement(t.Context(), s.Address(1), client.PeriodQuery{})
	})
	if err != nil {
		t.Fatal(err)
	}
	wrong := &statement{Statement: page.Statements[0], Period: page.Period, entries: make(chan []api.Entry, 1)}
	wrong.Closing++
	if err := new(statementCommand).fetchEntries(t.Context(), s.index, wrong); err == nil || !strings.Contains(err.Error(), "lead to 107.75,") {
		t.Error(err)
	}
}

func TestACurrencyHasItsUsualUnit(t *testing.T) {
	for code, want := range map[string]chain.Amount{"EUR": 10_000, "IDR": 10_000, "JPY": chain.Unit, "XOF": chain.Unit, "KWD": 1000, "XXX": 0, "XTS": 0, "USDC": 0, "": 0} {
		if got := usualUnit(code); got != want {
			t.Errorf("%q has %v", code, got)
		}
	}
}
