package index_test

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"kestrel/api"
	"kestrel/chain"
	"kestrel/internal/access"
	"kestrel/internal/index"
)

// withAcme gives an index the group "acme", and tokens for that and for its first member.
func (f *fixture) withAcme(members ...int) func(*index.Config) {
	folder, text := f.t.TempDir(), "address\n"
	for _, member := range members {
		text += f.Address(member).String() + "\n"
	}
	must(0, os.WriteFile(filepath.Join(folder, "acme.csv"), []byte(text), 0o600))
	holders := filepath.Join(folder, "access.toml")
	writeAccess(f.t, holders, access.Entry{Name: "acme", Groups: []string{"acme"}}, access.Entry{Name: "member", Accounts: []chain.Address{f.Address(members[0])}})
	return func(c *index.Config) {
		c.Groups = must(access.OpenGroups(folder))
		c.Access = must(access.Open(holders, c.Groups))
	}
}

func (s *service) addAcmesEndpoint(level chain.Level) *receiver {
	r := s.f.newReceiver()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.endpoint = must(s.client("acme").CreateWebhook(s.f.t.Context(), api.WebhookEndpoint{URL: r.url, Group: "acme", Level: level}))
	return r
}

// expectPerMember checks the types of each account's messages, in the order of their arrival.
func (s *service) expectPerMember(r *receiver, want string) {
	s.f.t.Helper()
	s.drain(r)
	heard := map[int][]string{}
	for _, m := range r.messages() {
		member := slices.IndexFunc([]int{0, 1, 2, 3, 4}, func(i int) bool { return s.f.Address(i) == m.Account })
		heard[member] = append(heard[member], types([]request{m})...)
	}
	if fmt.Sprint(heard) != want {
		s.f.t.Errorf("the group's endpoint heard %v, not %s", heard, want)
	}
}

func TestAGroupsEndpointIsToldOnceForEachMemberInAPayment(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		s := f.start(f.withAcme(1, 2, 3)).catchUp()
		acme := s.addAcmesEndpoint(chain.Provisional)
		split := must(f.Purchase(0, 1, 100).WithSale(chain.Sale{Parts: []chain.Part{{Payee: f.Address(2), Amount: 1}, {Payee: f.Address(3), Amount: 10}}}))
		f.node.Propose(split, f.Purchase(0, 4, 1))
		s.drain(acme)
		f.node.Fork(0)
		f.node.Finalize(split)
		s.expectPerMember(acme, "map[1:[received revoked received] 2:[part_received revoked part_received] 3:[part_received revoked part_received]]")
	})
}

func TestAGroupWhoseFileWasMissingMissesNoPayment(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		s := f.start(f.withAcme(1)).catchUp()
		acme := s.addAcmesEndpoint(chain.Final)
		kept := f.node.Finalize(f.Purchase(0, 1, 1))
		f.node.Propose(f.Purchase(0, 1, 2))
		s.catchUp()
		must(0, s.stop())

		s = f.start().catchUp()
		f.node.Fork(kept.Header.Seq)
		f.node.Finalize(f.Purchase(0, 1, 3), f.Purchase(2, 0, 4))
		if listed := must(s.catchUp().client(token).Webhooks(t.Context())); !listed[0].Paused || listed[0].Group != "acme" {
			t.Errorf("without its group, the endpoint is %+v", listed[0])
		}
		must(0, s.stop())

		s = f.start(f.withLongMembers(1, 2))
		f.node.Finalize(f.Purchase(0, 1, 5))
		s.expectPerMember(acme, "map[1:[received received received] 2:[sent]]")
	})
}

