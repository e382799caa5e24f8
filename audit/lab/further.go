package lab

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"kestrel/audit/record"
	"kestrel/audit/wire"
)

// FurtherFaults names the faults that need a governed network with datagrams, or a program from Build.
var FurtherFaults = []string{
	"rekey", "rekey-kill", "rekey-cut", "rekey-missed", "clocks", "clocks-kill", "loss", "heavy-loss", "thin-minority", "thin-all",
	"starve", "one-way-cuts", "laggards", "reboot-all", "long-absence", "restart-readers",
}

// restTime keeps what one fault causes from being blamed on another.
const restTime = 3 * time.Second

// rest lets the aftermath of the last fault pass, before one that is to be judged as if there were none.
func (f fault) rest(ctx context.Context, entry *record.Entry) {
	Sleep(ctx, restTime)
	entry.Start = record.Now()
}

func (f fault) applyFurther(ctx context.Context, entry *record.Entry, minority []int) {
	readers := f.all()[f.validators:]
	majority := f.order[:f.validators/2+1]
	switch f.name {
	case "rekey":
		f.rest(ctx, entry)
		entry.Harmless = true
		f.rekey(ctx, f.order[:1+f.dice.IntN(f.validators)], func() {})
		Sleep(ctx, f.length)
	case "rekey-kill": // a minority dies while the act is on its way, and returns on old disks
		since := record.Now()
		f.rekey(ctx, majority, func() {
			Sleep(ctx, time.Duration(f.dice.IntN(500))*time.Millisecond)
			f.kill(minority...)
		})
		Sleep(ctx, f.length)
		f.revive("old", since, minority...)
	case "rekey-cut": // one proposer after another is cut off around the end of the epoch
		entry.Majority = false
		f.rekey(ctx, majority, func() {
			for range 4 {
				f.isolate(ctx, time.Duration(200+f.dice.IntN(400))*time.Millisecond, []int{f.proposer(), f.dice.IntN(f.validators)})
			}
			f.wires.heal()
		})
	case "rekey-missed": // a minority and some read nodes sleep through two epochs
		asleep := slices.Concat(minority, readers[:len(readers)/2])
		awake := f.order[len(minority):]
		f.signal(syscall.SIGSTOP, asleep...)
		f.rekey(ctx, awake, func() {})
		f.rekey(ctx, awake[:1], func() {})
		f.signal(syscall.SIGCONT, asleep...)
	case "clocks":
		f.rest(ctx, entry)
		entry.Harmless, entry.Clocks = true, majority
		for _, ahead := range []time.Duration{4 * time.Second, -2 * time.Minute, time.Hour} {
			f.setClocks(ahead, slices.Concat(majority, readers)...)
			Sleep(ctx, f.length)
			f.confirmClock(majority[0])
		}
		f.setClocks(0, f.all()...)
		Sleep(ctx, f.length)
	case "clocks-kill": // all clocks are wrong, while a minority restarts on empty disks and then everybody crashes
		entry.Majority, entry.Clocks = false, f.order
		f.setClocks([]time.Duration{-time.Hour, time.Hour}[f.dice.IntN(2)], f.all()...)
		f.restart(ctx, "", time.Second, minority...)
		f.note(f.settle(ctx))
		f.restart(ctx, "data", time.Second, f.all()...)
		f.note(f.settle(ctx))
		f.confirmClock(minority[0])
		f.setClocks(0, f.all()...)
	case "loss":
		f.rest(ctx, entry)
		entry.Harmless = true
		f.endure(ctx, weather{loss: 0.01})
	case "heavy-loss":
		f.endure(ctx, weather{loss: 0.1})
	case "thin-minority":
		f.endure(ctx, weather{mbit: 1, thin: minority})
	case "thin-all":
		f.rest(ctx, entry)
		entry.Overload = true
		f.endure(ctx, weather{mbit: 2, thin: f.order})
	case "starve": // all validators share one processor, while the traffic grows
		f.rest(ctx, entry)
		entry.Overload = true
		own := f.ownProcessors()
		f.pin(own[f.dice.IntN(len(own))])
		f.Surge.Store(3)
		Sleep(ctx, 3*f.length)
		f.Surge.Store(0)
		f.pin(strings.Join(own, ","))
	case "one-way-cuts": // every 2 s another minority is muted or deafened
		for range 5 {
			side, mute := f.dice.Perm(f.validators)[:len(minority)], f.dice.IntN(2) == 0
			f.wires.set(func(from, to int) bool {
				return max(from, to) < f.validators && slices.Contains(side, from) == mute && slices.Contains(side, to) != mute
			})
			Sleep(ctx, 2*time.Second)
		}
	case "laggards": // a minority falls far behind, and is then needed at once
		f.isolate(ctx, 12*time.Second, minority)
		f.isolate(ctx, 6*time.Second, f.order[f.validators-len(minority):])
	case "reboot-all": // no disk can be proven, and a whole minority of them is old
		entry.Majority = false
		f.kill(f.all()...)
		for _, i := range f.order {
			f.replace(i, "run", "")
		}
		f.revive("old", entry.Start, minority...)
		f.start(slices.Concat(readers, f.order[len(minority):len(minority)+1])...)
		Sleep(ctx, f.length)
		f.start(f.order[len(minority)+1:]...)
		f.resume(ctx, fmt.Sprint("--epoch=", f.epoch), "--at-least=0")
	case "long-absence": // those who return need a snapshot, and are killed while they fetch it
		absent := slices.Concat(minority, readers[:len(readers)/2])
		f.restart(ctx, "data", 65*time.Second, absent...)
		for range 4 {
			Sleep(ctx, time.Duration(100+f.dice.IntN(700))*time.Millisecond)
			f.restart(ctx, "data", 0, absent...)
		}
	case "restart-readers":
		for _, disk := range []string{"data", "", "old"} {
			f.restart(ctx, disk, time.Duration(f.dice.IntN(1500))*time.Millisecond, readers...)
			Sleep(ctx, 2*time.Second)
		}
	default:
		f.note(fmt.Errorf("no fault is called %q", f.name))
	}
}

