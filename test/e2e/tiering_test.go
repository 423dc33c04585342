package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	api "github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/storage/s3/s3test"
)

const (
	oneDay = 24 * time.Hour
	// Under an age limit of 60 days a window is a day, from midnight UTC.
	historyFamily  = "f:age=60d"
	historyDevices = 8
	// A file of 100 readings of each device takes between these.
	leastDayBytes, mostDayBytes = 160_000, 170_000
)

// history is a table of readings, with every acknowledged row of it.
type history struct {
	*rig
	store *s3test.Server
	name  string
	today time.Time
	want  map[string]time.Time
}

func newHistory(t *testing.T, o local.Options, flags string) *history {
	h := newHistoryWithoutTable(t, o)
	h.tern("table create readings " + historyFamily + flags).succeeds()
	return h
}

func newHistoryWithoutTable(t testing.TB, o local.Options) *history {
	r, store := newBucketRig(t, o)
	h := &history{rig: r, store: store, name: "readings", today: time.Now().Truncate(oneDay), want: map[string]time.Time{}}
	settings, err := r.client.Settings(r.ctx)
	r.must(err)
	settings.Automatic = false
	r.must(r.client.SetSettings(r.ctx, settings))
	return h
}

func historyKey(device int, at time.Time) []byte {
	return fmt.Appendf(nil, "truck-%d#%d", device, at.UnixMicro())
}

func historyValue(at time.Time) []byte { return rowValue(int(at.UnixMilli()))[:200] }

// put writes n readings of each device, spread over some time.
func (h *history) put(from time.Time, span time.Duration, n int) {
	h.Helper()
	var batch api.Batch
	for i := range n * historyDevices {
		at := from.Add(span / time.Duration(n*historyDevices) * time.Duration(i)).Truncate(time.Microsecond)
		key := historyKey(i%historyDevices, at)
		batch.Put(key, "f", nil, api.At(at), historyValue(at))
		h.want[string(key)] = at
	}
	h.insist("a write goes through", func() error { return h.client.Table(h.name).Write(h.ctx, &batch) })
}

// insist is await without a line in the log, if the first try succeeds.
func (h *history) insist(what string, try func() error) {
	h.Helper()
	if try() != nil {
		h.await(what, try)
	}
}

func (h *history) flush() {
	h.Helper()
	h.insist("the table is flushed", func() error { return h.client.Flush(h.ctx, h.name) })
}

// fill writes a file for each of some days that are over two days old, whatever
// the time of day is. Then it writes two files within the last day.
func (h *history) fill(oldDays int) {
	for ago := oldDays + 2; ago > 2; ago-- {
		h.put(h.today.Add(-time.Duration(ago)*oneDay), 20*time.Hour, 100)
		h.flush()
	}
	h.put(time.Now().Add(-12*time.Hour), time.Minute, 100)
	h.flush()
	h.putNow(100)
	h.flush()
}

func (h *history) putNow(n int) { h.put(time.Now().Add(-time.Minute), time.Minute, n) }

