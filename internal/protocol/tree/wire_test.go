package tree_test

import (
	"slices"
	"strconv"
	"time"

	"kestrel/internal/lab/netem"
	"kestrel/internal/protocol/tree"
)

// A wire is one link, with the server's side of the protocol.
type wire struct {
	link           tree.Link
	client, server *host
	processes      map[*host]*process
	due            map[*host]time.Duration // of the last message to each end
	cut            bool

	seat   tree.Seat
	cursor uint64
	pings  int
	told   time.Duration
	read   time.Duration // until when the client is decoding what came before
	frozen uint64        // the head that a withholding server admits to
}

func (h *host) perform(action tree.Action) {
	w, to := h.world, h.uplinks[action.Link]
	switch action.Verb {
	case tree.Dial:
		w.dials++
		index, _ := strconv.Atoi(action.URL)
		h.dial(action.Link, w.hosts[index])
	case tree.Ping:
		echo := h.clock()
		to.send(h, func() { to.answerPing(echo) })
	case tree.Follow:
		if action.Need == tree.Urgent && h.node.Upstream() != 0 {
			w.races++
		}
		head := h.head
		to.send(h, func() { to.answerFollow(head, action.Need) })
	case tree.Unfollow:
		to.send(h, to.unseat)
	case tree.Close:
		to.close(h)
	}
}

func (h *host) dial(link tree.Link, server *host) {
	w := h.world
	c := &wire{link: link, client: h, server: server, due: map[*host]time.Duration{},
		processes: map[*host]*process{h: h.process, server: server.process}}
	h.uplinks[link] = c
	roundTrip := netem.RoundTrip(h.region, server.region)
	if server.process == nil {
		w.after(roundTrip, func() { h.do(c.processes[h], c.closedByServer) })
		return
	}
	c.due[server] = w.now + roundTrip*3/2
	c.send(h, func() {
		if len(server.sessions) >= server.capacity.Links {
			urls := server.referrals()
			c.send(server, func() { h.node.Referred(h.clock(), urls); c.closedByServer() })
			return
		}
		server.sessions = append(server.sessions, c)
		c.send(server, func() { h.node.Connected(link) })
		c.beat()
	})
}

func (c *wire) send(from *host, receive func()) {
	to := c.other(from)
	c.carry(from, 0, func() { to.do(c.processes[to], receive) })
}

func (c *wire) other(end *host) *host {
	if end == c.server {
		return c.client
	}
	return c.server
}

// carry delivers in order: the partial block with this seq, or with 0 a small message. Across a partition the link goes quiet, and both ends give it up later.
func (c *wire) carry(from *host, seq uint64, arrive func()) {
	w, to := from.world, c.other(from)
	if from.side != to.side && !c.cut {
		c.sever()
	}
	if c.cut {
		return
	}
	delay := netem.RoundTrip(from.region, to.region)/2 + from.late + time.Duration(w.random.IntN(3))*ms
	c.due[to] = max(c.due[to], w.now+from.transmit(seq)+delay)
	w.after(c.due[to]-w.now, arrive)
}

func (c *wire) sever() {
	c.cut = true
	c.client.world.after(linkSilence, func() {
		c.server.do(c.processes[c.server], c.closedByClient)
		c.client.do(c.processes[c.client], c.closedByServer)
	})
}

func (c *wire) close(by *host) {
	if by == c.client {
		delete(by.uplinks, c.link)
		c.send(by, c.closedByClient)
	} else {
		c.closedByClient()
		c.send(by, c.closedByServer)
	}
}

func (c *wire) closedByServer() {
	delete(c.client.uplinks, c.link)
	c.client.node.Closed(c.client.clock(), c.link)
}

func (c *wire) closedByClient() {
	c.unseat()
	c.server.sessions = slices.DeleteFunc(c.server.sessions, func(other *wire) bool { return other == c })
}

func (c *wire) open() bool { return slices.Contains(c.server.sessions, c) }