func (f fault) endure(ctx context.Context, bad weather) {
	f.wires.change(func(w *weather) { bad.delay = w.delay; *w = bad })
	Sleep(ctx, 3*f.length)
	f.wires.change(func(w *weather) { *w = weather{delay: w.delay} })
}

// ownProcessors lists those that the audit may use, which need not be the machine's first.
func (f fault) ownProcessors() (list []string) {
	printed, err := exec.Command("taskset", "-pc", fmt.Sprint(os.Getpid())).Output()
	f.note(err)
	for span := range strings.SplitSeq(string(printed[bytes.LastIndexByte(printed, ' ')+1:]), ",") {
		var first, last int
		_, _ = fmt.Sscanf(span, "%d-%d", &first, &last) // A single processor has no second number.
		for processor := first; processor <= max(first, last); processor++ {
			list = append(list, fmt.Sprint(processor))
		}
	}
	return list
}

// pin confines every validator to the listed processors. A thread that starts or ends meanwhile can make a try fail.
func (f fault) pin(processors string) {
	for _, process := range f.processes[:f.validators] {
		try := func() error {
			return exec.Command("taskset", "-apc", processors, fmt.Sprint(process.Process.Pid)).Run()
		}
		if try() != nil {
			f.note(try())
		}
	}
}

type reply struct {
	wire.Result `json:"result"`
	Error       wire.Error `json:"error"`
}

func (l *Lab) call(node int, method string, params wire.Params) (answer reply) {
	request, err := json.Marshal(map[string]any{"jsonrpc": "2.0", "id": 1, "method": "kestrel_" + method, "params": params})
	l.note(err)
	_ = json.Unmarshal(fetch("POST", l.URLs[node], string(request)), &answer) // A node that is down gives the zero reply.
	return answer
}

// rekey gives validators new keys as docs/operating.md says, and calls meanwhile just after the act has first been sent.
func (f fault) rekey(ctx context.Context, seats []int, meanwhile func()) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	act := wire.Act{Kind: wire.Validators, Version: f.epoch, Epoch: f.epoch + 1, Deadline: uint64(time.Now().Unix()) + 3600, Keys: map[int]wire.Bytes{}, Follows: f.epochAct}
	for _, i := range seats {
		key := wire.TestKey(fmt.Sprint("audit validator ", i, " from epoch ", act.Epoch))
		act.Keys[i] = key.Public()
		f.note(os.WriteFile(f.path(i, "new"), []byte(key.Seed().String()), 0o600))
		f.note(os.Rename(f.path(i, "new"), f.path(i, "key.next")))
	}
	for _, i := range seats {
		for !bytes.Contains(fetch("POST", f.URLs[i], statusRequest), []byte(act.Keys[i].String())) && ctx.Err() == nil {
			Sleep(ctx, 50*time.Millisecond)
		}
	}
	door := f.order[f.validators-1] // No fault stops this one.
	var refusal string
	for ; f.call(door, "status", wire.Params{}).Epoch < act.Epoch; meanwhile = func() {} {
		if ctx.Err() != nil {
			f.note(fmt.Errorf("epoch %d did not begin: %w. The last refusal was %q", act.Epoch, ctx.Err(), refusal))
			return
		}
		if chain := f.call(door, "network", wire.Params{}).ChainID; chain != "" {
			f.epochAct = act.DigestOn(chain)
			signed := act.Sign(chain, record.Operators()[1:]...)
			refusal = f.call(door, "send", wire.Params{Payment: wire.Wrap(signed, door, uint64(time.Now().Unix())+10)}).Error.Message
		}
		meanwhile()
		Sleep(ctx, 300*time.Millisecond)
	}
	f.epoch++
	for _, i := range seats {
		f.note(os.Rename(f.path(i, "key.next"), f.path(i, "key")))
	}
}
