package tern

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/testkit"
	"github.com/terntables/tern/internal/wire/wiretest"
)

// docs/client.md: "A slow server delays only its own rows of a bulk writer." Here the writer
// belongs to a new client, and writes the same rows again, as with one wide row for each device.
func TestBugColdBulkWriterWaitsForAnotherServer(t *testing.T) {
	if testkit.KnownBug(t, 101) {
		return
	}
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
