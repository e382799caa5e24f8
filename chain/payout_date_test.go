package chain

import (
	"testing"
	"time"
)

// payoutNames has names as they may be given, with their clean forms and their dates.
var payoutNames = [][3]string{
	{"salaries-2027-01", "salaries-2027-01", "2027-01-31"},
	{"2028-02 bonus", "2028-02 bonus", "2028-02-29"},
	{"wages-2027-01-15T09:00", "wages-2027-01-15T09:00", "2027-01-15"},
	{"run-7-2027-01-15-2", "run-7-2027-01-15-2", "2027-01-15"},
	{"2026-12-01-2027-01-03, due 2026-11", "2026-12-01-2027-01-03, due 2026-11", "2027-01-03"},
	{"2027-02-30", "2027-02-30", "2027-02-28"},
	{"2027-01-5", "2027-01-5", "2027-01-31"},
	{"\ufeff  Geha\u0308lter 2027-01\u00a0\u0085\r\n\x00", "Gehälter 2027-01", "2027-01-31"},
	{"wages\u200b", "wages\u200b", ""},
	{"12027-01 2027-011 2027-1 2027-13 2027-00 1999-12 2100-01 20270131 2027/01", "12027-01 2027-011 2027-1 2027-13 2027-00 1999-12 2100-01 20270131 2027/01", ""},
}

func (s *sample) payoutVectors() object {
	var names []object
	for _, each := range payoutNames {
		names = append(names, object{"name": each[0], "clean": CleanPayoutName(each[0]), "day": PayoutDayOf(each[0])})
	}
	name := payoutNames[0][0]
	row := PayoutRow{Payout: PayoutNamed(name), Day: PayoutDayOf(name), Payer: s.payer.Public().Address(), Payee: Address{19: 7}, Amount: Unit}
	return object{"names": names, "row": must(row.Purchase(PayoutPlan{}, 1_800_000_010, Salt{1})), "row_key": row.RecordKey()}
}

func TestAPayoutsNameGivesItsDate(t *testing.T) {
	for _, each := range payoutNames {
		date := ""
		if day := PayoutDayOf(each[0]); day != 0 {
			date = day.Time().Format(time.DateOnly)
		}
		if clean := CleanPayoutName(each[0]); clean != each[1] || date != each[2] {
			t.Errorf("%+q is %+q, of %q", each[0], clean, date)
		}
	}
}

func FuzzPayoutName(f *testing.F) {
	for _, each := range payoutNames {
		f.Add(each[0])
	}
	f.Fuzz(func(t *testing.T, name string) {
		clean := CleanPayoutName(name)
		if CleanPayoutName(" \t"+clean+"\r\n") != clean || PayoutDayOf(clean) != PayoutDayOf(name) {
			t.Errorf("%+q is another payout once it is cleaned or padded", name)
		}
	})
}
