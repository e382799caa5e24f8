package lab

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"kestrel/audit/record"
	"kestrel/audit/wire"
)

// Faults names the faults that any network can take.
var Faults = []string{
	"kill", "pause", "partition", "mute", "deafen", "bridge", "flap", "wipe", "rewind",
	"amnesia", "readers", "no-majority", "restart-all", "damage", "crash-loop", "pause-all", "churn",
}

// Plan returns every fault once, in an order drawn from the seed.
func Plan(seed uint64) []string {
	plan := slices.Clone(Faults)
	rand.New(rand.NewPCG(seed, 1<<50)).Shuffle(len(plan), func(i, j int) { plan[i], plan[j] = plan[j], plan[i] })
	return plan
}

type fault struct {
	*Lab
	log    *record.Log
	dice   *rand.Rand
	name   string
	order  []int // the validators: the proposer, and then the others at random
	length time.Duration
}

// Inflict restarts the whole network, to take the copies that serve as old disks, and then applies the faults one by one.
func (l *Lab) Inflict(ctx context.Context, log *record.Log, seed uint64, plan []string) error {
	dice := rand.New(rand.NewPCG(seed, 1<<51))
	for _, name := range append([]string{"copy-disks"}, plan...) {
		f := fault{Lab: l, log: log, dice: dice, name: name, order: dice.Perm(l.validators)}
		f.length = time.Duration(3000+dice.IntN(1500)) * time.Millisecond
		at := slices.Index(f.order, l.proposer())
		f.order[0], f.order[at] = f.order[at], f.order[0]
		if f.apply(ctx).Overload {
			Sleep(ctx, restTime)
		}
		l.wires.heal()
		if err := l.settle(ctx); err != nil {
			return fmt.Errorf("after %s: %w", name, err)
		}
		Sleep(ctx, time.Duration(500+dice.IntN(1000))*time.Millisecond)
	}
	return nil
}

const statusRequest = `{"jsonrpc":"2.0","id":1,"method":"kestrel_status"}`

func (l *Lab) proposer() int {
	var answer struct{ Result wire.Result }
	if json.Unmarshal(fetch("POST", l.URLs[0], statusRequest), &answer) != nil {
		return 0
	}
	return max(0, answer.Result.Proposer)
}

// victims returns the nodes of a fault that strikes once and leaves the rest alone, and nil for any other.
func (f fault) victims(minority, some, someReaders []int) []int {
	switch f.name {
	case "kill", "partition":
		return slices.Concat(minority, someReaders)
	case "wipe", "rewind", "pause", "damage", "crash-loop":
		return slices.Concat(some, someReaders)
	case "mute", "deafen":
		return some
	case "bridge", "thin-minority":
		return minority
	case "readers":
		return f.all()[f.validators:]
	}
	return nil
}

