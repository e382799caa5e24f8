package main

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// An office has the released programs in its PATH, and a SoftHSM token with the PIN in the file pin.
type office struct {
	t            *testing.T
	dir, library string
}

const officePrelude = `
	field() { sed -E 's/.*"'$1'":"([^"]*)".*/\1/'; }
	uri() { echo "pkcs11:token=treasury;object=$1?module-path=$LIBRARY&pin-source=${2:-pin}"; }
`

func newOffice(t *testing.T) *office {
	o := &office{t, t.TempDir(), os.Getenv("KESTREL_TEST_SOFTHSM")}
	if o.library == "" {
		t.Skip("set KESTREL_TEST_SOFTHSM to the path of SoftHSM's library")
	}
	t.Parallel()
	for _, name := range []string{"kestrel", "kestreld", "kestrel-pkcs11"} {
		o.run("mkdir -p bin && ln -s " + releasedFile(name+"-[0-9]*") + " bin/" + name)
	}
	o.run(`
		mkdir tokens && echo "directories.tokendir = $PWD/tokens" > softhsm.conf
		for token in treasury other; do softhsm2-util --init-token --free --label $token --pin hush1234 --so-pin 87654321; done
		umask 077 && echo hush1234 > pin && echo hush4321 > wrong && touch empty`)
	return o
}

func (o *office) run(script string) string {
	o.t.Helper()
	return shell(o.t, o.dir, officePrelude+script, "SOFTHSM2_CONF="+o.dir+"/softhsm.conf", "PATH="+o.dir+"/bin:"+os.Getenv("PATH"), "LIBRARY="+o.library)
}

// importKey puts a key into the token with the vendor's tool.
func (o *office) importKey(label string, key any) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err == nil {
		err = os.WriteFile(o.dir+"/key.pem", pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), 0o600)
	}
	if err != nil {
		o.t.Fatal(err)
	}
	o.run(fmt.Sprintf("softhsm2-util --import key.pem --token treasury --pin hush1234 --label %s --id %[1]x", label))
}

func TestKeysInAnHSMGovernIssuePayAndFreeze(t *testing.T) {
	o := newOffice(t)
	steps := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(read(repository+"/docs/hsm.md"), -1)
	name, makeKey, sign := strings.Replace(steps[0][1], "/usr/lib/softhsm/libsofthsm2.so", o.library+"&pin-source=pin", 1), steps[1][1], steps[2][1]
	o.run(name + makeKey + `
		kestrel key new "$(uri issuer)" && kestrel key new --p256 "$(uri shop)" && kestreld key new "$(uri officer)"
		printf 'address,balance\n` + payee + `,0\n' > accounts.csv
		kestreld genesis genesis --name hsm --accounts accounts.csv --currency EUR \
			--validators "$(kestreld key new validator.key --json | field public_key)" --operators "$(kestreld key show operator.key --json | field public_key)"`)
	api, peer := freeAddresses()
	validator := exec.CommandContext(t.Context(), o.dir+"/bin/kestreld", "validator", "--genesis", "genesis", "--data", "data", "--key", "validator.key",
		"--runtime-dir", "run", "--listen", api, "--peer-listen", peer, "--peers", peer)
	validator.Dir, validator.Stderr = o.dir, t.Output()
	if err := validator.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = validator.Wait() })
	printed := o.run(`
		export KESTREL_NODE=http://` + api + `
		kestreld resume --first --data data --timeout 5m
		submit() { kestreld act submit change.act && rm change.act; }
		as() { kestreld act sign change.act --key "$(uri $1)" --yes && submit; }
		kestreld act draft cap "$(uri issuer)" 100.00 --out change.act
		` + sign + `submit
		kestreld act draft compliance "$(kestreld key show "$(uri officer)" --json | field public_key)" --out change.act
		as operator
		kestreld act draft issue 50.00 --issuer "$(uri issuer)" --reference wire --out change.act
		as issuer
		kestrel pay --to "$(uri shop)" --amount 20.00 --key "$(uri issuer)"
		kestrel pay --to ` + payee + ` --amount 7.00 --new-payees --key "$(uri shop)"
		kestreld act draft freeze "$(uri shop)" --case court --out change.act
		as officer
		kestrel balance "$(uri shop)"`)
	if balance := printed[strings.LastIndex(printed, "\n13.00")+1:]; !strings.HasPrefix(balance, "13.00") || !strings.Contains(balance, "frozen") {
		t.Errorf("the commands printed\n%s", printed)
	}
}

func TestMistakesAboutAnHSMAreExplainedWithoutThePIN(t *testing.T) {
	o := newOffice(t)
	o.run(`
		kestrel key new "$(uri 'twin;id=%01')" && kestrel key new "$(uri 'twin;id=%02')" && kestrel key new --p256 "$(uri shop)"
		printf 'address,balance\n` + payee + `,0\n' > accounts.csv
		kestrel genesis genesis --name hsm --accounts accounts.csv \
			--validators "$(kestrel key new validator.key --json | field public_key)" --operators "$(kestrel key new "$(uri operator)" --json | field public_key)"
		kestrel act draft end --genesis genesis --out change.act && cp change.act unsigned.act
		kestrel key show "$(uri 'twin;id=%02' absent)"`)
	exchange, _ := ecdh.X25519().NewPrivateKey(make([]byte, 32))
	o.importKey("x25519", exchange)
	o.importKey("ed25519", ed25519.NewKeyFromSeed(make([]byte, 32)))
	o.run(`kestrel key show "$(uri ed25519)"`)
	const sign = "kestrel act sign change.act --yes --key "
	for command, want := range map[string]string{
		sign + `"$(uri operator wrong)"`:                             "the PIN is wrong",
		sign + `"$(uri operator empty)"`:                             "the PIN is empty",
		sign + `"$(uri operator hush1234)"`:                          "pin-source must name a file",
		sign + `"$(uri operator)&pin-value=hush1234"`:                "other users could see",
		sign + `"$(uri nobody)"`:                                     "no such public key",
		sign + `"$(uri twin)"`:                                       "several keys",
		sign + `"$(uri shop)"`:                                       "this one is P-256",
		sign + `"pkcs11:object=operator?module-path=$LIBRARY"`:       "and matches 2",
		sign + `"pkcs11:object=operator?module-path=$PWD/absent.so"`: "cannot be loaded",
		`kestrel key show "$(uri x25519)"`:                           "neither Ed25519 nor P-256",
		`kestrel key new "$(uri operator)"`:                          "such a key already",
		`PATH= bin/` + sign + `"$(uri operator)"`:                    "needs the program kestrel-pkcs11",
	} {
		if printed := o.run("if " + command + " 2>&1; then exit 1; fi; cmp change.act unsigned.act"); !strings.Contains(printed, want) || strings.Contains(printed, "hush") {
			t.Errorf("%s printed\n%s", command, printed)
		}
	}
}
