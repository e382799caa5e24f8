package hosts

import (
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"kestrel/internal/lab/devnet"
	"kestrel/internal/wait"
)

// sampleMetrics saves a node's metrics once a second until the context ends. Each line is the second of the run,
// and then a line of /metrics. A second in which the node did not answer has no lines.
func sampleMetrics(ctx context.Context, node *devnet.Node, start time.Time, path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(file)
	for second := 0; wait.Until(ctx, start.Add(time.Duration(second)*time.Second)); second = int(time.Since(start)/time.Second) + 1 {
		text, err := node.Metrics(ctx)
		if err != nil {
			continue
		}
		for line := range strings.Lines(string(text)) {
			if !strings.HasPrefix(line, "#") {
				fmt.Fprintf(packed, "%d %s", second, line)
			}
		}
	}
	return errors.Join(packed.Close(), file.Close()) // Close reports an earlier write's failure too.
}
