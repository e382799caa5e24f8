package chain

import "testing"

func TestOnlyWhatAnActCanChangeIsASubject(t *testing.T) {
	issuer := NewKey([32]byte{1}).Public().Address()
	for text, want := range map[string]string{
		"money of " + issuer.String(): MoneySubject(issuer),
		"cap of " + issuer.String():   (&SetCap{Issuer: issuer}).Subject(),
		MoneySubject(issuer):          MoneySubject(issuer),
		"operators":                   "operators",
		"Money of " + issuer.String(): "",
		MoneySubject(issuer) + " ":    "",
		"money of 0x12":               "",
		"operator":                    "",
		"restart":                     "",
		"":                            "",
	} {
		if got, err := ParseSubject(text); got != want || (err == nil) != (want != "") {
			t.Errorf("%q is read as %q, with the error %v", text, got, err)
		}
	}
}
