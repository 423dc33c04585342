package client_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/rpc/wire/wiretest"
)

func TestSmallWritesShareCallsButNotOutcomes(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		const callers = 300
		var calls atomic.Int64
		c.Applied = func(string) error { calls.Add(1); time.Sleep(time.Second); return nil }
		c.Refuse = func(_ string, row []byte) error {
			if strings.HasSuffix(string(row), "7") {
				return errs.New(errs.Invalid, "not %s", row)
			}
			return nil
		}
		var running sync.WaitGroup
		for i := range callers {
			running.Go(func() {
				row, timeout := fmt.Sprintf("a%03d", i), time.Hour
				if i%10 == 3 {
					timeout = time.Second / 2
				}
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				switch failures := table.Write(ctx, puts(row, "v"), nil); i % 10 {
				case 3:
					if failures == nil || errs.KindOf(failures[0]).Refused() {
						t.Errorf("%s was sent and not waited for, and got %v", row, failures)
					}
				case 7:
					if failures == nil || failures[0].Error() != "not "+row {
						t.Errorf("%s got %v, and not its own refusal", row, failures)
					}
					wantValues(t, c, row)
				default:
					if failures != nil {
						t.Errorf("%s got %v", row, failures)
					}
					wantValues(t, c, row, "v")
				}
			})
		}
		if running.Wait(); calls.Load() > callers/10 {
			t.Errorf("%d callers made %d calls", callers, calls.Load())
		}
	})
}

// inWideCluster gives a table one tablet on each of many servers, and a batch for all of them.
func inWideCluster(t *testing.T, test func(t *testing.T, c *wiretest.Cluster, table *client.Table, batch func(id int) []string)) {
	const servers = 100
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		for i := range servers {
			c.AddServer(fmt.Sprint("wide", i))
			c.Split(fmt.Sprintf("w%02d", i), fmt.Sprint("wide", i))
		}
		test(t, c, table, func(id int) (pairs []string) {
			for i := range servers {
				pairs = append(pairs, fmt.Sprintf("w%02d-%d", i, id), "v")
			}
			return pairs
		})
	})
}

func TestWideBatchesShareCallsButNotOutcomes(t *testing.T) {
	inWideCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table, batch func(int) []string) {
		const batches, gap, work = 100, 500 * time.Microsecond, 3 * time.Millisecond
		var calls atomic.Int64
		c.Applied = func(addr string) error {
			if addr == "wide0" {
				calls.Add(1)
			}
			time.Sleep(work)
			return nil
		}
		c.Refuse = func(_ string, row []byte) error {
			if strings.HasPrefix(string(row), "w42") && strings.HasSuffix(string(row), "7") {
				return errs.New(errs.Invalid, "not %s", row)
			}
			return nil
		}
		var running sync.WaitGroup
		for id := range batches {
			running.Go(func() {
				began, pairs := time.Now(), batch(id)
				failures := table.Write(t.Context(), puts(pairs...), nil)
				if took := time.Since(began); took > work+10*time.Millisecond || id == 0 && took > work {
					t.Errorf("batch %d took %v", id, took)
				}
				for i := range len(pairs) / 2 {
					if row := pairs[2*i]; i == 42 && id%10 == 7 {
						if wantValues(t, c, row); failures == nil || failures[i] == nil || failures[i].Error() != "not "+row {
							t.Errorf("%s did not get its own refusal", row)
						}
					} else if wantValues(t, c, row, "v"); failures != nil && failures[i] != nil {
						t.Errorf("%s got %v", row, failures[i])
					}
				}
			})
			time.Sleep(gap)
		}
		if running.Wait(); calls.Load() > batches/8 {
			t.Errorf("%d batches made %d calls to one server", batches, calls.Load())
		}
	})
}

func TestASlowServerGetsFewerCalls(t *testing.T) {
	inWideCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table, batch func(int) []string) {
		const slow, quick = "wide0", "wide1"
		c.Applied = func(addr string) error {
			if addr == slow {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		}
		var running sync.WaitGroup
		for id := range 100 {
			running.Go(func() { table.Write(t.Context(), puts(batch(id)...), nil) })
			time.Sleep(4 * time.Millisecond)
		}
		running.Wait()
		if few, many := c.Calls(string(wire.Write), slow), c.Calls(string(wire.Write), quick); few > many*2/3 {
			t.Errorf("the slow server got %d calls, and a quick one %d", few, many)
		}
	})
}

