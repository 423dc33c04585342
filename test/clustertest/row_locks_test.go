package clustertest_test

import (
	"bytes"
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/clustertest"
)

// docs/using/limits.md lets a slow predicate hold up the other writes to its row. But those wait with their share
// of the room that all the server's writes need, and so the server takes no write to any table.
func TestBugRowLockStarvesServer(t *testing.T) {
	testkit.Slow(t)
	r := startAlone(t, clustertest.Options{Servers: 1})
	theirs, others := r.create("theirs"), r.create("others")
	row := []byte("row")
	r.must(theirs.Apply(r.ctx, row, tern.Put("f", nil, 1000, bytes.Repeat([]byte("a"), 16<<20))))
	r.must(others.Put(r.ctx, key(0), "f", nil, nil))

	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	running.Go(func() {
		slow := tern.ValueMatches(strings.Repeat("(?:.*a){1000}", 15) + "b")
		_, _ = theirs.CheckAndMutate(ctx, row, slow, []tern.Mutation{tern.DeleteRow()}, nil)
	})
	time.Sleep(time.Second)
	running.Go(func() { _ = theirs.Apply(ctx, row, tern.Put("f", []byte("q"), 1000, make([]byte, 64<<20))) })
	time.Sleep(2 * time.Second)

	const wait = 15 * time.Second
	short, stop := context.WithTimeout(r.ctx, wait)
	defer stop()
	if err := others.Put(short, key(1), "f", nil, []byte("value")); err != nil {
		t.Errorf("a small write to another table did not get through in %v: %v", wait, err)
	}
}

// B89: one caller's updates of a row take 2 s each, and the next is always waiting. It shares its client with the others.
func TestBugSlowUpdatesKeepLargeWritesFromTheirRow(t *testing.T) {
	testkit.Slow(t)
	r := startAlone(t, clustertest.Options{Servers: 1})
	table, row := r.create("theirs"), []byte("row")
	r.must(table.Apply(r.ctx, row, tern.Put("f", nil, 1000, bytes.Repeat([]byte("a"), 1<<20))))

	var slow, others sync.WaitGroup
	defer slow.Wait()
	ctx, cancel := context.WithTimeout(r.ctx, 30*time.Second)
	defer cancel()
	endless := tern.ValueMatches(strings.Repeat("(?:.*a){1000}", 15) + "b")
	slow.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(2 * time.Second) {
			slow.Go(func() {
				within, stop := context.WithTimeout(ctx, 2200*time.Millisecond)
				defer stop()
				_, _ = table.CheckAndMutate(within, row, endless, []tern.Mutation{tern.DeleteRow()}, nil)
			})
		}
	})
	time.Sleep(time.Second)
	for i := range 12 {
		others.Go(func() {
			if err := table.Apply(ctx, row, tern.Put("f", key(i), 1000, make([]byte, 300<<10))); err != nil {
				t.Error(err)
			}
		})
	}
	others.Wait()
}
