package keyfile

import (
	"strings"
	"testing"
)

func TestAnErrorDoesNotRepeatAPIN(t *testing.T) {
	if _, err := Load("pkcs11:object=v?pin-value=hush1234"); err == nil || strings.Contains(err.Error(), "hush") {
		t.Errorf("got %v", err)
	}
}