// scan fails the test on a wrong answer, and returns an error for no answer.
func (h *history) scan(table string, wanted func(string, time.Time) bool, rows api.RowSet, options ...api.ReadOption) error {
	h.Helper()
	var got, want []string
	for row, err := range h.client.Table(table).Scan(h.ctx, rows, options...) {
		if err != nil {
			return err
		}
		got = append(got, string(row.Key))
		if value, _ := row.Value("f", nil); !bytes.Equal(value, historyValue(h.want[string(row.Key)])) {
			h.Fatalf("row %s is not wanted, or has the wrong value", row.Key)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(h.want)) {
		if wanted(key, h.want[key]) {
			want = append(want, key)
		}
	}
	if !slices.Equal(got, want) {
		h.Fatalf("a scan of %s returned %d rows, and %d others were acknowledged", table, len(got), len(want))
	}
	return nil
}

func (h *history) verifyTable(table string) {
	h.Helper()
	h.await("all of "+table+" is read", func() error { return h.scan(table, func(string, time.Time) bool { return true }, api.All()) })
}

// verifySince reads the rows from some time on, by their timestamps.
func (h *history) verifySince(from time.Time) {
	h.Helper()
	from = from.Truncate(time.Millisecond)
	since := func(_ string, at time.Time) bool { return !at.Before(from) }
	h.await("the rows since "+from.Format(time.TimeOnly)+" are read", func() error {
		return h.scan(h.name, since, api.All(), api.Where(api.Between(api.At(from), api.At(time.Now()))))
	})
}

// verifyLastDay reads it by the keys of each device, and by timestamps.
func (h *history) verifyLastDay() {
	h.Helper()
	from := time.Now().Add(-oneDay).Truncate(time.Millisecond)
	for device := range historyDevices {
		start, end := historyKey(device, from), historyKey(device, time.Now())
		ofDevice := func(key string, _ time.Time) bool { return key >= string(start) && key < string(end) }
		h.insist("a device's day is read", func() error { return h.scan(h.name, ofDevice, api.Range(start, end)) })
	}
	h.verifySince(from)
}

// verifyNewest reads a device's last rows with a reversed scan that names no time.
func (h *history) verifyNewest(device int) {
	h.Helper()
	const limit = 50
	prefix := fmt.Sprintf("truck-%d#", device)
	want := slices.DeleteFunc(slices.Sorted(maps.Keys(h.want)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
	slices.Reverse(want)
	h.insist("a device's newest rows are read", func() error {
		var got []string
		for row, err := range h.client.Table(h.name).Scan(h.ctx, api.Prefix([]byte(prefix)), api.Reverse(), api.Limit(limit)) {
			if err != nil {
				return err
			}
			got = append(got, string(row.Key))
		}
		if !slices.Equal(got, want[:min(limit, len(want))]) {
			h.Fatalf("the newest rows of %s are %q", prefix, got)
		}
		return nil
	})
}

// placed returns the table's bytes on the storage nodes and in the bucket, as the catalog has them.
func (h *history) placed() (onNodes, inBucket int64) {
	var tablets []api.Tablet
	h.insist("the tablets are listed", func() (err error) {
		tablets, err = h.client.Tablets(h.ctx, h.name)
		return err
	})
	for _, t := range tablets {
		onNodes += t.Bytes - t.BucketBytes
		inBucket += t.BucketBytes
	}
	return onNodes, inBucket
}

// awaitTiered waits until the catalog has some days' worth in the bucket, and the disks and the bucket hold little else than it says.
func (h *history) awaitTiered(days int64) {
	h.Helper()
	const catalogBytes = 100_000
	h.await("each file is in its place", func() error {
		onNodes, inBucket := h.placed()
		onDisk, inStore := h.sortedBytes("store-1"), bytesIn(h.store)
		due := inBucket < days*leastDayBytes || inBucket > days*mostDayBytes
		if due || onDisk > onNodes*11/10+catalogBytes || inStore > inBucket*11/10 || inStore < inBucket*9/10 {
			return fmt.Errorf("the catalog has %d and %d bytes, a storage node %d and the bucket %d", onNodes, inBucket, onDisk, inStore)
		}
		return nil
	})
}

func (h *history) restartAll() {
	all := h.names(local.Master, local.Store, local.Server)
	h.kill(all...)
	h.restart(all...)
}

func isSorted(r *http.Request, method string) bool {
	return r.Method == method && strings.HasSuffix(r.URL.Path, ".sorted")
}

func TestTieringIsTurnedOnForATableInTheBucket(t *testing.T) {
	h := newHistory(t, local.Options{Servers: 2}, "")
	h.fill(12)
	h.awaitTiered(14)
	h.tern("table alter readings --tier-after soon").fails("7d")
	h.tern("table alter rows --tier-after 1d").fails("age limit")
	h.tern("table alter readings --tier-after 2d").succeeds()
	h.tern("table alter readings --set f:never").fails("turn tiering off")
	contains(t, "describe", h.tern("table describe readings").succeeds(), "bucket after 2d")
	h.awaitTiered(12)

	onNodes, inBucket := h.placed()
	contains(t, "tablets", h.tern("tablets readings").succeeds(), "ON NODES", "IN BUCKET")
	contains(t, "tablets", h.tern("tablets readings --json").succeeds(), fmt.Sprint(onNodes), fmt.Sprint(inBucket))
	contains(t, "status", h.tern("status").succeeds(), "on the storage nodes", h.store.URL)
	var reported int64
	for _, n := range h.WithRole(local.Server) {
		reported += h.gauge(n, "tern_server_bucket_bytes")
	}
	equal(t, "the bytes in the bucket, by the metrics", reported, inBucket)

	var reads atomic.Int64
	h.store.Set(func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
		if isSorted(r, http.MethodGet) {
			reads.Add(1)
		}
		pass(w)
	})
	h.restartAll()
	h.verifyLastDay()
	for device := range historyDevices {
		h.verifyNewest(device)
	}
	equal(t, "the reads of the bucket for the last day", reads.Load(), 0)
	if h.verifyTable(h.name); reads.Load() == 0 {
		t.Error("the whole history was read without the bucket")
	}

	h.tern("table alter readings --tier-after off").succeeds()
	h.tern("compact readings").succeeds()
	h.awaitTiered(14)
	h.verifyTable(h.name)
}

func TestATieredTableIsServedWhileTheBucketIsDown(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"hanging", "refusing"} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t, local.Options{Servers: 2, ServerArgs: []string{"--buffer-bytes=2MiB", "--log-bytes=2MiB"}}, " --tier-after 1d")
			h.fill(8)
			h.awaitTiered(8)
			h.store.Set(map[string]s3test.Fault{"hanging": h.store.Hang, "refusing": s3test.Drop}[name])
			h.restartAll()
			h.verifyLastDay()

			// A table that is not tiered shares the server's memory. Late cells give the bucket work to wait for.
			h.await("the other table takes writes", func() error { return h.tryWrite(h.ctx, 10) })
			for _, start := range []string{"0", "2", "4", "6", "8"} {
				h.insist("a tablet moves", func() error { return h.client.Move(h.ctx, rigTable, []byte(start), "server-1") })
			}
			h.insist("the tablet moves", func() error { return h.client.Move(h.ctx, h.name, []byte("t"), "server-1") })
			h.write(3000)
			h.put(h.today.Add(-5*oneDay+time.Second), oneDay/2, 100)
			h.flush()
			before := slices.Collect(maps.Keys(h.filesOf("store-1", ".sorted")))
			for range 25 { // More files than a tablet may have, and more bytes than a server's memory.
				h.putNow(100)
				h.flush()
			}
			eventually(t, "the collector frees room on the storage nodes", func() bool {
				now := h.filesOf("store-1", ".sorted")
				return slices.ContainsFunc(before, func(path string) bool { return now[path] == 0 })
			})
			h.awaitNote("trouble moving files", h.store.URL)
			h.tern("split readings truck-4").succeeds()
			h.tern("move readings truck-4 server-2").succeeds()
			h.dropDevice(5)
			h.tern("merge readings truck-0").succeeds()
			h.putNow(10)
			h.tern("backup create readings monday").succeeds()
			h.restartAll()
			h.verifyLastDay()

			h.store.Set(nil)
			h.verifyTable(h.name)
			h.verify()
			h.awaitSound()
		})
	}
}