func TestAGroupsEndpointFollowsItsFile(t *testing.T) {
	onSQLite(t, func(t *testing.T, f *fixture) {
		folder := t.TempDir()
		write := func(member int) {
			must(0, os.WriteFile(filepath.Join(folder, "acme.csv"), fmt.Appendf(nil, "address\n%v\n", f.Address(member)), 0o600))
		}
		write(1)
		groups := must(access.OpenGroups(folder))
		s := f.start(f.withAcme(1), func(c *index.Config) { c.Groups = groups }).catchUp()
		acme := s.addAcmesEndpoint(chain.Final)
		f.node.Finalize(f.Purchase(0, 1, 1), f.Purchase(0, 2, 1))
		s.catchUp()
		changed := groups.Changed()
		write(2)
		<-changed
		f.node.Finalize(f.Purchase(1, 0, 1), f.Purchase(2, 0, 1))
		s.expectPerMember(acme, "map[1:[received] 2:[sent]]")
	})
}

func TestAGroupsEndpointHearsOfRequestsAndIsOnlyItsOwners(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		s := f.start(f.withAcme(0)).catchUp()
		acme, member := s.addAcmesEndpoint(chain.Final), s.client("member")
		_, err := member.CreateWebhook(t.Context(), api.WebhookEndpoint{URL: acme.url, Group: "acme"})
		if err == nil || member.DeleteWebhook(t.Context(), acme.endpoint.ID) == nil || len(must(member.Webhooks(insisting(t.Context())))) > 0 {
			t.Error("a member's token reaches the group's endpoints")
		}
		if _, err := s.client(token).CreateWebhook(t.Context(), api.WebhookEndpoint{URL: acme.url, Group: "acme", Account: f.Address(0)}); err == nil {
			t.Error("an endpoint has both a group and an account")
		}
		must(0, member.WatchRequest(insisting(t.Context()), f.request(1)))
		f.Slot += 1000
		f.node.Finalize()
		s.expectPerMember(acme, "map[0:[request.expired]]")
	})
}

func TestAGroupsEndpointEarnsMoreRequestsAtOnce(t *testing.T) {
	onSQLite(t, func(_ *testing.T, f *fixture) {
		s := f.start(f.withAcme(1)).catchUp()
		acme := s.addAcmesEndpoint(chain.Final)
		var sales []chain.Purchase
		for i := range 200 {
			sales = append(sales, f.Purchase(0, 1, chain.Amount(1+i)))
		}
		f.node.Finalize(sales[:100]...)
		s.drain(acme)
		acme.answer(0)
		f.node.Finalize(sales[100:]...)
		acme.await(200)
		acme.answer(http.StatusOK)
		s.drain(acme)
	})
}

func TestAGroupWhoseFileWasMissingHearsOnceOfEachHoldAndRequestThatEnded(t *testing.T) {
	onBothDatabases(t, func(t *testing.T, f *fixture) {
		f.inLatestProtocol()
		s, till := f.start(f.withAcme(restaurant)).catchUp(), f.newReceiver()
		acme := s.addAcmesEndpoint(chain.Final)
		s.addEndpoint(till, f.Address(restaurant), chain.Final)
		passTime := func(purchases ...chain.Purchase) {
			f.node.Finalize(purchases...)
			for range 3 {
				f.Slot += 60
				f.node.Finalize()
				s.catchUp().drain(till)
			}
		}
		passTime(f.tab("before", 20), f.tab("meanwhile", 120), f.tab("afterwards", 200))
		paid, unpaid := f.request(1), f.request(2)
		paid.Payee, unpaid.Payee = f.Address(restaurant), f.Address(restaurant)
		must(0, s.client(token).WatchRequest(insisting(t.Context()), paid))
		must(0, s.client(token).WatchRequest(insisting(t.Context()), unpaid))
		s.drain(acme)
		must(0, s.stop())

		s = f.start()
		passTime(paid.Purchase(f.Address(guest)))
		must(0, s.stop())

		s = f.start(f.withAcme(restaurant))
		passTime()
		for name, r := range map[string]*receiver{"the group": acme, "the member": till} {
			s.drain(r)
			heard := map[string]int{}
			for _, m := range r.messages() {
				heard[m.Type]++
			}
			if fmt.Sprint(heard) != "map[hold.expired:3 hold.placed:3 payment.received:1 request.expired:1 request.paid:1]" {
				t.Errorf("the endpoint of %s heard %v", name, heard)
			}
		}
	})
}
