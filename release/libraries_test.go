package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const payee = "0x00000000000000000000000000000000000000aa"

// firstBlock returns the first block of code in a language on a page of the repository.
func firstBlock(page, language string) string {
	return regexp.MustCompile("(?s)```" + language + "\n(.*?)```").FindStringSubmatch(read(filepath.Join(repository, page)))[1]
}

// startDevnet runs the released kestrel until the test ends, and returns a validator's URL and a key file with money.
func startDevnet(t *testing.T) (url, keyFile string) {
	dir := t.TempDir()
	devnet := exec.CommandContext(t.Context(), releasedFile("kestrel-[0-9]*"), "devnet", "--json", "--validators", "1", "--readers", "0", "--dir", dir+"/net")
	devnet.Stderr, devnet.Cancel = t.Output(), func() error { return devnet.Process.Signal(os.Interrupt) }
	printed := must(devnet.StdoutPipe())
	if err := devnet.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = devnet.Wait() })
	var network struct{ Validators []string }
	if err := json.NewDecoder(printed).Decode(&network); err != nil {
		t.Fatal(err)
	}
	return network.Validators[0], dir + "/net/keys/account-0.key"
}

func save(t *testing.T, path, text string) {
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
}

func TestTheGoClientWorksFromAnotherModule(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	shell(t, dir, firstBlock("client/README.md", "sh"), "KESTREL="+repository)
	save(t, dir+"/main.go", firstBlock("client/README.md", "go"))
	linked := shell(t, dir, "CGO_ENABLED=0 go build && go version -m wallet && cat go.mod")
	if heavy := regexp.MustCompile(`.*(go-ethereum|pebble|pion|prometheus).*`).FindString(linked); heavy != "" {
		t.Errorf("the client pulls in %s", heavy)
	}
	url, keyFile := startDevnet(t)
	if printed := shell(t, dir, strings.Join([]string{"./wallet", url, keyFile, payee}, " ")); printed != "paid 3.00\n" {
		t.Errorf("the program printed %q", printed)
	}
}

func TestThePackedSDKWorksInAnEmptyProject(t *testing.T) {
	t.Parallel()
	clone, dir := copyOf(t, "sdk/typescript"), t.TempDir()
	shell(t, dir, "npm init --yes\n"+firstBlock("sdk/typescript/README.md", "sh"),
		"KESTREL="+clone, "npm_config_loglevel=error", "npm_config_audit=false", "npm_config_fund=false", "npm_config_prefer_offline=true")
	// The project must not need the clone. The test keeps only its compiler.
	shell(t, clone, "mv sdk/typescript/node_modules . && rm -r sdk")

	save(t, dir+"/pay.mts", `
		import { Client, Key, parseAmount } from "@kestrel/sdk";
		export async function pay(url: string, seed: string, payee: string): Promise<string> {
			const kestrel = await Client.connect({ urls: [url] });
			const key = Key.fromSeed(seed);
			const receipt = await kestrel.pay(key, kestrel.prepare({ payer: key.address, payee, amount: parseAmount("3") }), { level: "final" });
			kestrel.close();
			return receipt.outcome;
		}`)
	save(t, dir+"/main.cjs", `
		require("@kestrel/sdk");
		const [url, keyFile, payee] = process.argv.slice(2);
		import("./pay.mjs").then(({ pay }) => pay(url, require("fs").readFileSync(keyFile, "utf8").trim(), payee)).then(console.log);`)
	shell(t, dir, clone+"/node_modules/.bin/tsc --strict --module nodenext --target es2022 pay.mts")
	url, keyFile := startDevnet(t)
	if printed := shell(t, dir, strings.Join([]string{"node main.cjs", url, keyFile, payee}, " ")); printed != "paid\n" {
		t.Errorf("the program printed %q", printed)
	}
}