func (c *wire) beat() {
	w, server := c.server.world, c.server
	if !c.open() {
		return
	}
	if client := c.processes[c.client]; client.pausedAt != 0 && w.now-client.pausedAt > linkSilence {
		c.close(server)
		return
	}
	if w.now-c.told >= tree.Heartbeat {
		c.tell(0)
		c.pump()
	}
	w.after(c.told+tree.Heartbeat-w.now, func() {
		if p := c.processes[server]; p == server.process && p.pausedAt == 0 {
			c.beat() // the server's pump does not step its tree.Node
			return
		}
		w.after(linkSilence, func() {
			if p := c.processes[server]; p.pausedAt != 0 {
				c.client.do(c.processes[c.client], c.closedByServer)
				server.do(p, c.closedByClient)
			}
		})
		server.do(c.processes[server], c.beat)
	})
}

func (c *wire) answerPing(echo time.Duration) {
	if !c.open() {
		return
	}
	c.tell(echo)
	if c.pings%10 == 0 {
		urls := c.server.referrals()
		c.send(c.server, func() { c.client.node.Referred(c.client.clock(), urls) })
	}
	c.pings++
}

func (c *wire) answerFollow(head uint64, need tree.Need) {
	server, client := c.server, c.client
	if !c.open() {
		return
	}
	granted := server.seats.Take(server.clock(), &c.seat, need)
	if server.seats.Taken() > server.capacity.Followers+server.capacity.Reserve+server.capacity.Spares {
		server.world.t.Fatalf("%s has %d followers", server, server.seats.Taken())
	}
	c.send(server, func() {
		if client.node.Answered(client.clock(), c.link, granted); granted {
			client.world.moves++
		}
	})
	c.cursor = head
	c.pump()
}

func (c *wire) unseat() { c.server.seats.Vacate(c.server.clock(), &c.seat) }

// shown returns how much of the chain the server lets this client see.
func (c *wire) shown() uint64 {
	switch server := c.server; server.conduct {
	case withholding:
		if c.frozen == 0 {
			c.frozen = server.head
		}
		return c.frozen
	case dripping:
		return max(server.head, 10) - 10
	default:
		return server.head
	}
}

func (c *wire) pump() {
	client, forged := c.client, c.server.conduct == forging
	for ; c.seat.Taken() && c.cursor < max(c.shown(), c.server.executing); c.cursor++ {
		seq := c.cursor + 1
		take := func() {
			switch {
			case !client.node.Follows(c.link) || seq <= client.head:
			case forged:
				client.node.Lied(client.clock(), c.link)
			case seq > client.head+1:
				client.world.t.Fatalf("%s has %d, and was sent %d", client, client.head, seq)
			default:
				client.execute(seq)
			}
		}
		c.carry(c.server, seq, func() { c.decode(seq, take) })
	}
}

func (c *wire) tell(echo time.Duration) {
	w, server := c.server.world, c.server
	status := tree.Status{
		Clock: server.clock(), Echo: echo, Head: w.progress(c.shown()).Head,
		Age: server.view.Age(server.clock()), Path: server.view.Path, Cost: server.view.Cost, Slow: server.view.Slow,
	}
	status.Room, status.Spare = server.seats.Offer(server.clock(), c.seat)
	if server.validator {
		status.Age, status.Path = 0, []tree.ID{server.id}
		if w.now-server.advanced > validatorPatience || server.diskStuck {
			status.Age = tree.MaxAge
		}
	}
	if server.conduct != honest {
		status.Age, status.Cost = 0, 0
	}
	if echo == 0 {
		c.told = w.now
	} else {
		status.Vacancy = server.view.Vacancy
	}
	c.carry(server, 0, func() {
		c.client.hear(c.processes[c.client], func(at time.Duration) { c.client.node.Heard(at, c.link, status) })
	})
}

func (h *host) referrals() (urls []string) {
	if !h.validator {
		urls = h.node.Referrals(h.clock())
	}
	for _, i := range h.world.random.Perm(len(h.sessions)) {
		urls = append(urls, h.sessions[i].client.url())
	}
	return urls[:min(len(urls), 12)]
}
