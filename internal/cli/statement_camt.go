package cli

import (
	"bufio"
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/xml"
	"fmt"
	"regexp"
	"time"

	"kestrel/api"
	"kestrel/chain"
)

const camt053 = "camt053"

// statementCamt writes ISO 20022's camt.053.001.08. A reference is the only text that needs escaping.
type statementCamt struct {
	out      *bufio.Writer
	zone     *time.Location
	currency string
	running  chain.Amount
}

var camtCurrency = regexp.MustCompile(`^[A-Z]{3}$`)

// inCamt drops a balance's sixth decimal, for which the format has no room. An entry is the difference
// of two such balances, so that all add up. Refusing would let a stranger's millionth stop a group's month end.
func inCamt(balance chain.Amount) chain.Amount { return balance - balance.Odd(10) }

func (f *statementCamt) begin(s *statement) error {
	first, now := f.currency == "", time.Now().In(f.zone).Format(time.RFC3339)
	if f.currency = cmp.Or(s.currency, noCurrency); !camtCurrency.MatchString(f.currency) {
		return fmt.Errorf("camt.053 needs a currency of three letters, and the chain's is %s. Use --format csv --balances", f.currency)
	}
	if f.running = s.Opening; first {
		f.printf(`%s<Document xmlns="urn:iso:std:iso:20022:tech:xsd:camt.053.001.08"><BkToCstmrStmt>`+
			"\n<GrpHdr><MsgId>%s</MsgId><CreDtTm>%s</CreDtTm></GrpHdr>\n", xml.Header, rand.Text(), now)
	}
	// The same account and period get the same id, so that an importer knows a repeat.
	id, last := sha256.Sum256(fmt.Append(nil, s.Account, s.From, s.To)), max(s.From, s.To-1)
	f.printf("<Stmt><Id>%x</Id><CreDtTm>%s</CreDtTm><FrToDt><FrDtTm>%s</FrDtTm><ToDtTm>%s</ToDtTm></FrToDt>\n",
		id[:16], now, statementTime(s.From, f.zone), statementTime(last, f.zone))
	f.printf("<Acct>%s<Ccy>%s</Ccy><Nm>%v</Nm><Svcr><FinInstnId><Othr><Id>KESTREL</Id></Othr></FinInstnId></Svcr></Acct>\n", camtAccount(s.Account), f.currency, s.Account)
	f.balance("OPBD", s.Opening, s.From)
	if s.interim {
		f.balance("ITBD", s.Closing, last)
	} else {
		f.balance("CLBD", s.Closing, last)
	}
	return nil
}

// camtAccount has the first 32 digits of the address, since an id may have only 34 characters. The letter keeps importers from reading them as a number.
func camtAccount(account chain.Address) string {
	return fmt.Sprintf("<Id><Othr><Id>K%x</Id></Othr></Id>", account[:16])
}

func (f *statementCamt) balance(code string, amount chain.Amount, at api.Timestamp) {
	f.printf(`<Bal><Tp><CdOrPrtry><Cd>%s</Cd></CdOrPrtry></Tp><Amt Ccy="%s">%v</Amt><CdtDbtInd>CRDT</CdtDbtInd><Dt><Dt>%s</Dt></Dt></Bal>`+"\n",
		code, f.currency, inCamt(amount), f.date(at))
}

func (f *statementCamt) date(at api.Timestamp) string {
	return at.Time().In(f.zone).Format(time.DateOnly)
}

func (f *statementCamt) entry(e *api.Entry) error {
	before := inCamt(f.running)
	f.running = balanceAfter(f.running, e)
	amount, side, family, other := inCamt(f.running)-before, "CRDT", "RCDT", "Dbtr"
	if e.Out {
		amount, side, family, other = -amount, "DBIT", "ICDT", "Cdtr"
	}
	// An id's first four bytes are only its expiry.
	f.printf(`<Ntry><Amt Ccy="%s">%v</Amt><CdtDbtInd>%s</CdtDbtInd><Sts><Cd>BOOK</Cd></Sts><BookgDt><Dt>%s</Dt></BookgDt><ValDt><Dt>%[4]s</Dt></ValDt>`+
		"<AcctSvcrRef>%x-%d%.1[3]s</AcctSvcrRef>", f.currency, amount, side, f.date(e.Time), e.ID[4:20], e.Leg)
	f.printf("<BkTxCd><Domn><Cd>PMNT</Cd><Fmly><Cd>%s</Cd><SubFmlyCd>BOOK</SubFmlyCd></Fmly></Domn><Prtry><Cd>%s</Cd></Prtry></BkTxCd><NtryDtls><TxDtls>", family, e.Kind)
	if e.Other != (chain.Address{}) {
		f.printf("<RltdPties><%s><Pty><Nm>%v</Nm></Pty></%[1]s><%[1]sAcct>%[3]s</%[1]sAcct></RltdPties>", other, e.Other, camtAccount(e.Other))
	}
	if e.Reference != "" {
		f.printf("<RmtInf><Ustrd>")
		_ = xml.EscapeText(f.out, []byte(e.Reference))
		f.printf("</Ustrd></RmtInf>")
	}
	if f.printf("<AddtlTxInf>%v", e.ID); e.Kind == api.EntryRefund {
		f.printf(" refunds %v", e.Refunds)
	}
	if amount != e.Amount {
		f.printf(" exactly %v", e.Amount)
	}
	_, err := f.out.WriteString("</AddtlTxInf></TxDtls></NtryDtls></Ntry>\n")
	return err
}

func (f *statementCamt) printf(format string, args ...any) {
	_, _ = fmt.Fprintf(f.out, format, args...)
}

func (f *statementCamt) end(s *statement) {
	if inCamt(s.Opening) != s.Opening || inCamt(s.Closing) != s.Closing {
		f.printf("<AddtlStmtInf>The exact balances are %v and %v.</AddtlStmtInf>", s.Opening, s.Closing)
	}
	f.printf("</Stmt>\n")
}

func (f *statementCamt) finish() { f.printf("</BkToCstmrStmt></Document>\n") }
