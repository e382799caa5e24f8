package table

import "testing"

func TestDefusedTextHoldsNoFormula(t *testing.T) {
	for _, harmless := range []string{"", "café", "#17", "1+1", "注文 17"} {
		if got := Defuse(harmless); got != harmless {
			t.Errorf("%q became %q", harmless, got)
		}
	}
	for split, want := range map[string]string{"x;=1+1;": "x;'=1+1;", `;"=1`: `;'"=1`, "a; b,-1": "a; b,'-1", "a,-1": "a,-1"} {
		if got := Defuse(split); got != want {
			t.Errorf("%q became %q", split, got)
		}
	}
	for _, formula := range []string{"=1+1", " -1", "'=1", "\u3000@SUM(A1)", "＝1+1", "\ufeff=1+1", "\u200b +1"} {
		if got := Defuse(formula); got != "'"+formula {
			t.Errorf("%+q became %+q", formula, got)
		}
	}
}
