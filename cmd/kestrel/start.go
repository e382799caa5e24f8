package main

import (
	"context"
	"fmt"
	"strconv"
	"time"
)

// A startFlag is when the loads of several hosts begin: in seconds since 1970, or askForStart.
type startFlag string

// askForStart lets the caller choose the time after all hosts are ready, however long that takes.
const askForStart startFlag = "-"

func (f startFlag) Validate() (err error) {
	if f != "" && f != askForStart {
		_, err = f.time()
	}
	return err
}

func (f startFlag) time() (time.Time, error) {
	seconds, err := strconv.ParseFloat(string(f), 64)
	if err != nil {
		return time.Time{}, fmt.Errorf("the start must be in seconds since 1970, not %q", f)
	}
	return time.UnixMilli(int64(seconds * 1000)), nil
}

func (f startFlag) await(ctx context.Context) (time.Time, error) {
	if f != askForStart {
		return f.time()
	}
	fmt.Println("ready")
	var answer startFlag
	read := make(chan error, 1)
	go func() {
		_, err := fmt.Scan(&answer)
		read <- err
	}()
	select {
	case err := <-read:
		if err != nil {
			return time.Time{}, fmt.Errorf("reading the start: %w", err)
		}
		return answer.time()
	case <-ctx.Done():
		return time.Time{}, ctx.Err()
	}
}
