package main

import (
	"testing"
	"time"

	"kestrel/chain"
	"kestrel/internal/lab/exampletest"
	"kestrel/internal/lab/memnet"
)

func TestAPayrollThatIsKilledHalfwayPaysEverybodyOnce(t *testing.T) {
	name := time.Now().UTC().Format("wages-2006-01")
	memnet.Test(t, func(t *testing.T) {
		network := exampletest.Start(t)
		employer, killed := network.AccountKeys[0], network.After(0)
		if _, err := payStaff(t.Context(), killed, employer, name, func(done int) {
			if done == staff/2 {
				go killed.Close()
			}
		}); err == nil {
			t.Fatal("the first run was not cut off")
		}
		if paidNow, err := payStaff(t.Context(), network.After(7*24*time.Hour), employer, name, func(int) {}); err != nil || paidNow > staff/2 {
			t.Fatalf("the second run paid %d, and ended with %v", paidNow, err)
		}
		for number := range staff {
			if _, balance, _ := network.Nodes[0].Standing(employee(number), chain.Final); balance != wage {
				t.Fatalf("employee %d has %v", number, balance)
			}
		}
	})
}