func (h *history) dropDevice(device int) {
	prefix := fmt.Sprintf("truck-%d#", device)
	h.must(h.client.DropRows(h.ctx, h.name, api.Prefix([]byte(prefix))))
	maps.DeleteFunc(h.want, func(key string, _ time.Time) bool { return strings.HasPrefix(key, prefix) })
}

func TestWindowsInTheBucketTakeLateCellsDeletesBackupsAndExpiry(t *testing.T) {
	h := newHistory(t, local.Options{Servers: 2}, " --tier-after 1d")
	h.fill(12)
	h.awaitTiered(12)
	h.put(h.today.Add(-9*oneDay+time.Second), oneDay/2, 100)
	h.flush()
	h.putNow(10)
	h.flush()
	h.awaitTiered(13)
	h.verifyTable(h.name)

	_, err := h.client.CreateBackup(h.ctx, "monday", h.name, time.Time{})
	h.must(err)
	backedUp := maps.Clone(h.want)
	h.tern("split readings truck-4").succeeds()
	h.dropDevice(5)
	old := historyKey(0, h.today.Add(-7*oneDay))
	h.must(h.client.Table(h.name).Delete(h.ctx, old))
	delete(h.want, string(old))
	h.verifyTable(h.name)
	h.tern("merge readings truck-0").succeeds()
	h.verifyTable(h.name)
	h.verifyLastDay()

	h.want, backedUp = backedUp, h.want
	for table, keep := range map[string]bool{"same": true, "plain": false} {
		h.must(h.client.RestoreTable(h.ctx, table, "monday", api.RestoreOptions{KeepRules: keep}))
		equal(t, "the restored table is tiered", strings.Contains(h.tern("table describe "+table).succeeds(), "bucket after 1d"), keep)
		h.verifyTable(table)
		h.awaitSound()
		h.must(h.client.DropTable(h.ctx, table))
	}
	h.want = backedUp
	h.must(h.client.DeleteBackup(h.ctx, "monday"))

	kept := h.today.Add(-5 * oneDay)
	h.must(h.client.AlterTable(h.ctx, h.name, api.SetRule("f", api.Rule{MaxAge: time.Since(kept.Add(-2 * time.Hour))})))
	maps.DeleteFunc(h.want, func(_ string, at time.Time) bool { return at.Before(kept) })
	eventually(t, "the expired windows have left the bucket", func() bool { return bytesIn(h.store) <= 3*mostDayBytes })
	h.verifyTable(h.name)
	h.awaitSound()
	h.must(h.client.DropTable(h.ctx, h.name))
	eventually(t, "the bucket is empty", func() bool { return bytesIn(h.store) == 0 })
}