func TestANarrowWriteWaitsForNoWideBatch(t *testing.T) {
	inWideCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table, batch func(int) []string) {
		table.Write(t.Context(), puts(batch(0)...), nil)
		c.Freeze("wide7")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		var running sync.WaitGroup
		defer running.Wait()
		for id := 1; id < 30; id++ {
			running.Go(func() {
				for i, err := range table.Write(ctx, puts(batch(id)...), nil) {
					if (err != nil) != (i == 7) || err != nil && errs.KindOf(err).Refused() {
						t.Errorf("entry %d of batch %d got %v, with server 7 frozen", i, id, err)
					}
				}
			})
			time.Sleep(time.Millisecond)
			began := time.Now()
			if failures := table.Write(ctx, puts("w03", "v"), nil); failures != nil || time.Since(began) > 0 {
				t.Errorf("a lone row took %v, and got %v", time.Since(began), failures)
			}
		}
	})
}

func TestARefusedRowIsResentWhileAnotherServerIsSlow(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		table.Write(t.Context(), puts("a", "0", "h", "0"), nil)
		c.Applied = func(addr string) error {
			if addr == "s0" {
				time.Sleep(10 * time.Second)
			}
			return nil
		}
		c.Reassign("s1", "s2")
		var writing sync.WaitGroup
		defer writing.Wait()
		writing.Go(func() {
			if failures := table.Write(t.Context(), puts("a", "1", "h", "1"), nil); failures != nil {
				t.Error(failures)
			}
		})
		time.Sleep(time.Second)
		wantValues(t, c, "h", "0", "1")
	})
}

// fillQueue begins so many large writes to s0 that a further one must wait.
func fillQueue(t *testing.T, table *client.Table) (wait func()) {
	var writing sync.WaitGroup
	for i := range 128 {
		writing.Go(func() { table.Write(t.Context(), puts(fmt.Sprint("b", i), strings.Repeat("v", 20<<10)), nil) })
	}
	time.Sleep(time.Second / 10)
	return writing.Wait
}

func TestAWriteThatNeverLeftItsQueueIsRefused(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		c.Applied = func(addr string) error {
			if addr == "s0" {
				time.Sleep(10 * time.Second)
			}
			return nil
		}
		wait := fillQueue(t, table)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		failures := table.Write(ctx, puts("a", "v", "z", "v"), nil)
		if failures == nil || !errs.KindOf(failures[0]).Retryable() || !errors.Is(failures[0], context.DeadlineExceeded) || failures[1] != nil {
			t.Errorf("got %v", failures)
		}
		wait()
		time.Sleep(time.Minute)
		wantValues(t, c, "a")
	})
}

func TestWritesThatWaitForAFrozenServerFollowItsTablets(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		table.Write(t.Context(), puts("a", "0"), nil)
		c.Freeze("s0")
		defer fillQueue(t, table)()
		time.AfterFunc(5*time.Second, func() { c.Reassign("s0", "s1") })
		if failures := table.Write(t.Context(), puts("a", "1"), nil); failures != nil {
			t.Error(failures)
		}
		wantValues(t, c, "a", "0", "1")
	})
}

func TestCallersThatLeaveAtAnyMomentAreToldTheTruth(t *testing.T) {
	inCluster(t, func(t *testing.T, c *wiretest.Cluster, table *client.Table) {
		random := seeded(t)
		ticks := func(n int) time.Duration { return time.Duration(random(n)) * 100 * time.Microsecond }
		c.Refuse = func(string, []byte) error {
			if random(100) == 0 {
				reshape(c, random)
			}
			return nil
		}
		c.Applied = func(string) error {
			if time.Sleep(ticks(40)); random(30) == 0 {
				return wiretest.ErrSever
			}
			return nil
		}
		var outcomes sync.Map
		var running sync.WaitGroup
		for caller := range 40 {
			running.Go(func() {
				for n := range 30 {
					var pairs []string
					for i := range 1 + random(4) {
						pairs = append(pairs, fmt.Sprintf("%c-%d-%d-%d", 'a'+random(26), caller, n, i), "v")
					}
					cells := puts(pairs...)
					ctx, cancel := context.WithTimeout(t.Context(), ticks(80))
					failures := table.Write(ctx, cells, nil)
					cancel()
					cells.Reset() // No call may be reading it any more.
					for i := range len(pairs) / 2 {
						if outcomes.Store(pairs[2*i], nil); failures != nil {
							outcomes.Store(pairs[2*i], failures[i])
						}
					}
				}
			})
		}
		running.Wait()
		time.Sleep(time.Second)
		for row, outcome := range outcomes.Range {
			err, _ := outcome.(error)
			if n := len(c.Values(row.(string))); n > 1 || err == nil && n == 0 || errs.KindOf(err).Refused() && n > 0 {
				t.Errorf("%s was applied %d times, and got %v", row, n, err)
			}
		}
	})
}
