package e2e

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/filter"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

// One read at a time may take more memory than the budget has, and this one's filter needs hours.
func TestBugASlowFilterKeepsOthersFromLargeRows(t *testing.T) {
	testkit.Slow(t)
	readAmongSlowFilters(t, 1)
}

// What is left of B87. Each of these reads is ended in time, but another of them is nearly always next.
func TestBugManySlowFiltersKeepOthersFromLargeRows(t *testing.T) {
	testkit.Slow(t)
	if testkit.KnownBug(t, 87) {
		return
	}
	readAmongSlowFilters(t, 16)
}

// If there are several slow callers, each sends its read again when that has ended.
func readAmongSlowFilters(t *testing.T, callers int) {
	r := newRig(struct{ testing.TB }{t}, local.Options{Secure: true, Servers: 1})
	table, value := r.client.Table(rigTable), bytes.Repeat([]byte("a"), 32<<20)
	for _, row := range []string{"theirs", "ours"} {
		r.must(table.Put(r.ctx, []byte(row), "f", nil, value))
	}
	_, err := table.Get(r.ctx, []byte("ours"))
	r.must(err)

	ctx, cancel := context.WithTimeout(r.ctx, 50*time.Second) // Well over what a predicate is allowed.
	defer cancel()
	pool, addr := r.poolOf(r.token("dashboard", api.Grants{Read: []string{rigTable}})), r.node("server-1").Addr
	described, err := wire.Describe.Call(ctx, pool, addr, &wire.TableName{Name: rigTable})
	r.must(err)
	slow := &filter.Tree{Op: filter.ValueRegex, Text: []byte(strings.Repeat("(?:.*a){1000}", 15) + "b")}
	// Our own client hangs up on a server that is silent, and so gives others a chance.
	request := &wire.ReadRequest{Table: described.ID, Ranges: keys.Set{keys.Single([]byte("theirs"))}, Filter: slow}
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	for range callers {
		call, err := wire.Read.Open(ctx, pool, addr, request)
		r.must(err)
		running.Go(func() {
			for err == nil {
				_, _ = call.Recv()
				call.Close()
				if callers == 1 {
					return
				}
				call, err = wire.Read.Open(ctx, pool, addr, request)
			}
		})
	}
	time.Sleep(3 * time.Second)
	within, stop := context.WithTimeout(ctx, 45*time.Second)
	defer stop()
	if _, err := table.Get(within, []byte("ours")); err != nil {
		t.Errorf("another large row could not be read: %v", err)
	}
}