func TestCompactingATieredTableLeavesItsOldWindowsInTheBucket(t *testing.T) {
	h := newHistory(t, local.Options{Servers: 1}, " --tier-after 1d")
	h.fill(8)
	h.awaitTiered(8)
	before := h.store.Files(".sorted")
	h.dropDevice(5)
	h.tern("compact readings").succeeds()
	if onNodes, inBucket := h.placed(); inBucket < 2*onNodes {
		t.Errorf("the storage nodes have %d bytes, and the bucket %d", onNodes, inBucket)
	}
	eventually(t, "the objects with the dropped device are deleted", func() bool {
		now := h.store.Files(".sorted")
		return !slices.ContainsFunc(slices.Collect(maps.Keys(before)), func(path string) bool { return now[path] > 0 })
	})
	h.verifyTable(h.name)
	h.store.Set(s3test.Drop)
	h.restartAll()
	h.verifyLastDay()
}

func TestNoCrashDuringAnUploadLosesAWindow(t *testing.T) {
	t.Parallel()
	for name, point := range map[string]struct {
		method           string
		stored, answered bool
	}{
		"before the upload":    {method: http.MethodPut},
		"after the upload":     {method: http.MethodPut, stored: true},
		"during the read-back": {method: http.MethodGet},
		"before the commit":    {method: http.MethodGet, answered: true},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t, local.Options{Servers: 1}, " --tier-after 40d")
			h.fill(6)
			reached, goOn, passed := make(chan struct{}), make(chan struct{}), make(chan struct{})
			release := sync.OnceFunc(func() { close(goOn) })
			defer release()
			var caught atomic.Bool
			h.store.Set(func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
				if !isSorted(r, point.method) {
					pass(w)
					return
				}
				if caught.Swap(true) { // A repeat must not get past the point.
					<-passed
					pass(w)
					return
				}
				defer close(passed)
				if point.stored {
					pass(httptest.NewRecorder())
				}
				close(reached)
				<-goOn
				if !point.answered {
					panic(http.ErrAbortHandler)
				}
				pass(w)
			})
			h.tern("table alter readings --tier-after 1d").succeeds()
			select {
			case <-reached:
			case <-h.ctx.Done():
				t.Fatal("no upload came so far")
			}
			_, inBucket := h.placed()
			equal(t, "the bytes that the catalog has in the bucket", inBucket, 0)
			if point.answered {
				h.signal(syscall.SIGSTOP, h.names(local.Store)...) // The catalog's log is there.
				release()
				<-passed
			}
			all := h.names(local.Server, local.Store, local.Master)
			h.kill(all...)
			release()

			h.store.Set(s3test.Drop)
			h.restart(all...)
			h.verifyTable(h.name) // The storage nodes still have every window.
			h.store.Set(nil)
			h.awaitTiered(6)
			h.restartAll()
			h.verifyTable(h.name)
			h.awaitSound()
		})
	}
}

