package tabletgroup

import (
	"cmp"
	"context"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/wal"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/commit"
)

// share is one writer's entries in a relay's delivery.
type share struct {
	validity *late.ShareValidity
	entries  []entry
	rows     []late.Row
	checksum uint64
	refusal  error
	// misrouted is as wire.ShareFailure.Entry.
	misrouted int
}

var (
	// errGoDirect is final, since no relay can bring what the share needs: a wait, a place, or an error for each entry.
	errGoDirect  = errs.New(errs.Precondition, "the share must be sent straight to its owner")
	errNotChosen = errs.New(errs.Exists, "the share has come before")
)

func (s *share) refuse(why error) {
	s.refusal = why
	for i := range s.entries {
		s.entries[i].leftOut = true
	}
}

// refuseIf refuses the shares that fail a test, of those that are left. It reports whether there were any.
func refuseIf(shares []share, fails func(*share) error) (found bool) {
	for i := range shares {
		if s := &shares[i]; s.refusal == nil {
			if why := fails(s); why != nil {
				s.refuse(why)
				found = true
			}
		}
	}
	return found
}

// Relay is what a write does for the relay that has delivered it. The zero value stands for none.
type Relay struct {
	// Carry is called if the delivery offers to carry the record and the log accepts. It must end the carriage.
	Carry func(*wal.Carriage)
	// Release is called if the record is not durable by WaitsTo, with the shares that it leaves out. The write then goes on waiting.
	Release func(refused []wire.ShareFailure)
	WaitsTo time.Time

	refused []wire.ShareFailure
}

// awaitOrRelease returns once a record is durable, or the relay has been released.
func (by Relay) awaitOrRelease(log *wal.Writer, pos ids.Position) {
	if by.Release == nil || log.Durable() >= pos {
		return
	}
	ctx, cancel := context.WithDeadline(context.Background(), by.WaitsTo)
	defer cancel()
	if log.Wait(ctx, pos) != nil && ctx.Err() != nil {
		by.Release(by.refused)
	}
}

// WriteShares applies the chosen shares of a relay's delivery as one record, and returns once that is durable.
//
// They are different writers', so none may hold up the others. A share is refused whole if any of its entries
// would fail or wait, or if its terms fail.
func (tg *Group) WriteShares(
	ctx context.Context, delivery *wire.SharedWrite, chosen []bool, by Relay,
) (refused []wire.ShareFailure, logged wire.LogMark, _ error) {
	came := tg.Late.Elapsed()
	w := newWrite(tg)
	defer w.end()
	if err := w.cells.OpenWrite(delivery.Cells); err != nil || w.cells.Len() > cell.MaxMutations || w.cells.Size() > wire.MaxSharedBytes {
		return nil, logged, errs.New(errs.Invalid, "malformed delivery: its cells are damaged, or too many")
	}
	release, err := tg.claimRoom(delivery.Table, w.cells.Size())
	if err != nil {
		return nil, logged, err
	}
	defer release()
	if err := w.load(&wire.WriteRequest{Table: delivery.Table, Cells: delivery.Cells, Entries: delivery.Entries, Urgent: true}); err != nil {
		return nil, logged, err
	}
	shares, err := w.divide(delivery)
	if err != nil {
		return nil, logged, err
	}
	for i := range shares {
		if !chosen[i] {
			shares[i].refuse(errNotChosen)
		}
	}
	if refuseIf(shares, w.damaged) {
		tg.Logger.Error("a relay has damaged cells, which their writers will send again: check the memory of the servers in this one's group")
	}
	w.time, w.closed = tg.writeTime(), tg.closedIn(w.table)

	var carriage *wal.Carriage
	if delivery.Carries {
		carriage = new(wal.Carriage)
	}
	pos, err := w.commitShares(shares, came, carriage)
	if carriage.Wanted() {
		by.Carry(carriage)
	}
	for i, s := range shares {
		if chosen[i] && (pos == 0 || s.refusal != nil) {
			by.refused = append(by.refused, wire.ShareFailure{Share: i, Error: errs.From(cmp.Or[error](s.refusal, errGoDirect)), Entry: s.misrouted})
		}
	}
	if pos != 0 {
		err = tg.awaitDurableFor(ctx, by, pos, true, w.cells.Size())
	}
	if err != nil {
		return nil, logged, err
	}
	return by.refused, wire.LogMark{Writer: tg.Owner.Incarnation, Position: pos}, nil
}

// damaged refuses a share that is not as its writer sent it.
func (w *write) damaged(s *share) error {
	for _, e := range s.entries {
		w.summer.Add(block.Span{Block: &w.cells, From: e.from, To: e.to})
	}
	if w.summer.Sum(w.table, s.validity.Name) != s.checksum && s.checksum != 0 {
		return errGoDirect
	}
	return nil
}

// troubled refuses a share of which some entry has failed, or needs a row lock.
func (w *write) troubled(s *share) error {
	for i, e := range s.entries {
		if errs.Is(e.err, errs.NotServing) {
			s.misrouted = i + 1
			return e.err
		}
		if e.err != nil || len(w.locked) > 0 && w.locked[string(w.cells.Row(e.from))] {
			return errGoDirect
		}
	}
	return nil
}

func (w *write) divide(delivery *wire.SharedWrite) ([]share, error) {
	sent := delivery.Shares
	shares, at := make([]share, len(sent)), 0
	for i := range sent {
		from := at
		if at += sent[i].Entries; at > len(w.entries) {
			break
		}
		for j := from; j < at; j++ {
			w.entries[j].milliseconds = sent[i].Milliseconds
		}
		shares[i] = share{validity: &sent[i].ShareValidity, entries: w.entries[from:at], rows: w.rows[from:at], checksum: delivery.Sum(i)}
	}
	if at != len(w.entries) {
		return nil, errs.New(errs.Invalid, "malformed delivery: its shares and its entries do not match")
	}
	return shares, nil
}

// commitShares is commitPlain for shares. It returns zero if it has refused them all.
func (w *write) commitShares(shares []share, came time.Duration, carriage *wal.Carriage) (ids.Position, error) {
	rec, delivered := &w.record, &delivered{w, shares}
	return w.commitPlain(func() bool { return refuseIf(shares, w.troubled) }, func() (ids.Position, error) {
		rec.Carriage = carriage
		return rec.commitBy(func(p *commit.Pipeline) (ids.Position, error) {
			return p.CommitShares(&rec.Record, rec, delivered, came)
		})
	})
}

// delivered implements commit.Shares.
type delivered struct {
	write  *write
	shares []share
}

func (d *delivered) Len() int { return len(d.shares) }

func (d *delivered) Refuse(i int, why error) { d.shares[i].refuse(why) }

func (d *delivered) Share(i int) (*late.ShareValidity, []late.Row) {
	if s := &d.shares[i]; s.refusal == nil {
		return s.validity, s.rows
	}
	return nil, nil
}

func (d *delivered) Arrival(i int, epoch uint64) (arrived uint64, _ error) {
	w := d.write
	for _, e := range d.shares[i].entries {
		its, err := w.record.tablets[e.tablet].arrivalFor(&w.cells, []int32{int32(e.from)}, epoch)
		if err != nil {
			return 0, err
		}
		arrived = max(arrived, its)
	}
	return arrived, nil
}
