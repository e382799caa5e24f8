package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"kestrel/internal/lab/devnet"
	"kestrel/internal/lab/load"
	"kestrel/internal/wait"
)

// stormNodes is how many read nodes a storm's tills list.
const stormNodes = 3

const lowestPriority = 19

// storm has the tills of a storm connect to the first read node halfway through the load, and stay until its end.
// They stand for other machines, so they have a process of their own, with a low priority.
func (r *run) storm(ctx context.Context) (served *load.Percentiles, err error) {
	listed := r.network.Readers[:min(len(r.network.Readers), stormNodes)]
	at := r.start.Add(r.schedule.Duration / 2)
	tills := exec.CommandContext(ctx, r.network.Program(), "till-storm", "--urls", strings.Join(devnet.URLs(listed), ","),
		"--ca", r.network.Certificate(), "--count", fmt.Sprint(r.TillStorm), "--at", at.Format(time.RFC3339Nano))
	tills.Stderr, tills.SysProcAttr = r.Progress, &syscall.SysProcAttr{Setpgid: true}
	in, noIn := tills.StdinPipe()
	out, noOut := tills.StdoutPipe()
	if err := errors.Join(noIn, noOut); err != nil {
		return nil, err
	}
	if err := tills.Start(); err != nil {
		return nil, err
	}
	_ = syscall.Setpriority(syscall.PRIO_PGRP, tills.Process.Pid, lowestPriority) // A failure only makes the figures worse.
	if err = json.NewDecoder(out).Decode(&served); err == nil {
		wait.Until(ctx, r.start.Add(r.schedule.Duration))
	}
	return served, errors.Join(err, in.Close(), tills.Wait())
}
