package devnet

import (
	"context"
	"errors"
	"os"
	"syscall"
	"time"

	"kestrel/api"
	"kestrel/internal/transport"
)

// Kill ends the nodes with SIGKILL, and returns when they are gone.
// Faults may overlap: a node starts again once each Kill has had its Restart.
func (n *Network) Kill(nodes ...*Node) error {
	return eachLocked(nodes, func(node *Node) error {
		node.kill()
		return nil
	})
}

// Reboot is Kill, and then empties the nodes' runtime folders, which a real host keeps in memory.
// Without Config.LoseUnsynced, writes that were not yet synced survive it, since they are in this machine's cache.
func (n *Network) Reboot(nodes ...*Node) error {
	return eachLocked(nodes, func(node *Node) error {
		if node.kill(); node.runtimeDir == "" {
			return nil
		}
		return os.RemoveAll(node.runtimeDir)
	})
}

// Wipe is Kill, and then empties the nodes' disks.
func (n *Network) Wipe(nodes ...*Node) error {
	n.lostDisks.Store(true)
	return eachLocked(nodes, func(node *Node) error {
		node.kill()
		return os.RemoveAll(node.data)
	})
}

// Rewind is Kill, and then gives the nodes the disks that Remember copied.
func (n *Network) Rewind(nodes ...*Node) error {
	n.lostDisks.Store(true)
	return eachLocked(nodes, func(node *Node) error {
		if _, err := os.Stat(node.oldData()); err != nil {
			return errors.New("there is no old disk to return to")
		}
		node.kill()
		return replaceFolder(node.data, node.oldData())
	})
}

// Restart undoes a Kill, Reboot, Wipe or Rewind. It does not wait until the nodes are ready.
// If they need an order for a cold start, they get it, but not after kills and reboots alone: those must need none.
func (n *Network) Restart(nodes ...*Node) error {
	return eachLocked(nodes, func(node *Node) error {
		if node.kills = max(node.kills-1, 0); node.kills > 0 {
			return nil
		}
		if node.Role == api.RoleValidator && n.lostDisks.Load() {
			n.attendants.Go(func() { n.attend(n.running, node, false) })
		}
		return node.launch()
	})
}

// Pause stops the nodes with SIGSTOP, until each Pause has had its Resume.
func (n *Network) Pause(nodes ...*Node) error {
	return eachLocked(nodes, func(node *Node) error {
		node.pauses++
		return node.signalIfAlive(syscall.SIGSTOP)
	})
}

// Resume undoes a Pause.
func (n *Network) Resume(nodes ...*Node) error {
	return eachLocked(nodes, func(node *Node) error {
		if node.pauses = max(node.pauses-1, 0); node.pauses > 0 {
			return nil
		}
		return node.signalIfAlive(syscall.SIGCONT)
	})
}

// Isolate lets the nodes reach each other but no other node. Clients still reach them.
func (n *Network) Isolate(nodes ...*Node) error { return n.control.Isolate(Names(nodes)) }

// Heal undoes an Isolate of the same nodes.
func (n *Network) Heal(nodes ...*Node) error { return n.control.Heal(Names(nodes)) }

// Delay adds to the time that what the nodes send takes to arrive. The opposite amount undoes it.
func (n *Network) Delay(by time.Duration, nodes ...*Node) error {
	return n.control.Delay(Names(nodes), by)
}

// Mute loses what the nodes send to other nodes. They still hear the others, and clients still reach them.
func (n *Network) Mute(nodes ...*Node) error { return n.control.Mute(Names(nodes)) }

// Unmute undoes a Mute.
func (n *Network) Unmute(nodes ...*Node) error { return n.control.Unmute(Names(nodes)) }

// Vanish loses all traffic to and from the nodes, that of clients too, and closes no connection.
func (n *Network) Vanish(nodes ...*Node) error { return n.control.Vanish(Names(nodes)) }

// Reappear undoes a Vanish.
func (n *Network) Reappear(nodes ...*Node) error { return n.control.Reappear(Names(nodes)) }

// Throttle limits each node's traffic with other nodes to so many megabits a second, each way.
func (n *Network) Throttle(megabits float64, nodes ...*Node) error {
	return n.control.Throttle(Names(nodes), megabits)
}

// Unthrottle undoes a Throttle to the same rate.
func (n *Network) Unthrottle(megabits float64, nodes ...*Node) error {
	return n.control.Unthrottle(Names(nodes), megabits)
}

// Squeeze makes all traffic between a site and the others share one link of so many megabits a second, each way.
func (n *Network) Squeeze(megabits float64, site int) error { return n.control.Squeeze(site, megabits) }

// Unsqueeze undoes a Squeeze to the same rate.
func (n *Network) Unsqueeze(megabits float64, site int) error {
	return n.control.Unsqueeze(site, megabits)
}

// Slow is like Delay, and also holds back what the nodes send to their clients.
func (n *Network) Slow(by time.Duration, nodes ...*Node) error {
	return n.control.Slow(Names(nodes), by)
}

// ClientDialer returns how a client at one site connects to a node at another, across the emulated network.
func (n *Network) ClientDialer(clientSite, nodeSite int) transport.DialFunc {
	return n.control.ClientDialer(transport.OS{}.Dialer(nil), clientSite, nodeSite)
}

// AddLoss loses a share of the packets that the nodes send to other nodes.
func (n *Network) AddLoss(percent float64, nodes ...*Node) error {
	return n.control.AddLoss(Names(nodes), percent)
}

// RemoveLoss undoes an AddLoss of the same share.
func (n *Network) RemoveLoss(percent float64, nodes ...*Node) error {
	return n.control.RemoveLoss(Names(nodes), percent)
}

// ShiftClock moves the nodes' wall clocks, also for processes that start later. The opposite amount undoes it.
func (n *Network) ShiftClock(by time.Duration, nodes ...*Node) error {
	return n.control.ShiftClock(Names(nodes), by)
}

// Remember copies the nodes' disks for a later Rewind, and returns when the network
// is ready again. Each node is paused meanwhile, so its copy is what a crash would have left.
func (n *Network) Remember(ctx context.Context, nodes ...*Node) error {
	for _, node := range nodes {
		if err := n.Pause(node); err != nil {
			return err
		}
		err := eachLocked([]*Node{node}, func(node *Node) error {
			for node.process.alive() && !stopped(node.process.command.Process.Pid) && ctx.Err() == nil {
				time.Sleep(time.Millisecond)
			}
			return replaceFolder(node.oldData(), node.data)
		})
		if err := errors.Join(err, n.Resume(node)); err != nil {
			return err
		}
	}
	return n.AwaitReady(ctx, n.Nodes()...)
}

// Names returns the nodes' names.
func Names(nodes []*Node) []string {
	names := make([]string, len(nodes))
	for i, node := range nodes {
		names[i] = node.Name
	}
	return names
}

func eachLocked(nodes []*Node, act func(*Node) error) error {
	return each(nodes, func(node *Node) error {
		node.mu.Lock()
		defer node.mu.Unlock()
		return act(node)
	})
}

func (n *Node) kill() {
	n.kills++
	n.end(syscall.SIGKILL)
}

func (n *Node) signalIfAlive(signal syscall.Signal) error {
	if !n.process.alive() {
		return nil
	}
	return n.process.signal(signal)
}

func (n *Node) oldData() string { return n.data + ".old" }

func replaceFolder(path, with string) error {
	if err := os.RemoveAll(path); err != nil {
		return err
	}
	return os.CopyFS(path, os.DirFS(with))
}
