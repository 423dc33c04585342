package goclient

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
)

// A slow predicate holds its row, and other writes to that row wait. Writes to other rows must not.
func TestBugSharedCallWaitsForAnotherRowsLock(t *testing.T) {
	ctx, _, client := start(t)
	must(t, client.AlterTable(ctx, "t", tern.AddAggregateFamily("sum", tern.Sum, tern.Rule{})))
	table, locked := client.Table("t"), []byte("locked")
	must(t, table.Put(ctx, locked, "f", nil, bytes.Repeat([]byte("ab"), 8<<20)))

	var running sync.WaitGroup
	defer running.Wait()
	lasting, stop := context.WithCancel(ctx)
	defer stop()
	running.Go(func() {
		slow := tern.ValueMatches("[ab]*a" + strings.Repeat("[ab]{1000}", 4) + "c")
		_, _ = table.CheckAndMutate(lasting, locked, slow, []tern.Mutation{tern.DeleteRow()}, nil)
	})
	time.Sleep(time.Second)

	// One user writes to the locked row now and then, and rightly waits.
	running.Go(func() {
		for range 100 {
			running.Go(func() { _ = table.Apply(lasting, locked, tern.Add("sum", nil, 0, 1)) })
			time.Sleep(20 * time.Millisecond)
		}
	})

	// Others add to rows of their own, and allow each write five seconds.
	var mu sync.Mutex
	var failures []error
	var others sync.WaitGroup
	const users = 8
	for user := range users {
		others.Go(func() {
			for began := time.Now(); time.Since(began) < 2*time.Second; {
				within, cancel := context.WithTimeout(ctx, 5*time.Second)
				err := table.Apply(within, fmt.Append(nil, "user-", user), tern.Add("sum", nil, 0, 1))
				if cancel(); err != nil {
					mu.Lock()
					failures = append(failures, err)
					mu.Unlock()
				}
			}
		})
	}
	others.Wait()
	if len(failures) > 0 {
		t.Errorf("%d of %d users who never touched the locked row got no answer in five seconds: %v", len(failures), users, failures[0])
	}
}
