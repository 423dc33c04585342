package tern

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

// docs/using/client.md: "A slow server delays only its own rows of a bulk writer." Here the writer
// belongs to a new client, and writes the same rows again, as with one wide row for each device.
func TestBugColdBulkWriterWaitsForAnotherServer(t *testing.T) {
	for name, warm := range map[string]bool{"the tablets are known": true, "the client is new": false} {
		t.Run(name, func(t *testing.T) {
			inFake(t, func(t *testing.T, c *wiretest.Cluster, table *Table) {
				if warm {
					for _, row := range []string{"a", "z"} {
						if err := table.Apply(t.Context(), []byte(row), put("v")); err != nil {
							t.Fatal(err)
						}
					}
				}
				resume := make(chan struct{})
				c.Applied = func(addr string) error {
					if addr == "s0" {
						<-resume
					}
					return nil
				}
				var arrived atomic.Int64
				c.Refuse = func(addr string, _ []byte) error {
					if addr != "s0" {
						arrived.Add(1)
					}
					return nil
				}
				const rounds = 100
				w := table.NewBulkWriter(t.Context(), BulkOptions{})
				for range rounds {
					for _, row := range []string{"a", "z"} {
						if err := w.Add([]byte(row), put("v")); err != nil {
							t.Fatal(err)
						}
					}
					time.Sleep(100 * time.Millisecond)
				}
				if n := arrived.Load(); n != rounds {
					t.Errorf("in the 10 s for which another server stood still, a healthy one got %d of its %d writes", n, rounds)
				}
				close(resume)
				if err := w.Close(); err != nil {
					t.Error(err)
				}
			})
		})
	}
}

// The same, when the catalog is slow.
func TestBugColdBulkWriterWaitsForAnotherServerIfTheCatalogIsSlow(t *testing.T) {
	inFake(t, func(t *testing.T, c *wiretest.Cluster, table *Table) {
		resume := make(chan struct{})
		c.Locating = func() { time.Sleep(600 * time.Millisecond) }
		c.Applied = func(addr string) error {
			if addr == "s0" {
				<-resume
			}
			return nil
		}
		const rounds = 100
		w := table.NewBulkWriter(t.Context(), BulkOptions{})
		for range rounds {
			for _, row := range []string{"a", "z"} {
				testkit.Check(t, w.Add([]byte(row), put("v")))
			}
			time.Sleep(100 * time.Millisecond)
		}
		row, err := table.Get(t.Context(), []byte("z")) // The fake keeps a cell for each write.
		testkit.Check(t, err)
		if n := len(row.Cells); n != rounds {
			t.Errorf("in the 10 s for which another server stood still, a healthy one got %d of its %d writes", n, rounds)
		}
		close(resume)
		testkit.Check(t, w.Close())
	})
}

func TestRowsThatWaitForTheCatalogKeepTheirOrder(t *testing.T) {
	inFake(t, func(t *testing.T, c *wiretest.Cluster, table *Table) {
		c.Locating = func() { time.Sleep(50 * time.Millisecond) }
		const rounds = 200
		w := table.NewBulkWriter(t.Context(), BulkOptions{})
		for i := range rounds {
			for _, row := range []string{"a", "z"} {
				testkit.Check(t, w.Add([]byte(row), Put("f", nil, 1000, fmt.Append(nil, i))))
			}
			if time.Sleep(time.Millisecond); i%50 != 49 {
				continue
			}
			testkit.Check(t, w.Flush())
			for _, key := range []string{"a", "z"} {
				row, err := table.Get(t.Context(), []byte(key))
				if err != nil || len(row.Cells) != i+1 {
					t.Fatalf("after write %d, row %s is %v: %v", i, key, row, err)
				}
				for n, c := range row.Cells { // The fake keeps them in the order of their arrival.
					if string(c.Value) != fmt.Sprint(n) {
						t.Fatalf("write %s to row %s came in place %d", c.Value, key, n)
					}
				}
			}
		}
		testkit.Check(t, w.Close())
		if w.bytes != 0 {
			t.Errorf("the writer still counts %d bytes", w.bytes)
		}
	})
}

// More is added than the writer has room for, so Add waits too.
func TestABulkWriterThatFindsNoServerReportsEachWriteOnce(t *testing.T) {
	for _, cause := range []string{"the catalog is dead", "the catalog hangs", "a tablet has no owner", "the context ends"} {
		t.Run(cause, func(t *testing.T) {
			inFake(t, func(t *testing.T, c *wiretest.Cluster, table *Table) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				switch cause {
				case "the context ends":
					time.AfterFunc(5*time.Second, cancel)
					fallthrough
				case "the catalog is dead":
					c.Kill(wiretest.Catalog)
				case "the catalog hangs":
					c.Freeze(wiretest.Catalog)
				default:
					c.Reassign("s0", "")
				}
				failed := map[string]int{}
				w := table.NewBulkWriter(ctx, BulkOptions{MaxBytes: 16 << 10, OnFailure: func(row []byte, err error) {
					if failed[string(row)]++; !errors.Is(err, ErrRefused) {
						t.Errorf("a write that was never sent has ended with %v", err)
					}
				}})
				var taken []string
				for i := range 400 {
					row := fmt.Sprintf("%c%d", "az"[i%2], i)
					if w.Add([]byte(row), put("v")) == nil {
						taken = append(taken, row)
					}
					time.Sleep(10 * time.Millisecond)
				}
				if w.Close() == nil || w.bytes != 0 {
					t.Errorf("Close has no error, or the writer still counts %d bytes", w.bytes)
				}
				for _, row := range taken {
					if n := len(c.Values(row)); n+failed[row] != 1 || cause == "a tablet has no owner" && row[0] == 'z' && n == 0 {
						t.Fatalf("row %s was written %d times, and failed %d times", row, n, failed[row])
					}
				}
			})
		})
	}
}