func TestTheStorageNodesKeepWhatTheBucketDoesNotGiveBack(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]s3test.Fault{
		"damaged": func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
			if isSorted(r, http.MethodGet) {
				s3test.Garble(w, r, pass)
			} else {
				pass(w)
			}
		},
		"lost": func(w http.ResponseWriter, r *http.Request, pass func(http.ResponseWriter)) {
			if isSorted(r, http.MethodPut) {
				_, _ = io.Copy(io.Discard, r.Body)
			} else {
				pass(w)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHistory(t, local.Options{Servers: 1}, " --tier-after 1d")
			h.store.Set(fault)
			h.fill(6)
			h.awaitNote("could not be read back")
			h.await("status counts what is due", func() error { return lacks(h.tern("status").succeeds(), []string{"to move"}) })
			eventually(t, "the collector has deleted the uploads", func() bool { return bytesIn(h.store) == 0 })
			_, inBucket := h.placed()
			equal(t, "the bytes that the catalog has in the bucket", inBucket, 0)
			h.restartAll()
			h.verifyTable(h.name)
			h.awaitSound()

			h.store.Set(nil)
			h.awaitTiered(6)
			h.verifyTable(h.name)
		})
	}
}

func TestATableThatIsTieredFirstKeepsItsRecentFilesWhenTheClusterGetsABucket(t *testing.T) {
	store := s3test.Start(t)
	h := &history{rig: newRig(t, local.Options{Servers: 1}), store: store, name: "readings", today: time.Now().Truncate(oneDay), want: map[string]time.Time{}}
	h.tern("table create readings " + historyFamily + " --tier-after 1d").succeeds()
	h.fill(6)
	h.awaitNote("readings is tiered by age, but the cluster has no bucket")
	h.kill("master-1")
	start(t, t.TempDir(), s3test.Env(), slices.Concat(h.node("master-1").Argv, []string{"--bucket", store.URL})...).becomesHealthy(h.node("master-1").HTTP)
	h.awaitTiered(6)
	store.Set(s3test.Drop)
	h.kill("server-1")
	h.restart("server-1")
	h.verifyLastDay()
}

