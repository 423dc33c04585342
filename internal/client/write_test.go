package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

// inCluster runs a test in fake time, on a table with tablets from "", "h" and "p".
func inCluster(t *testing.T, test func(*testing.T, *wiretest.Cluster, *client.Table)) {
	synctest.Test(t, func(t *testing.T) {
		c := wiretest.Start(t, "h", "p")
		defer time.Sleep(time.Minute) // For probes and look-ups to run out.
		test(t, c, client.New(c.Pool, []string{wiretest.Master}).Table(wiretest.Table))
	})
}

// puts makes a block from pairs of a row and a value.
func puts(pairs ...string) *block.Block {
	b := new(block.Block)
	for pair := range slices.Chunk(pairs, 2) {
		b.Add(&cell.Cell{Row: []byte(pair[0]), Family: []byte("f"), Value: []byte(pair[1]), Kind: cell.Put})
	}
	return b
}

func wantValues(t *testing.T, c *wiretest.Cluster, row string, want ...string) {
	t.Helper()
	if got := c.Values(row); !slices.Equal(got, want) {
		t.Errorf("row %q has %.20q, want %.20q", row, got, want)
	}
}

// seeded returns a random source that hooks may share.
func seeded(t *testing.T) func(n int) int {
	var mu sync.Mutex
	r := testkit.Rand(t)
	return func(n int) int {
		mu.Lock()
		defer mu.Unlock()
		return r.IntN(n)
	}
}

func reshape(c *wiretest.Cluster, random func(int) int) {
	if key := string(rune('a' + random(26))); random(2) == 0 {
		c.Split(key, wiretest.Servers[random(len(wiretest.Servers))])
	} else {
		c.Merge(key)
	}
}

func TestEntriesOfARowStayInOrderThroughRefusalsAndCuts(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		random := seeded(t)
		c.Refuse = func(string, []byte) error {
			if reshape(c, random); random(3) == 0 {
				return errs.New(errs.Busy, "not now")
			}
			return nil
		}
		var pairs []string
		want := map[string][]string{}
		for i := range 300 {
			row, value := string(rune('a'+random(26))), fmt.Sprint(i)
			if random(10) == 0 {
				value += strings.Repeat(".", 1<<20) // So that requests fill up.
			}
			pairs, want[row] = append(pairs, row, value), append(want[row], value)
		}
		if failures := table.Write(t.Context(), puts(pairs...), nil); failures != nil {
			t.Fatal(errors.Join(failures...))
		}
		for row, values := range want {
			wantValues(t, c, row, values...)
		}
	})
}

func TestALargeBatchIsCutIntoRequests(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		if failures := table.Write(t.Context(), puts(slices.Repeat([]string{"a", "v"}, cell.MaxMutations+1)...), nil); failures != nil {
			t.Fatal(failures[0])
		}
		if n := c.Calls(string(wire.Write), "s0"); n != 2 || len(c.Values("a")) != cell.MaxMutations+1 {
			t.Errorf("%d cells came in %d requests", len(c.Values("a")), n)
		}
	})
}

func TestUnknownIsNeitherResentNorCalledRefused(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		c.Applied = func(addr string) error { return map[string]error{"s0": wiretest.ErrSever}[addr] }
		c.Refuse = func(addr string, _ []byte) error { return map[string]error{"s1": errs.New(errs.Busy, "never")}[addr] }
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		failures := table.Write(ctx, puts("a", "lost", "h", "refused", "p", "fine"), nil)
		if !errs.Is(failures[0], errs.Unknown) || !errs.Is(failures[1], errs.Busy) || failures[2] != nil {
			t.Errorf("got %v", failures)
		}
		if !errors.Is(failures[1], context.DeadlineExceeded) {
			t.Errorf("%v does not say that time ran out", failures[1])
		}
		wantValues(t, c, "a", "lost")
		wantValues(t, c, "h")
		wantValues(t, c, "p", "fine")

		_, err := table.Modify(t.Context(), []byte("a"), nil)
		if n := c.Calls(string(wire.Modify), "s0"); !errs.Is(err, errs.Unknown) || n != 1 {
			t.Errorf("Modify was sent %d times, and gave %v", n, err)
		}
		c.Applied = func(string) error { return wiretest.ErrSever }
		err = client.New(c.Pool, []string{"s1"}).DropRows(t.Context(), wiretest.Table, keys.Range{})
		if n := c.Calls(string(wire.DropRows), wiretest.Master); !errs.Is(err, errs.Unknown) || n != 1 {
			t.Errorf("DropRows was sent %d times, and gave %v", n, err)
		}
	})
}

func TestAFencedEntryIsNotResent(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		c.Refuse = func(string, []byte) error { return errs.New(errs.Fenced, "one copy may have it") }
		failures := table.Write(t.Context(), puts("a", "v"), nil)
		if n := c.Calls(string(wire.Write), "s0"); n != 1 || errs.KindOf(failures[0]).Refused() {
			t.Errorf("sent %d times, and got %v", n, failures)
		}
	})
}

func TestRetryAfterIsHonoured(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		var refused atomic.Bool
		c.Refuse = func(string, []byte) error {
			if refused.Swap(true) {
				return nil
			}
			return &errs.Error{Kind: errs.Busy, RetryAfter: 3 * time.Second, Tell: true}
		}
		failures := table.Write(t.Context(), puts("a", "v"), nil)
		if len(failures) != 1 || !errs.Is(failures[0], errs.Busy) || errs.From(failures[0]).RetryAfter != 3*time.Second {
			t.Errorf("a caller that is not patient got %v, and not the refusal with its delay", failures)
		}
		wantValues(t, c, "a")

		refused.Store(false)
		began := time.Now()
		if failures := table.WritePatiently(t.Context(), puts("a", "v"), nil); failures != nil || time.Since(began) < 3*time.Second {
			t.Errorf("got %v after %v", failures, time.Since(began))
		}
	})
}

