package tabletgroup

import (
	"context"
	"slices"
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
}

func (s *share) refused() bool { return s.entries[0].leftOut }

func (s *share) refuse() {
	for i := range s.entries {
		s.entries[i].leftOut = true
	}
}

// refuseIf refuses the shares that fail a test, of those that are left. It reports whether there were any.
func refuseIf(shares []share, fails func(*share) bool) (found bool) {
	for i := range shares {
		if s := &shares[i]; !s.refused() && fails(s) {
			s.refuse()
			found = true
		}
	}
	return found
}

// WriteShares applies the shares of a relay's delivery as one record, and returns once that is durable.
//
// They are different writers', so none may hold up the others. A share is refused whole if any of its entries
// would fail or wait, or if its terms fail or last beyond latest. Its writer then sends it to Write.
//
// If the relay offers to carry the record and the log accepts, carry is called, which must end the carriage.
func (tg *Group) WriteShares(
	ctx context.Context, delivery *wire.SharedWrite, latest time.Duration, carry func(*wal.Carriage),
) (refused []int, logged wire.LogMark, _ error) {
	came := tg.Late.Elapsed()
	w := newWrite(tg)
	defer w.end()
	if err := w.cells.OpenWrite(delivery.Cells); err != nil || w.cells.Len() > cell.MaxMutations || w.cells.Size() > wire.MaxSharedBytes {
		return nil, logged, errs.New(errs.Invalid, "malformed delivery: its cells are damaged, or too many")
	}
	tg.scheduleWrite(ctx, delivery.Table, w.cells.Len(), wire.RelayTimeout/3) // The rest is for the log.
	release, err := tg.admit(ctx, w.cells.Size(), 0)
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
	refuseIf(shares, func(s *share) bool { return s.validity.Name.Until > latest })
	if refuseIf(shares, w.damaged) {
		tg.Logger.Error("a relay has damaged cells, which their writers will send again: check the memory of the servers in this one's group")
	}
	w.time, w.closed = tg.writeTime(), tg.closedIn(w.table)

	var carriage *wal.Carriage
	if delivery.Carries {
		carriage = new(wal.Carriage)
	}
	pos, err := w.commitShares(ctx, shares, came, carriage)
	if carriage.Wanted() {
		carry(carriage)
	}
	if pos != 0 {
		err = tg.awaitDurable(ctx, pos, true)
	}
	if err != nil {
		return nil, logged, err
	}
	for i := range shares {
		if pos == 0 || shares[i].refused() {
			refused = append(refused, i)
		}
	}
	return refused, wire.LogMark{Writer: tg.Owner.Incarnation, Position: pos}, nil
}

// damaged reports whether a share is not as its writer sent it.
func (w *write) damaged(s *share) bool {
	for _, e := range s.entries {
		w.summer.Add(block.Span{Block: &w.cells, From: e.from, To: e.to})
	}
	return w.summer.Sum(w.table, s.validity.Name) != s.checksum && s.checksum != 0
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
		shares[i] = share{&sent[i].ShareValidity, w.entries[from:at], w.rows[from:at], delivery.Sum(i)}
	}
	if at != len(w.entries) {
		return nil, errs.New(errs.Invalid, "malformed delivery: its shares and its entries do not match")
	}
	return shares, nil
}

// commitShares is commitPlain for shares. It returns zero if it has refused them all.
func (w *write) commitShares(ctx context.Context, shares []share, came time.Duration, carriage *wal.Carriage) (ids.Position, error) {
	troubled := func(s *share) bool {
		return slices.ContainsFunc(s.entries, func(e entry) bool {
			return e.err != nil || len(w.locked) > 0 && w.locked[string(w.cells.Row(e.from))]
		})
	}
	rec, delivered := &w.record, &delivered{w, shares}
	return w.commitPlain(ctx, func() bool { return refuseIf(shares, troubled) }, func() time.Duration { return 0 }, func() (ids.Position, error) {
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

func (d *delivered) Len() int     { return len(d.shares) }
func (d *delivered) Refuse(i int) { d.shares[i].refuse() }

func (d *delivered) Share(i int) (*late.ShareValidity, []late.Row) {
	if s := &d.shares[i]; !s.refused() {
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
