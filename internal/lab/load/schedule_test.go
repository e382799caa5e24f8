package load

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestTheMixFollowsItsSeed(t *testing.T) {
	shape := Shape{Validators: 7, Accounts: 5000, Balance: 1e9}
	mix := Mix(1, 500, 4*time.Second, shape)
	if !slices.Equal(slices.Collect(mix.Rows), slices.Collect(mix.Rows)) {
		t.Error("one schedule gave two sequences")
	}
	if slices.Equal(slices.Collect(mix.Rows), slices.Collect(Mix(2, 500, 4*time.Second, shape).Rows)) {
		t.Error("two seeds gave one sequence")
	}
}

func TestTheMixIsUnevenAndMostlyFunded(t *testing.T) {
	for _, shape := range []Shape{{Validators: 40, Accounts: 1_000_000, Balance: 1e9}, {Validators: 40, Accounts: 2000, Balance: 100_000}} {
		const purchases = 90_000
		mix := Mix(7, purchases/30, 30*time.Second, shape)
		survey := mix.survey(shape)
		var unfunded, again, afterExpiry int
		var previous time.Duration
		rowsLeft, payers, payees, lanes := map[uint64]uint32{}, map[uint32]int{}, map[uint32]int{}, map[uint32]int{}
		for row := range mix.Rows {
			if _, seen := rowsLeft[row.Number]; row.At < previous || row.At >= mix.Duration || seen != row.Again {
				t.Fatalf("%+v is out of place after %v", row, previous)
			}
			if previous = row.At; row.Again {
				rowsLeft[row.Number]--
				again++
				afterExpiry += count(row.At-row.First > 11*time.Second)
				continue
			}
			rowsLeft[row.Number] = row.Rows - 1
			unfunded += count(!survey.funded(row.Payer))
			payers[row.Payer]++
			payees[row.Payee]++
			lanes[uint32(row.Validator)]++
		}
		if len(rowsLeft) != purchases || busiest(rowsLeft) != 0 {
			t.Errorf("%+v: %d purchases, and one lacks %d rows", shape, len(rowsLeft), busiest(rowsLeft))
		}
		if unfunded < purchases*4/100 || unfunded > purchases*7/100 || again < purchases/100 || afterExpiry == 0 {
			t.Errorf("%+v: %d unfunded; %d sent again, %d of them after expiry", shape, unfunded, again, afterExpiry)
		}
		if busiest(payers) < purchases/100 || busiest(payees) < purchases/20 || busiest(lanes) < purchases/10 {
			t.Errorf("%+v: the busiest payer has %d, shop %d, validator %d", shape, busiest(payers), busiest(payees), busiest(lanes))
		}
	}
}

func TestTheMixFitsTheSmallestNetwork(t *testing.T) {
	for row := range Mix(3, 1000, time.Second, Shape{Validators: 1, Accounts: 2, Balance: 1}).Rows {
		if row.Validator != 0 || row.Payer > 1 || row.Amount == 0 || row.Amount > 2 {
			t.Fatalf("%+v cannot be accepted", row)
		}
	}
}

func count(yes bool) int {
	if yes {
		return 1
	}
	return 0
}

func busiest[K comparable, N int | uint32](counts map[K]N) (most N) {
	for _, n := range counts {
		most = max(most, n)
	}
	return most
}

const sampleTrace = traceHeader + `
0,1,2,60,0,a
1000,1,2,60,1,b
1000,3,2,100,1,c
90000000,3,2,100,2,c
`

func TestRowsThatShareAPurchaseAreOnePurchase(t *testing.T) {
	trace, err := ReadTrace(strings.NewReader(sampleTrace), 3)
	if err != nil {
		t.Fatal(err)
	}
	rows := slices.Collect(trace.Rows)
	if rows[0].Number == rows[1].Number {
		t.Error("equal fields under another id became the same purchase")
	}
	want := Row{At: 90 * time.Second, Validator: 2, Again: true, Order: rows[2].Order}
	if rows[3] != want || want.First != time.Millisecond || want.Entry != 1 || want.Rows != 2 {
		t.Errorf("the repeat is %+v, of %+v", rows[3], rows[2])
	}
	survey := trace.survey(Shape{Accounts: 4, Balance: 100})
	if survey.funded(1) || !survey.funded(3) || survey.funded(4) {
		t.Errorf("only account 1 overdraws and 4 does not exist, but the overdrawn are %v", survey.overdrawn)
	}
}

func TestABadTraceIsRejected(t *testing.T) {
	for text, want := range map[string]string{
		"at,payer\n":       "starts with",
		traceHeader + "\n": "no rows",
		traceHeader + "\n5,1,2,3,0,a\n4,1,2,3,0,b\n":                      "line 3: the trace is not sorted",
		traceHeader + "\n5,1,2,3,4,a\n":                                   "no validator 4",
		traceHeader + "\n5,1,2,-3,0,a\n":                                  "amount",
		traceHeader + "\n5,1,2,3,0\n":                                     "number of fields",
		`"at_us,payer",payee,amount,validator,purchase` + "\n1,1,1,1,1\n": "starts with",
	} {
		if _, err := ReadTrace(strings.NewReader(text), 4); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %q", text, err, want)
		}
	}
}

func FuzzReadTrace(f *testing.F) {
	f.Add(sampleTrace)
	f.Fuzz(func(t *testing.T, text string) {
		trace, err := ReadTrace(strings.NewReader(text), 3)
		if err != nil {
			return
		}
		for row := range trace.Rows {
			if row.Validator >= 3 || row.First > row.At || row.Rows == 0 {
				t.Fatalf("%+v", row)
			}
		}
	})
}