func TestBadEntriesFailAloneAndWhole(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		b := puts("", "no key", strings.Repeat("k", cell.MaxRowKeyBytes+1), "long key", "b", "two", "c", "rows", "a", "1", "a", "2", "d", "half")
		b.Add(&cell.Cell{Row: []byte("d"), Family: []byte("f"), Qualifier: make([]byte, cell.MaxQualifierBytes+1), Kind: cell.Put})
		for i, err := range table.Write(t.Context(), b, []int{1, 1, 0, 2, 2, 2}) {
			if good := i == 4; good != (err == nil) || !good && !errs.Is(err, errs.Invalid) {
				t.Errorf("entry %d: %v", i, err)
			}
		}
		wantValues(t, c, "a", "1", "2")
		wantValues(t, c, "b")
		wantValues(t, c, "d")
	})
}

func TestAWriteWaitsOutARecovery(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		table.Write(t.Context(), puts("a", "1"), nil)
		c.Kill("s0")
		time.AfterFunc(5*time.Second, func() { c.Reassign("s0", "") })
		time.AfterFunc(8*time.Second, func() { c.Reassign("", "s1") })
		if failures := table.Write(t.Context(), puts("a", "2", "z", "3"), nil); failures != nil {
			t.Fatal(failures)
		}
		wantValues(t, c, "a", "1", "2")
		wantValues(t, c, "z", "3")
	})
}

func TestAWriteToAFrozenServerEndsUnknown(t *testing.T) {
	for name, test := range map[string]struct {
		replaced      bool
		after, before time.Duration
	}{
		"once its tablets have moved": {true, 7 * time.Second, 12 * time.Second},
		"in the end":                  {false, time.Minute, 2 * time.Minute},
	} {
		t.Run(name, func(t *testing.T) {
			inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
				if c.Freeze("s0"); test.replaced {
					time.AfterFunc(7*time.Second, func() { c.Reassign("s0", "s1") })
				}
				began := time.Now()
				failures := table.Write(t.Context(), puts("a", "v"), nil)
				if took := time.Since(began); failures == nil || !errs.Is(failures[0], errs.Unknown) || took < test.after || took > test.before {
					t.Errorf("got %v after %v", failures, took)
				}
				wantValues(t, c, "a")
			})
		})
	}
}

func TestASlowServerIsWaitedForThoughTheTabletMoves(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		c.Applied = func(string) error {
			c.Reassign("s0", "s1")
			time.Sleep(20 * time.Second)
			return nil
		}
		if failures := table.Write(t.Context(), puts("a", "v"), nil); failures != nil {
			t.Error(failures)
		}
	})
}

func TestANameFollowsItsTable(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		table.Write(t.Context(), puts("a", "old"), nil)
		c.Recreate()
		if failures := table.Write(t.Context(), puts("a", "new"), nil); failures != nil {
			t.Fatal(failures)
		}
		wantValues(t, c, "a", "new")
		failures := client.New(c.Pool, []string{"s0"}).Table("other").Write(t.Context(), puts("a", "v"), nil)
		if failures == nil || !errs.Is(failures[0], errs.NotFound) {
			t.Errorf("a write to no table gave %v", failures)
		}
	})
}

func TestNoClusterIsAQuickRefusal(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, _ *client.Table) {
		began := time.Now()
		failures := client.New(c.Pool, []string{"nowhere"}).Table("t").Write(t.Context(), puts("a", "v"), nil)
		if took := time.Since(began); failures == nil || !errs.Is(failures[0], errs.Unreachable) || took > 5*time.Second {
			t.Errorf("got %v after %v", failures, took)
		}
	})
}

// B11: a second confirmation claims the bucket, so only a person may send one.
func TestBugALostAnswerConfirmsARecoveryTwice(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, _ *client.Table) {
		c.Applied = func(string) error { return wiretest.ErrSever }
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		err := client.New(c.Pool, []string{wiretest.Master}).ConfirmRecovery(ctx)
		if n := c.Calls(string(wire.ConfirmRecovery), wiretest.Master); !errs.Is(err, errs.Unknown) || n != 1 {
			t.Errorf("it was sent %d times, and gave %v", n, err)
		}
	})
}

// B112. These servers know nothing of places, like one that has been put back to an earlier version since it gave one.
func TestAnOlderServerAppliesNoEntryOfAResumedWriteTwice(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		var refused atomic.Bool
		c.Refuse = func(_ string, row []byte) error {
			if string(row) == "b" && !refused.Swap(true) {
				return &errs.Error{Kind: errs.Busy, Place: time.Second}
			}
			return nil
		}
		failures := table.Write(t.Context(), puts("a", "once", "b", "resumed"), nil)
		wantValues(t, c, "a", "once")
		if wantValues(t, c, "b"); len(failures) != 2 || failures[0] != nil || !errs.KindOf(failures[1]).Refused() {
			t.Errorf("got %v", failures)
		}
	})
}

// B501.
func TestAWriteWithNoDeadlineOutlastsTheLongestRecovery(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		testkit.Check(t, errors.Join(table.Write(t.Context(), puts("a", "old"), nil)...))
		owner := c.Owner("a")
		c.Kill(owner)
		time.AfterFunc(time.Minute+time.Second, func() { c.Reassign(owner, c.Owner("p")) }) // The news takes a second to come.
		testkit.Check(t, errors.Join(table.Write(t.Context(), puts("b", "new"), nil)...))
		wantValues(t, c, "b", "new")
	})
}