// Windows of 1.6 s close and move all the time, while servers are killed and the bucket fails.
func TestTieringKeepsEveryRowUnderLoadAndFaults(t *testing.T) {
	h := newHistory(t, local.Options{Servers: 3}, "")
	h.tern("table alter readings --set f:age=96s --tier-after 1s").succeeds()
	h.tern("split readings truck-4").succeeds()
	ctx, stop := context.WithCancel(h.ctx)
	var striking sync.WaitGroup
	defer striking.Wait()
	defer stop()
	striking.Go(func() {
		faults := []s3test.Fault{nil, s3test.Mute, nil, s3test.Garble, nil, s3test.Slow(200 * time.Millisecond), nil, s3test.Drop}
		for i := 0; ctx.Err() == nil; i++ {
			h.store.Set(faults[i%len(faults)])
			time.Sleep(1100 * time.Millisecond)
		}
		h.store.Set(nil)
	})
	for round := range 120 {
		h.put(time.Now().Add(-100*time.Millisecond), 100*time.Millisecond, 20)
		if round%4 == 0 {
			h.flush()
		}
		if round%25 == 24 {
			victim := h.names(local.Server)[round/25%3]
			h.kill(victim)
			h.restart(victim)
		}
		if round%20 == 19 { // So that the bucket's faults meet reads too.
			h.verifySince(time.Now().Add(-30 * time.Second))
		}
		time.Sleep(100 * time.Millisecond)
	}
	stop()
	striking.Wait()

	// On a slow machine the first rows have expired by now. Those that cannot have are checked.
	h.tern("table alter readings --set f:age=1h").succeeds()
	safe := time.Now().Add(-96 * time.Second)
	h.await("windows are in the bucket", func() error {
		if _, inBucket := h.placed(); inBucket == 0 {
			return fmt.Errorf("it has %d bytes", inBucket)
		}
		return nil
	})
	h.restartAll()
	h.verifySince(safe)
	h.awaitSound()
}

// BenchmarkTieringOfAFullServer times the uploads of one server's 2,000 tablets, which have three small
// windows each that are due at once. It then reads the last day with the bucket down, after a restart.
func BenchmarkTieringOfAFullServer(b *testing.B) {
	const tablets, oldDays, rowsEach, firstDevice = 2000, 3, 48, 10_000
	h := newHistoryWithoutTable(b, local.Options{Servers: 1})
	var cuts [][]byte
	for i := 1; i < tablets; i++ {
		cuts = append(cuts, fmt.Appendf(nil, "truck-%d", firstDevice+2*i))
	}
	families := []api.Family{{Name: "f", Rule: api.Rule{MaxAge: 60 * oneDay}}}
	h.must(h.client.CreateTable(h.ctx, api.Schema{Name: h.name, Families: families, TierAfter: 50 * oneDay}, cuts...))
	putAndFlush := func(from time.Time, step time.Duration) {
		for n := range rowsEach {
			var batch api.Batch
			at := from.Add(time.Duration(n) * step).Truncate(time.Millisecond)
			for i := range tablets {
				key := historyKey(firstDevice+2*i+n%2, at)
				batch.Put(key, "f", nil, api.At(at), historyValue(at))
				h.want[string(key)] = at
			}
			h.insist("a write goes through", func() error { return h.client.Table(h.name).Write(h.ctx, &batch) })
		}
		h.flush()
	}
	for ago := oldDays + 3; ago > 3; ago-- {
		putAndFlush(h.today.Add(-time.Duration(ago)*oneDay), 20*time.Minute)
	}
	old, inBucket := h.placed()
	if inBucket > 0 {
		b.Fatalf("the bucket has %d bytes before any are due", inBucket)
	}
	putAndFlush(time.Now().Add(-time.Hour), time.Minute)

	began := time.Now()
	h.must(h.client.AlterTable(h.ctx, h.name, api.SetTierAfter(2*oneDay)))
	for inBucket < old*99/100 {
		if time.Since(began) > 5*time.Minute {
			b.Fatalf("the bucket has %d of %d bytes", inBucket, old)
		}
		time.Sleep(time.Second)
		_, inBucket = h.placed()
	}
	b.ReportMetric(tablets*oldDays/time.Since(began).Seconds(), "windows/s")

	h.store.Set(h.store.Hang)
	h.restartAll()
	h.verifySince(time.Now().Add(-oneDay))
	h.store.Set(nil)
	h.verifyTable(h.name)
	h.awaitSound()
}
