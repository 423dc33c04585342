package replay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/block/blocktest"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/observe/steps"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/wal"
)

// pipes is a network. A listener that nobody serves is a frozen server.
type pipes map[string]listener

func (pipes) Listen(string) (net.Listener, error) { return nil, errors.ErrUnsupported }

func (p pipes) Dial(ctx context.Context, addr string) (net.Conn, error) {
	near, far := net.Pipe()
	select {
	case p[addr].conns <- far:
		return near, nil
	case <-p[addr].ctx.Done():
		return nil, errors.New("connection refused")
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

type listener struct {
	ctx   context.Context
	conns chan net.Conn
}

func (listener) Close() error   { return nil }
func (listener) Addr() net.Addr { return nil }

func (l listener) Accept() (net.Conn, error) {
	select {
	case c := <-l.conns:
		return c, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

const workers, segments, recordsEach, tabletsEach = 3, 45, 4, 3

// funeral is the replay of a random log of puts and deletes, by several workers.
type funeral struct {
	t       *testing.T
	plan    *Plan
	records [][]cell.Cell // The first is at position 1.
	network pipes
	read    func(segment int) error // Says whether a segment can be read just now.
	late    time.Duration           // How long after the others the first worker gets the plan.
	beside  int                     // Other replays, with which each worker shares its room.

	mu     sync.Mutex
	reads  int
	saves  int
	saved  time.Time                 // The last save.
	tables map[int]map[string]string // By assignment: what its saved edit sets come to.
	ended  map[int]bool              // By assignment.
}

func newFuneral(t *testing.T, random *rand.Rand) *funeral {
	f := &funeral{t: t, plan: &Plan{ID: fmt.Sprint(random.Int())}, network: pipes{}, tables: map[int]map[string]string{}, ended: map[int]bool{}}
	f.read = func(int) error { return nil }
	for i := range workers * tabletsEach {
		after := ids.Position(random.IntN(segments * recordsEach / 2))
		f.plan.Assignments = append(f.plan.Assignments, Assignment{Table: 5, Range: span(fmt.Sprint(i), fmt.Sprint(i, "~")), After: after, WorkerIndex: i % workers})
	}
	for i := range segments {
		f.plan.Segments = append(f.plan.Segments, wal.Segment{First: ids.Position(i*recordsEach + 1), Last: ids.Position((i + 1) * recordsEach)})
	}
	for pos := range segments * recordsEach {
		cells := make([]cell.Cell, 30)
		for i := range cells {
			cells[i] = cell.Cell{Row: fmt.Appendf(nil, "%02d", random.IntN(100)), Kind: cell.DeleteRow}
			if random.IntN(4) > 0 {
				cells[i].Kind, cells[i].Family, cells[i].Value = cell.Put, []byte("f"), fmt.Appendf(nil, "%d.%d", pos, i)
			}
		}
		f.records = append(f.records, cells)
	}
	for i, a := range f.plan.Assignments {
		f.tables[i] = f.truth(i, a.After)
	}
	for index := range workers {
		f.plan.Workers = append(f.plan.Workers, fmt.Sprint(index))
	}
	return f
}

func apply(table map[string]string, c *cell.Cell) {
	if delete(table, string(c.Row)); c.Kind == cell.Put {
		table[string(c.Row)] = string(c.Value)
	}
}

func (f *funeral) truth(assignment int, through ids.Position) map[string]string {
	table, a := map[string]string{}, f.plan.Assignments[assignment]
	for _, cells := range f.records[:max(through, a.After)] {
		for i := range cells {
			if a.Range.Contains(cells[i].Row) {
				apply(table, &cells[i])
			}
		}
	}
	return table
}

func (f *funeral) readSegment(_ context.Context, s wal.Segment, each func(ids.Position, []byte) error) error {
	f.mu.Lock()
	f.reads++
	f.mu.Unlock()
	for pos := s.First; pos <= s.Last; pos++ {
		r := Record{Table: 5}
		if err := each(pos, blocktest.Block(f.records[pos-1]).Encode(r.AppendHeader(nil), block.Fast)); err != nil {
			return err
		}
		if err := f.read(int(s.First) / recordsEach); err != nil {
			return err
		}
	}
	return nil
}

// save checks each edit set as if its worker were to die next: the position that it
// names must be just the one that its tablet has then reached.
func (f *funeral) save(editSets []EditSet, last bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.saves, f.saved = f.saves+1, time.Now()
	for _, p := range editSets {
		for _, layer := range p.Layers() {
			span, err := layer.Next()
			for ; err == nil; span, err = layer.Next() {
				for i := span.From; i < span.To; i++ {
					var c cell.Cell
					span.Block.Cell(i, &c)
					apply(f.tables[p.Assignment], &c)
				}
			}
			if layer.Close(); err != io.EOF {
				f.t.Error(err)
			}
		}
		if want := f.truth(p.Assignment, p.Through); f.ended[p.Assignment] || !maps.Equal(f.tables[p.Assignment], want) {
			f.t.Errorf("tablet %d at %d has %v, not %v", p.Assignment, p.Through, f.tables[p.Assignment], want)
		}
		f.ended[p.Assignment] = last && int(p.Through) == len(f.records)
	}
}

// hold runs the replay. The first worker calls trouble before each save, and has
// left if that fails. If trouble is nil, it is frozen from the start.
func (f *funeral) hold(trouble func(ctx context.Context, die func()) error) {
	var others, all sync.WaitGroup
	defer all.Wait()
	lives, end := context.WithCancel(f.t.Context())
	defer end()
	deaths := make([]func(), workers)
	for index, addr := range f.plan.Workers {
		ctx, die := context.WithCancel(lives)
		f.network[addr], deaths[index] = listener{ctx, make(chan net.Conn)}, die
	}
	for index, addr := range f.plan.Workers {
		if index == 0 && trouble == nil {
			continue
		}
		ctx, pool := f.network[addr].ctx, rpc.NewPool(f.network)
		defer pool.Close()
		w := NewWorker(ctx, Config{
			Read: f.readSegment, Now: func() int64 { return now }, Pool: pool, Log: slog.New(slog.DiscardHandler), EditBytes: 4 << 10, Cores: 2,
		})
		for i := range f.beside {
			defer w.Join(&Plan{ID: fmt.Sprint("beside ", i), Workers: []string{addr}}, 0, new(steps.Times)).Leave()
		}
		var calls rpc.Server
		Fetch.Handle(&calls, w.Serve)
		Attend.Handle(&calls, func(ctx context.Context, r *Request) (*rpc.None, error) { return nil, w.Attend(ctx, r) })
		all.Go(func() { calls.Serve(ctx, f.network[addr]) })
		group := map[bool]*sync.WaitGroup{true: &all, false: &others}[index == 0]
		group.Go(func() {
			if index == 0 {
				time.Sleep(f.late)
			}
			task := w.Join(f.plan, index, new(steps.Times))
			defer task.Leave()
			_ = task.Replay(ctx, func(error) {}, func(editSets []EditSet, last bool) (err error) {
				time.Sleep(testkit.N(time.Millisecond)) // Saves overtake each other, if they can.
				if p := w.Progress(); last && ctx.Err() == nil && (len(p) != 1 || p[0].Done != segments || p[0].Segments != segments || p[0].Tablets == 0) {
					f.t.Errorf("at the end of the log, the progress is %+v", p)
				}
				if index == 0 {
					err = trouble(ctx, deaths[0])
				}
				if err == nil {
					f.save(editSets, last)
				}
				return err
			})
		})
	}
	others.Wait()
	time.Sleep(time.Hour)
}

func (f *funeral) wantEnded(fromWorker int) {
	for i, a := range f.plan.Assignments {
		if a.WorkerIndex >= fromWorker && !f.ended[i] {
			f.t.Errorf("tablet %d never had its last edit set", i)
		}
	}
}

func inFuneral(t *testing.T, name string, test func(*funeral)) {
	t.Run(name, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) { test(newFuneral(t, testkit.Rand(t))) })
	})
}

func TestASlowHeirIsWaitedForAndNoSegmentIsReadTwice(t *testing.T) {
	for _, delay := range []time.Duration{0, 4 * time.Second} {
		inFuneral(t, delay.String(), func(f *funeral) {
			f.hold(func(ctx context.Context, _ func()) error { return backoff.Sleep(ctx, delay) })
			if f.wantEnded(0); f.reads != segments || f.saves < 5*workers {
				f.t.Errorf("%d reads of %d segments, and %d saves with little memory", f.reads, segments, f.saves)
			}
		})
	}
}

func TestTheOthersFinishWithoutAnHeir(t *testing.T) {
	for name, trouble := range map[string]func(context.Context, func()) error{
		"frozen": nil,
		"dead":   func(ctx context.Context, die func()) error { die(); return ctx.Err() },
		"gone":   func(context.Context, func()) error { return errors.New("its table was dropped") },
		"stuck":  func(ctx context.Context, _ func()) error { <-ctx.Done(); return ctx.Err() },
	} {
		inFuneral(t, name, func(f *funeral) {
			f.hold(trouble)
			f.wantEnded(1)
		})
	}
}

// The others' first fetches fail, and so they never take those pieces. But they find the worker there when they next ask.
func TestAWorkerThatJoinsJustTooLateHoldsUpNobody(t *testing.T) {
	inFuneral(t, "late", func(f *funeral) {
		began := time.Now()
		f.late, f.beside = planDelay+attendEvery/5, 3
		f.hold(func(context.Context, func()) error { return nil })
		if f.wantEnded(0); f.saved.Sub(began) > maxWorkerStall/2 {
			f.t.Errorf("the replay took %v", f.saved.Sub(began))
		}
	})
}

func TestASegmentThatBreaksOffIsWaitedFor(t *testing.T) {
	inFuneral(t, "for five minutes", func(f *funeral) {
		mended := time.Now().Add(5 * time.Minute)
		f.read = func(segment int) error {
			if segment == segments*2/3 && time.Now().Before(mended) {
				return io.ErrUnexpectedEOF
			}
			return nil
		}
		f.hold(func(context.Context, func()) error { return nil })
		f.wantEnded(0)
	})
}
