package commit

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/storage/wal"
)

// fakeLog is durable as far as a test says.
type fakeLog struct {
	mu            sync.Mutex
	records       [][]byte // Unless discards is set.
	discards      bool
	last, durable ids.Position
	maxWrite      int64
	failure       error
	changed       notify.Broadcast
}

func (l *fakeLog) AppendWith(_ wal.Contents, parts ...[]byte) ids.Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.discards {
		l.records = append(l.records, slices.Concat(parts...))
	}
	l.last++
	return l.last
}

func (l *fakeLog) Weigh(int64)     {}
func (l *fakeLog) MaxWrite() int64 { return l.maxWrite }

func (l *fakeLog) Durable() ids.Position {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.durable
}

func (l *fakeLog) sync(through ids.Position) {
	l.mu.Lock()
	l.durable = max(l.durable, through)
	l.mu.Unlock()
	l.changed.Raise()
}

func (l *fakeLog) Wait(ctx context.Context, position ids.Position) error {
	for next := l.changed.Next(); l.failure == nil && l.Durable() < position; next = l.changed.Next() {
		select {
		case <-next:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return l.failure
}

// fakeTablets are those of one record.
type fakeTablets struct {
	outdated  bool
	arrived   uint64
	timestamp int64
	preparing func() // May be nil.
	applied   ids.Position
}

func (f *fakeTablets) Ready() error {
	if f.outdated {
		return ErrOutdated
	}
	return nil
}

func (f *fakeTablets) Arrival(uint64) (uint64, error) { return f.arrived, nil }

func (f *fakeTablets) Prepare() int64 {
	if f.preparing != nil {
		f.preparing()
	}
	return f.timestamp
}

func (f *fakeTablets) Apply(position, durable ids.Position) {
	if f.applied != 0 || durable >= position {
		panic("a record is applied twice, or is visible before it is in the memtables")
	}
	f.applied = position
}

type fakeShares struct {
	terms   []*late.ShareValidity // Nil once refused.
	rows    [][]late.Row
	arrived uint64
}

func (f *fakeShares) Len() int                                      { return len(f.terms) }
func (f *fakeShares) Share(i int) (*late.ShareValidity, []late.Row) { return f.terms[i], f.rows[i] }
func (f *fakeShares) Arrival(int, uint64) (uint64, error)           { return f.arrived, nil }
func (f *fakeShares) Refuse(i int, _ error)                         { f.terms[i] = nil }

// rig is a pipeline on a fake log.
type rig struct {
	*Pipeline
	t      *testing.T
	log    *fakeLog
	guard  *late.Guard
	fenced bool
	names  uint64
}

var errFenced = errors.New("fenced")

func newRig(t *testing.T) *rig {
	r := &rig{t: t, log: new(fakeLog), guard: late.NewGuard(new(rpc.Server), func(ids.Incarnation) bool { return true })}
	r.Pipeline = New(Config{Server: "test", Guard: r.guard, Log: r.log, Confirm: func() func(context.Context) error {
		return func(context.Context) error {
			if r.fenced {
				return errFenced
			}
			return nil
		}
	}})
	time.Sleep(time.Millisecond) // A Wanted of zero would mean none.
	return r
}

// terms returns those of an attempt that is made now.
func (r *rig) terms(lasts time.Duration) *late.Validity {
	now := r.guard.Read()
	r.names++
	return &late.Validity{
		BootID: now.BootID, AssignmentEpoch: now.AssignmentEpoch, Name: late.Name{ID: r.names, Until: now.Elapsed + lasts}, Sender: 1, Wanted: now.Elapsed,
	}
}

func (r *rig) cancel(terms *late.Validity) {
	testkit.Check(r.t, r.guard.Cancel(r.t.Context(), terms.BootID, terms.Name))
}

func recordOf(table ids.Table, rows ...string) (*Record, []late.Row) {
	rec := &Record{Table: table, Cells: new(block.Block)}
	var hashes []late.Row
	for _, row := range rows {
		rec.Cells.Add(&cell.Cell{Row: []byte(row), Family: []byte("f"), Kind: cell.Put})
		hashes = append(hashes, late.RowOf(table, []byte(row)))
	}
	rec.Encoded = rec.Cells.Encode(nil, block.Fast)
	return rec, hashes
}

// write commits some rows of table 1, which must be accepted.
func (r *rig) write(terms *late.Validity, rows ...string) (*Record, ids.Position) {
	rec, hashes := recordOf(1, rows...)
	position, err := r.Commit(rec, new(fakeTablets), Attempt{Validity: terms}, hashes)
	testkit.Check(r.t, err)
	return rec, position
}

func (r *rig) doubt(table ids.Table, ranges ...keys.Range) *Doubt {
	d, err := r.Doubt(r.t.Context(), table, ranges, time.Minute)
	testkit.Check(r.t, err)
	return d
}

// waits reports whether Resolve would.
func (r *rig) waits(d *Doubt) bool {
	ctx, cancel := context.WithCancel(r.t.Context())
	cancel()
	return r.Resolve(ctx, d) != nil
}
