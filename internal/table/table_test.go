package table

import (
	"encoding/csv"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"golang.org/x/text/encoding/unicode"

	"kestrel/chain"
)

var (
	payroll  = Layout{Amount: "amount", Reference: "reference", Currency: "EUR"}
	ann, bob = chain.Address{0xab, 0xcd}, chain.Address{0xef, 0xfe}
	expand   = strings.NewReplacer("ANN", ann.String(), "BOB", bob.String(), "UPPER", strings.ToUpper(ann.String())).Replace
)

func sameEntry(a, b Row) bool { a.Line, a.unchecked = b.Line, b.unchecked; return a == b }

var spellings = map[string]string{
	"clean":           "address,amount,reference\nANN,1250.50,Müller\nBOB,2000,\n",
	"byte order mark": "\ufeffaddress,amount,reference\r\nANN,1250.50,Müller\r\nBOB,2000,",
	"old Macintosh":   "address,amount,reference\rANN,1250.50,Mu\u0308ller\rBOB,2000,\r",
	"German":          "sep=;\nGehalt \"Januar\";;\n;;\nAddress;AMOUNT ;Reference\nANN;1.250,50 €;Müller\n;;\n  \nBOB;2.000;\n;;\n",
	"French":          "address;amount;reference\nANN;1\u202f250,5;Müller\nBOB;2\u00a0000 EUR;\n",
	"English":         "address, amount, reference\nUPPER, \"€1,250.50\", Müller\nBOB, \"2,000\",\n",
	"tabs, reordered": "reference\tname\tamount\taddress\t\nMüller\t\t1250.50\tANN\t\n\tB\t2000\tBOB\t\n",
	"other columns":   "address,amount,currency,reference,home\nANN,1250.50,eur,Müller,\"1, Main St\nBonn\"\nBOB,2000,,,\n",
	"exponents":       "address,amount,reference\nANN,1.2505E3,Müller\nBOB,2.000e3,\n",
}

func TestEverySpellingGivesTheSameRows(t *testing.T) {
	check := func(name, text string) {
		rows, err := Read(iotest.OneByteReader(strings.NewReader(text)), payroll)
		if err != nil || !slices.EqualFunc(rows, []Row{{Address: ann, Amount: 1250_500000, Reference: "Müller"}, {Address: bob, Amount: 2000 * chain.Unit}}, sameEntry) {
			t.Errorf("%s: got %v, %v", name, rows, err)
		}
	}
	for name, text := range spellings {
		check(name, expand(text))
	}
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(expand(spellings["tabs, reordered"]))
	check("Excel's Unicode text", wide)
}

func TestADoubtfulFileIsRefusedWithItsCause(t *testing.T) {
	const commas, semicolons = "address,amount,reference\n", "title\n\naddress;amount;reference\n"
	for text, want := range map[string]string{
		"":                                    "the file is empty",
		"address,amount,ref\n":                "no column is named reference",
		"ANN,1,x\n":                           "no column is named address or amount or reference",
		"ANN,1,x\n" + commas + "BOB,1,y":      "line 1: a row stands above the header",
		"address,amount,Amount,reference\n":   "two columns are named amount",
		commas + "ANN,12,50,\n":               "line 2: it has 4 cells",
		commas + "ANN,12":                     "line 2: it has only 2",
		commas + "ANN,1,\"x\nBOB,2,y\n":       "line 2: extraneous or missing \"",
		commas + "ANN,\"1,250\",x":            `line 2: the amount "1,250" may mean 1.25 or 1250.00`,
		semicolons + "BOB;7;x\nANN;1.250;x":   `line 5: the amount "1.250" may mean`,
		commas + "BOB,\"7,5\",x\nANN,1.250,x": `line 3: the amount "1.250" may mean`,
		commas + "ANN,$5,x":                   `"$5" is not an amount`,
		commas + "ANN,-5,x":                   "is not an amount",
		commas + "ANN,12 50,x":                "is not an amount",
		commas + "ANN,0.0000001,x":            "is not an amount",
		commas + "ANN,1.23457E+11,x":          "is not an amount",
		commas + "ANN,18446744073710,x":       "is not an amount",
		commas + "ANN,1,x\nTotal,1,":          `line 3: "Total" is not an address`,
		commas + "ANN,1,M\xfcller":            "not in UTF-8",
		commas + "ANN,1,\"a\nb\"":             "line breaks",
	} {
		if rows, err := Read(strings.NewReader(expand(text)), payroll); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, %v, want %q", text, rows, err, want)
		}
	}
}

