package main

import (
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// What can delay, drop or redate a node's traffic, or is only there to draw, has no place in the program that holds a validator's key.
func TestKestreldHoldsNoneOfTheLab(t *testing.T) {
	listed, err := exec.Command("go", "list", "-deps", ".").Output()
	if err != nil || !strings.Contains(string(listed), "kestrel/internal/node/validator\n") {
		t.Fatalf("go list: %v\n%s", err, listed)
	}
	unwanted := regexp.MustCompile(`(?m)^(kestrel/internal/lab/.*|.*/(netem|memnet)|gonum\.org/.*|.*/go-fonts/.*|testing|pgregory\.net/rapid)$`)
	for _, name := range unwanted.FindAllString(string(listed), -1) {
		t.Errorf("kestreld links %s", name)
	}
}
