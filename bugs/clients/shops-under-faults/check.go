// The checker.
package main

import (
	"fmt"
	"maps"
	"slices"

	"kestrel/api"
	"kestrel/chain"
)

// A record holds what one shop was paid on the final chain, in order, and what it did and was told.
type record struct {
	name     string
	payments []api.Receipt
	tickets  []ticket
	heard    map[chain.Level][]Got
	told
}

type ticket struct {
	Action    string
	Reference string
	ID        chain.ID
}

func (r *record) problems() (all []string) {
	report := func(format string, a ...any) { all = append(all, r.name+": "+fmt.Sprintf(format, a...)) }
	for _, complaint := range r.exits {
		report("the shop exited: %q", complaint)
	}
	r.checkOrders(report)
	for _, level := range levels {
		r.checkWebhooks(level, report)
	}
	return all
}

// checkOrders wants the first payment of each order served, and every other marked for a refund.
func (r *record) checkOrders(report func(string, ...any)) {
	due, served, paid := map[ticket]int{}, map[string]chain.Request{}, map[chain.Request]bool{}
	for _, p := range r.payments {
		action := "refund"
		for _, request := range r.requests[p.Reference] {
			if !request.PaidBy(&p.Receipt) {
				continue
			}
			paid[request] = true
			if first, ok := served[p.Reference]; !ok {
				action, served[p.Reference] = "serve", request
			} else if first != request {
				report("%s got a new request, although it was paid", p.Reference)
			}
		}
		due[ticket{action, p.Reference, p.ID}]++
	}
	for _, t := range r.tickets {
		if due[t]--; due[t] < 0 {
			report("the ticket %v is one too many", t)
		}
	}
	for t, count := range due {
		if count > 0 {
			report("the ticket %v is missing", t)
		}
	}
	for order := range r.paidAlready {
		if _, ok := served[order]; !ok {
			report("%s was called paid, and is not", order)
		}
	}
	for answer := range r.indexSaid {
		if answer.paid != paid[answer.request] {
			report("the index was wrong about %s, of which it said paid=%v", answer.request.Reference, answer.paid)
		}
	}
}

// checkWebhooks follows the rules of docs/webhooks.md. A restore may lose the revocation of a provisional message, so that is not asked for.
func (r *record) checkWebhooks(level chain.Level, report func(string, ...any)) {
	latest := map[chain.ID]Got{}
	for _, g := range r.heard[level] {
		id := g.Hook.PaymentID()
		earlier, ok := latest[id]
		if ok && level != chain.Provisional && earlier.ID != g.ID {
			report("payment %v has two messages at %v", id, level)
		}
		if g.Hook.Sequence >= earlier.Hook.Sequence {
			latest[id] = g
		}
	}
	for _, p := range r.payments {
		if said := latest[p.ID].Hook.Payment; said == nil || said.Amount != p.Amount || said.Reference != p.Reference {
			report("payment %v of %s in partial block %d was not announced at %v", p.ID, p.Reference, p.Seq, level)
		}
		delete(latest, p.ID)
	}
	for id := range latest {
		if level != chain.Provisional {
			report("payment %v was announced at %v, and is not in the chain", id, level)
		}
	}
}

// checkTheChecker plants mistakes in copies of a sound record.
func (r *record) checkTheChecker() error {
	i := slices.IndexFunc(r.tickets, func(t ticket) bool { return t.Action == "serve" })
	if i < 0 {
		return fmt.Errorf("the shop in %s has served nobody", r.name)
	}
	served := r.tickets[i]
	for name, plant := range map[string]func(c *record){
		"a missed order":      func(c *record) { c.tickets = slices.Delete(c.tickets, i, i+1) },
		"a double":            func(c *record) { c.tickets = append(c.tickets, served) },
		"an unpaid order":     func(c *record) { c.tickets = append(c.tickets, ticket{"serve", "unpaid", chain.ID{}}) },
		"a refund for a sale": func(c *record) { c.tickets[i].Action = "refund" },
		"a message of two ids": func(c *record) {
			c.heard[chain.Final] = append(c.heard[chain.Final], Got{Hook: c.heard[chain.Final][0].Hook})
		},
		"a missed webhook": func(c *record) {
			c.heard[chain.Final] = slices.DeleteFunc(c.heard[chain.Final], func(g Got) bool { return g.Hook.PaymentID() == served.ID })
		},
	} {
		c := *r
		c.tickets, c.heard = slices.Clone(r.tickets), maps.Clone(r.heard)
		c.heard[chain.Final] = slices.Clone(r.heard[chain.Final])
		if plant(&c); len(c.problems()) == 0 {
			return fmt.Errorf("the checker overlooks %s", name)
		}
	}
	return nil
}

func (r *record) summary() string {
	actions := map[string]int{}
	for _, t := range r.tickets {
		actions[t.Action]++
	}
	return fmt.Sprintf("%s served %d of %d orders, owes %d refunds, held %d", r.name, actions["serve"], len(r.requests), actions["refund"], r.holds)
}