func (f fault) apply(ctx context.Context) (entry record.Entry) {
	minority := f.order[:(f.validators-1)/2]
	some := minority[:1+f.dice.IntN(len(minority))]
	readers := f.all()[f.validators:]
	someReaders := readers[:len(readers)/2]
	entry = record.Entry{Kind: record.Fault, Start: record.Now(), Majority: true, Note: fmt.Sprint(f.name, " ", f.order, " ", len(some))}
	for _, i := range f.victims(minority, some, someReaders) {
		entry.Touched = append(entry.Touched, f.URLs[i])
	}
	defer func() { entry.End, entry.Note = record.Now(), entry.Note+loadAverage(); f.log.Add(entry) }()
	switch f.name {
	case "copy-disks":
		entry.Majority = false
		f.kill(f.all()...)
		for _, i := range f.all() {
			f.replace(i, "old", "data")
		}
		f.start(f.all()...)
	case "kill":
		f.restart(ctx, "data", f.length, slices.Concat(minority, someReaders)...)
	case "wipe":
		f.restart(ctx, "", f.length, slices.Concat(some, someReaders)...)
	case "rewind":
		f.restart(ctx, "old", f.length, slices.Concat(some, someReaders)...)
	case "pause":
		f.signal(syscall.SIGSTOP, slices.Concat(some, someReaders)...)
		Sleep(ctx, f.length)
		f.signal(syscall.SIGCONT, slices.Concat(some, someReaders)...)
	case "partition":
		f.isolate(ctx, f.length, slices.Concat(minority, someReaders))
	case "mute", "deafen": // a partition in one direction
		f.wires.set(func(from, to int) bool {
			return slices.Contains(some, from) == (f.name == "mute") && slices.Contains(some, to) != (f.name == "mute")
		})
		Sleep(ctx, f.length)
	case "bridge": // the minority reaches the rest through one validator only
		bridge := f.order[len(minority)]
		f.wires.set(func(from, to int) bool {
			return from != bridge && to != bridge && slices.Contains(minority, from) != slices.Contains(minority, to)
		})
		Sleep(ctx, f.length)
	case "flap": // each new proposer is cut off in turn
		entry.Majority = false
		for range 8 {
			f.isolate(ctx, time.Duration(200+f.dice.IntN(600))*time.Millisecond, []int{f.proposer(), f.dice.IntN(f.validators)})
		}
	case "amnesia": // a bare majority finalizes; one of it forgets, and is left with those who never knew
		entry.Majority = false
		behind, forgetful := f.order[f.validators/2+1:], f.order[0]
		f.isolate(ctx, 2*time.Second, behind)
		since := record.Now()
		f.kill(forgetful)
		f.isolate(ctx, 0, append([]int{forgetful}, behind...))
		f.revive([]string{"", "old"}[f.dice.IntN(2)], since, forgetful)
		Sleep(ctx, f.length)
	case "readers": // read nodes come back with old disks, and can reach only each other
		f.isolate(ctx, 0, readers)
		f.restart(ctx, "old", 0, someReaders...)
		Sleep(ctx, f.length)
	case "no-majority":
		entry.Majority = false
		f.restart(ctx, "data", f.length, f.order[:(f.validators+1)/2]...)
	case "restart-all": // with one old disk
		entry.Majority = false
		f.kill(f.all()...)
		f.revive("old", entry.Start, f.order[0])
		for _, i := range slices.Concat(readers, f.order[1:]) {
			Sleep(ctx, time.Duration(f.dice.IntN(600))*time.Millisecond)
			f.start(i)
		}
	case "damage":
		f.kill(slices.Concat(some, someReaders)...)
		for _, i := range slices.Concat(some, someReaders) {
			f.damage(i, f.dice)
			f.log.Add(record.Entry{Kind: record.Reset, Start: entry.Start, End: record.Now(), Node: f.URLs[i], Note: "damaged"})
			f.start(i)
		}
		Sleep(ctx, f.length)
	case "crash-loop": // nodes on empty disks are killed again and again while they catch up
		f.restart(ctx, "", 0, slices.Concat(some, someReaders)...)
		for range 6 {
			Sleep(ctx, time.Duration(100+f.dice.IntN(1500))*time.Millisecond)
			f.restart(ctx, "data", 0, slices.Concat(some, someReaders)...)
		}
	case "pause-all": // the validators wake one by one, the proposer first
		entry.Majority = false
		f.signal(syscall.SIGSTOP, f.order...)
		Sleep(ctx, f.length)
		for _, i := range f.order {
			f.signal(syscall.SIGCONT, i)
			Sleep(ctx, time.Duration(f.dice.IntN(400))*time.Millisecond)
		}
	case "churn": // random links fail one way, anew each moment, while validators restart
		entry.Majority = false
		for range 12 {
			cut := f.dice.Perm(len(f.URLs) * len(f.URLs))
			f.wires.set(func(from, to int) bool { return cut[from*len(f.URLs)+to]%3 == 0 })
			f.restart(ctx, "data", time.Duration(100+f.dice.IntN(900))*time.Millisecond, f.order[:f.dice.IntN(2)]...)
		}
	default:
		f.applyFurther(ctx, &entry, minority)
	}
	return entry
}

// loadAverage helps to judge a late answer, where the system tells it.
func loadAverage() string {
	text, err := os.ReadFile("/proc/loadavg")
	if err != nil {
		return ""
	}
	lastMinute, _, _ := strings.Cut(string(text), " ")
	return ", load average " + lastMinute
}

func (f fault) isolate(ctx context.Context, length time.Duration, side []int) {
	f.wires.set(func(from, to int) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
	Sleep(ctx, length)
}

func (f fault) restart(ctx context.Context, disk string, after time.Duration, nodes ...int) {
	since := record.Now()
	f.kill(nodes...)
	Sleep(ctx, after)
	f.revive(disk, since, nodes...)
}

// revive starts nodes with their own disk ("data"), an "old" one, or an empty one ("").
func (f fault) revive(disk string, killed int64, nodes ...int) {
	for _, i := range nodes {
		if disk != "data" {
			f.replace(i, "data", disk)
			f.log.Add(record.Entry{Kind: record.Reset, Start: killed, End: record.Now(), Node: f.URLs[i], Note: disk})
		}
		f.start(i)
	}
}
