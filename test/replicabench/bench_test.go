// Package replicabench measures a second site on real processes, with a long link between the follower and the source. It has only a benchmark:
//
//	go test ./test/replicabench -run - -bench . -benchtime 1x -timeout 0
package replicabench

import (
	"bytes"
	"context"
	"flag"
	"log/slog"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/local"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/rpc"
)

var (
	rate      = flag.Int("rate", 500_000, "readings a second")
	seconds   = flag.Int("seconds", 30, "for how long they are timed")
	devices   = flag.Int("devices", 8000, "that send them")
	tablets   = flag.Int("tablets", 48, "that the table begins with")
	before    = flag.Int("before", 5_000_000, "readings that the table has before it is followed")
	roundTrip = flag.Duration("round-trip", 50*time.Millisecond, "of the link")
	planned   = flag.Bool("planned", false, "fail over with --source")
	cpus      = [2]*string{flag.String("source-cpus", "", "the cores of the source's nodes"), flag.String("second-cpus", "", "and of the second site's")}
)

const (
	table     = "readings"
	batchRows = 1000
	// lookEvery is how often the second site is asked for the rows that are awaited. It adds up to that much to each lag.
	lookEvery = 20 * time.Millisecond
)

func TestMain(m *testing.M) {
	defer testkit.RemoveProgram()
	m.Run()
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type site struct {
	*local.Cluster
	*tern.Client
}

func up(b *testing.B, cpus string) site {
	s := site{Cluster: must(local.Start(b.Context(), local.Options{Binary: testkit.Program(b), Dir: b.TempDir(), Servers: 3, CPUs: cpus}))}
	b.Cleanup(func() {
		for _, n := range s.Nodes {
			_ = syscall.Kill(n.PID, syscall.SIGKILL)
		}
		s.Stop()
	})
	s.Client = must(s.Connect(b.Context()))
	b.Cleanup(s.Close)
	return s
}

// sample is the last reading of a batch.
type sample struct {
	key, value   []byte
	acknowledged time.Time
}

// load is a fleet's writers.
type load struct {
	shape   fleet.Tidy
	streams *[fleet.Writers]fleet.Stream
	at      [fleet.Writers]fleet.Position

	mu      sync.Mutex
	written int
	awaited []sample
}

// write sends so many readings, evenly over some time. A writer that has fallen behind catches up.
func (l *load) write(ctx context.Context, to *tern.Table, readings int, over time.Duration) error {
	began, batches, qualifier := time.Now(), readings/batchRows/fleet.Writers, []byte(l.shape.Columns()[0])
	return parallel.Times(ctx, fleet.Writers, fleet.Writers, func(ctx context.Context, w int) error {
		row := fleet.NewRow(l.shape)
		var batch tern.Batch
		for i := range batches {
			time.Sleep(time.Until(began.Add(over * time.Duration(i*fleet.Writers+w) / time.Duration(batches*fleet.Writers))))
			batch.Reset()
			l.at[w], _ = l.streams[w].Take(l.at[w], 1<<62, batchRows, row, func(r *fleet.Row) {
				batch.Add(r.Key, tern.Put(fleet.Family, qualifier, tern.Timestamp(r.Micros), r.Values[0]))
			})
			for err := to.Write(ctx, &batch); err != nil; err = to.Write(ctx, &batch) {
				if tern.RetryAfter(err) == 0 {
					return err
				}
				time.Sleep(tern.RetryAfter(err))
			}
			l.mu.Lock()
			l.written, l.awaited = l.written+batchRows, append(l.awaited, sample{slices.Clone(row.Key), slices.Clone(row.Values[0]), time.Now()})
			l.mu.Unlock()
		}
		return nil
	})
}

// await returns how long each sample took to be readable, once the writers are done and all have been.
func (l *load) await(b *testing.B, at *tern.Table, done <-chan struct{}) (lags []time.Duration) {
	var left []sample
	for ended := false; !ended || len(left) > 0; time.Sleep(lookEvery) {
		select {
		case <-done:
			ended = true
		default:
		}
		l.mu.Lock()
		left, l.awaited = append(left, l.awaited...), nil
		l.mu.Unlock()
		var keys [][]byte
		for _, s := range left {
			keys = append(keys, s.key)
		}
		rows := must(at.GetMany(b.Context(), keys))
		var still []sample
		for i, s := range left {
			if len(rows[i].Cells) == 0 {
				still = append(still, s)
			} else if lags = append(lags, time.Since(s.acknowledged)); !bytes.Equal(rows[i].Cells[0].Value, s.value) {
				b.Fatalf("the second site has a wrong value in row %q", s.key)
			}
		}
		left = still
	}
	return lags
}

// check requires that a table has every reading that was written, each right, and nothing else.
func (l *load) check(b *testing.B, at *tern.Table) {
	rows := 0
	var counting sync.Mutex
	testkit.Check(b, parallel.Times(b.Context(), 8, *devices, func(ctx context.Context, id int) error {
		d, want, n := l.shape.Fleet.Device(id), fleet.NewRow(l.shape), int64(0)
		sent := l.streams[d.Writer()].Begun(d, l.at[d.Writer()])
		l.shape.Fill(want, d, 0)
		first := slices.Clone(want.Key)
		l.shape.Fill(want, d, sent)
		for row, err := range at.Scan(ctx, tern.Range(first, slices.Clone(want.Key))) {
			if err != nil {
				return err
			}
			l.shape.Fill(want, d, n)
			if n++; !bytes.Equal(row.Key, want.Key) || len(row.Cells) != 1 || !bytes.Equal(row.Cells[0].Value, want.Values[0]) {
				b.Errorf("the second site has row %q in place of %q, or a wrong value", row.Key, want.Key)
				return nil
			}
		}
		counting.Lock()
		defer counting.Unlock()
		rows += int(n)
		return nil
	}))
	if all := must(at.Count(b.Context(), tern.Prefix(nil))); rows != l.written || all != int64(rows) {
		b.Errorf("%d readings were written, and the second site has %d of them among %d rows", l.written, rows, all)
	}
}

func BenchmarkSecondSite(b *testing.B) {
	ctx, source, second := b.Context(), up(b, *cpus[0]), up(b, *cpus[1])
	l := &load{shape: fleet.Tidy{Fleet: fleet.Fleet{Seed: 1, Devices: *devices}}}
	l.streams = l.shape.Fleet.Streams(l.shape, fleet.Every)
	testkit.Check(b, source.CreateTable(ctx, tern.Schema{Name: table, Families: []tern.Family{{Name: fleet.Family}}}, l.shape.Cuts(*tablets)...))
	testkit.Check(b, l.write(ctx, source.Table(table), *before, 0))
	testkit.Check(b, source.EnableStream(ctx, table, 0))

	far := must(tern.Connect(rpc.WithNetwork(ctx, longLink{rpc.NetworkOf(ctx), *roundTrip}), source.Seeds()...))
	defer far.Close()
	near := must(second.Connect(ctx))
	defer near.Close()
	followed, began := make(chan error, 1), time.Now()
	go func() { followed <- near.Follow(ctx, table, far, slog.Default()) }()
	for _, err := second.Table(table).Get(ctx, []byte("k")); err != nil; _, err = second.Table(table).Get(ctx, []byte("k")) {
		select {
		case err := <-followed:
			b.Fatal(err)
		case <-time.After(lookEvery):
		}
	}
	b.ReportMetric(time.Since(began).Seconds(), "seeding-s")

	l.awaited = nil
	done, earlier := make(chan struct{}), l.written
	go func() {
		defer close(done)
		began := time.Now()
		if err := l.write(ctx, source.Table(table), *rate**seconds, time.Duration(*seconds)*time.Second); err != nil {
			b.Error(err)
		}
		b.ReportMetric(float64(l.written-earlier)/time.Since(began).Seconds(), "readings/s")
	}()
	lags := l.await(b, second.Table(table), done)
	slices.Sort(lags)
	b.ReportMetric(lags[len(lags)/2].Seconds(), "lag-p50-s")
	b.ReportMetric(lags[len(lags)*99/100].Seconds(), "lag-p99-s")
	b.ReportMetric(lags[len(lags)-1].Seconds(), "lag-max-s")

	args := []string{"promote", table, "--cluster", second.Dir}
	if *planned {
		args = append(args, "--source", strings.Join(source.Seeds(), ","))
	} else {
		time.Sleep(time.Second) // A sample may be there before the rest of its window.
	}
	began = time.Now()
	if out, err := exec.CommandContext(ctx, testkit.Program(b), args...).CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, out)
	}
	testkit.Check(b, l.write(ctx, second.Table(table), batchRows*fleet.Writers, 0))
	b.ReportMetric(time.Since(began).Seconds(), "promote-s")
	testkit.Check(b, <-followed)
	l.check(b, second.Table(table))
}
