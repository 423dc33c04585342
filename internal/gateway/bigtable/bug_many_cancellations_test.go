package bigtable

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	google "cloud.google.com/go/bigtable"
)

// B133. Calls are cancelled faster than the gateway reads unanswered ones, so all that follows on their connection waits ever longer.
func TestBugManyCancellationsStopTheirConnection(t *testing.T) {
	u := serveCluster(t)
	table, increment := u.create(t, "t"), google.NewReadModifyWrite()
	increment.Increment("f", "n", 1)
	ctx, stop := context.WithCancel(t.Context())
	var callers sync.WaitGroup
	defer func() { stop(); callers.Wait() }()
	for range 400 / shrink {
		callers.Go(func() {
			for ctx.Err() == nil {
				call, cancel := context.WithCancel(ctx)
				time.AfterFunc(rand.N(200*time.Millisecond), cancel)
				_, _ = table.ApplyReadModifyWrite(call, "busy", increment)
			}
		})
	}
	time.Sleep(time.Second)
	read, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if _, err := dial(t, u.conn.Target()).data.Open("t").ReadRow(read, "other"); err != nil {
		t.Errorf("a read on another connection: %v", err)
	}
	if _, err := table.ReadRow(read, "other"); err != nil {
		t.Errorf("a read on the same connection: %v", err)
	}
}