// Whatever is read reads the same when it is written out plainly.
func FuzzRead(f *testing.F) {
	for _, text := range spellings {
		f.Add(expand(text))
	}
	f.Fuzz(func(t *testing.T, text string) {
		rows, err := Read(strings.NewReader(text), payroll)
		if err != nil {
			return
		}
		records := [][]string{{"address", "amount", "reference"}}
		for _, row := range rows {
			records = append(records, []string{row.Address.String(), row.Amount.String(), row.Reference})
		}
		var plain strings.Builder
		if err := csv.NewWriter(&plain).WriteAll(records); err != nil {
			t.Fatal(err)
		}
		if again, err := Read(strings.NewReader(plain.String()), payroll); err != nil || !slices.EqualFunc(rows, again, sameEntry) {
			t.Fatalf("read %v, and then %v, %v", rows, again, err)
		}
	})
}

func TestNoRowIsMisreadOrLeftOut(t *testing.T) {
	for text, want := range map[string]string{
		"address,amount,reference\nBOB,950 €,x\nANN,1.250 €,y":               `line 3: the amount "1.250 €" may mean`,
		"address\tamount\treference\tnote\nANN\t1\tx\t\"\nBOB\t2\ty\t\"\n":   "line 2: a quotation mark",
		"address;amount;reference\nBOB;99.50;x\nANN;2.400 €;y":               `line 3: the amount "2.400 €" may mean`,
		"address,amount,reference\nANN,1.23E+05,x":                           "write it in full",
		"address,amount,Ccy,reference\nBOB,400000,JPY,y":                     `its currency is "JPY"`,
		"note,address,amount,reference\n\",ANN,1,x\n\",BOB,2,y\n":            "line 2: a quotation mark",
		"address,amount,Currency,reference\nANN,1,EUR,x\nBOB,400000,JPY,y\n": `line 3: its currency is "JPY", but the chain's is EUR`,
	} {
		if rows, err := Read(strings.NewReader(expand(text)), payroll); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, %v, want %q", text, rows, err, want)
		}
	}
}

func TestNoStrayDecimalMultipliesAnAmount(t *testing.T) {
	for _, separator := range []string{";", ",", "\t"} {
		for _, other := range []string{"9.50", "9,50", "1009.50", "1 009,50"} {
			for cell, want := range map[string]chain.Amount{"12,500": 0, "12.500": 0, "1 234,500": 1234_500000, "1'234.500": 1234_500000} {
				text := strings.ReplaceAll("address|amount|reference\nANN|\""+cell+"\"|x\nBOB|\""+other+"\"|y", "|", separator)
				if rows, err := Read(strings.NewReader(expand(text)), payroll); (err != nil) != (want == 0) || err == nil && rows[0].Amount != want {
					t.Errorf("%q: got %v, %v", text, rows, err)
				}
			}
		}
	}
}

func TestASpreadsheetsScientificFormatIsRefused(t *testing.T) {
	for _, cell := range []string{"1E+04", "1.2E+04", "1.235E+04", "12.3E+3", "1.23e+04", "1.2E+00"} {
		if rows, err := Read(strings.NewReader(expand("address,amount,reference\nANN,"+cell+",x")), payroll); err == nil {
			t.Errorf("%s gave %v", cell, rows)
		}
	}
}

func TestThreeDigitsAreDecimalsInACurrencyThatHasThree(t *testing.T) {
	dinars := Layout{Amount: "amount", Currency: "KWD"}
	if rows, err := Read(strings.NewReader(expand("address;amount\nANN;2.400\nBOB;0.500")), dinars); err != nil || rows[0].Amount != 2_400_000 {
		t.Errorf("got %v, %v", rows, err)
	}
	if rows, err := Read(strings.NewReader(expand("address;amount\nANN;2.400\nBOB;7,5")), dinars); err == nil {
		t.Errorf("a stray comma gave %v", rows)
	}
}

func TestAFileInAnotherEncodingIsRefusedForThat(t *testing.T) {
	unmarked, _ := unicode.UTF16(unicode.LittleEndian, unicode.IgnoreBOM).NewEncoder().String(expand(spellings["clean"]))
	for name, text := range map[string]string{
		"a euro sign":           "address;amount;reference\nANN;1.250,50 \x80;x",
		"a no-break space":      "address;amount;reference\nANN;1\xa0250,50;x",
		"beside an address":     "address;amount;reference\nANN\xa0;1;x",
		"a currency":            "address;amount;reference;currency\nANN;1;x;\x80",
		"beside a column name":  "address\xa0;amount;reference\nANN;1;x",
		"UTF-16 without a mark": unmarked,
		"a workbook":            "PK\x03\x04\x14\x00\x06\x00",
	} {
		if _, err := Read(strings.NewReader(expand(text)), payroll); err == nil || !strings.Contains(err.Error(), "CSV UTF-8") {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestOnlyMixedCaseIsAChecksum(t *testing.T) {
	rows, err := Read(strings.NewReader(expand("address\nANN\nUPPER\n"+strings.ToLower(bob.String()))), Layout{})
	if got := Unchecked(rows); err != nil || !slices.Equal(got, []chain.Address{ann, bob}) {
		t.Error(got, err)
	}
}
