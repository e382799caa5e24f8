//go:build cgo

// Kestrel-pkcs11 loads the library of a hardware security module for kestrel and kestreld, which start it themselves. See docs/hsm.md.
package main

import (
	"encoding/json"
	"fmt"
	"os"
	"runtime"

	"kestrel/internal/hsm"
	"kestrel/internal/version"
)

func main() {
	if len(os.Args) > 1 {
		fmt.Printf("%s %s\nkestrel and kestreld start this program for a key in an HSM. It has no commands of its own.\n", hsm.Helper, version.Current())
		return
	}
	runtime.LockOSThread() // Some libraries keep a session with its thread.
	var t token
	defer t.close()
	requests, answers := json.NewDecoder(os.Stdin), json.NewEncoder(os.NewFile(hsm.AnswersFile, "answers"))
	for {
		var request hsm.Request
		if requests.Decode(&request) != nil {
			return
		}
		answer, err := t.serve(&request)
		if err != nil {
			answer.Error = err.Error()
		}
		if answers.Encode(answer) != nil {
			return
		}
	}
}
