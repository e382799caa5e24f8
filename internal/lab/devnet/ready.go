package devnet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"kestrel/api"
)

const (
	readyPatience = 2 * time.Minute
	probeInterval = 50 * time.Millisecond
	probeTimeout  = 2 * time.Second
)

// AwaitReady returns when each of the nodes has been ready, or any node has ended by itself.
func (n *Network) AwaitReady(ctx context.Context, nodes ...*Node) error {
	ctx, cancel := context.WithTimeout(ctx, readyPatience)
	defer cancel()
	errs := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() { errs <- node.AwaitReady(ctx) }()
	}
	for range nodes {
		select {
		case exit := <-n.exits:
			return exit
		case err := <-errs:
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// AwaitReady returns when the node is current and, if it is a validator, votes.
func (n *Node) AwaitReady(ctx context.Context) error {
	var reason error
	for {
		err := n.probe(ctx)
		if n.noteProbe(err); err == nil {
			return nil
		}
		if ctx.Err() == nil {
			reason = err
		}
		select {
		case <-time.After(probeInterval):
		case <-ctx.Done():
			if errors.Is(ctx.Err(), context.Canceled) {
				return ctx.Err()
			}
			return fmt.Errorf("%s did not become ready: %w. Its log ends:\n%s", n.Name, errors.Join(reason, ctx.Err()), n.logTail())
		}
	}
}

func (n *Node) probe(ctx context.Context) error {
	if _, err := n.ask(ctx, http.MethodGet, "/readyz", ""); err != nil || n.Role != api.RoleValidator {
		return err
	}
	status, err := n.Status(ctx)
	if err == nil && !status.Voting {
		return unready("it does not vote")
	}
	return err
}

// Status asks the node how it is.
func (n *Node) Status(ctx context.Context) (*api.Status, error) {
	body, err := n.ask(ctx, http.MethodPost, "/", `{"jsonrpc":"2.0","id":1,"method":"`+api.MethodStatus+`"}`)
	if err != nil {
		return nil, err
	}
	var answer struct{ Result *api.Status }
	if json.Unmarshal(body, &answer) != nil || answer.Result == nil {
		return nil, fmt.Errorf("it answers %s", body)
	}
	return answer.Result, nil
}

func (n *Node) ask(ctx context.Context, method, path, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, n.URL+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	// This ignores any proxy in the environment, and keeps no connection to count against the node's limits.
	probes := &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: n.TLS}, Timeout: probeTimeout}
	response, err := probes.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = unready(fmt.Sprintf("%s answers %s", path, strings.TrimSpace(response.Status+" "+string(answer))))
	}
	return answer, err
}
