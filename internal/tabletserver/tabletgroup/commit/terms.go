package commit

import (
	"context"
	"math"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/rpc/late"
)

// Attempt is one sending of a write, straight from its writer. The zero value is that of a write which the server makes itself.
type Attempt struct {
	Validity *late.Validity // Nil if the request has no terms.
	Turn     *late.Turn
}

// Begin waits, for up to timeout, for the writes that have places ahead of an attempt: see late.Queue.
// If it succeeds, the caller must call Turn.Leave, and keep the rows as they are until then.
func (p *Pipeline) Begin(ctx context.Context, validity *late.Validity, rows []late.Row, timeout time.Duration) (Attempt, error) {
	turn, err := p.queue.Await(ctx, p.cfg.Guard, validity, rows, timeout)
	return Attempt{validity, turn}, err
}

// Commit appends a record of some rows to the log and applies it, unless its sender may have given the attempt up.
// An attempt may commit several records. The errors are ErrOutdated and refusals.
func (p *Pipeline) Commit(rec *Record, tablets Tablets, a Attempt, rows []late.Row) (ids.Position, error) {
	rec.flight = flight{table: rec.Table, cells: rec.Cells, validity: a.Validity}
	epoch := uint64(math.MaxUint64) // No arrival is later than a write without terms.
	if a.Validity != nil {
		epoch = a.Validity.AssignmentEpoch
	}
	return p.commit(rec, tablets, func() error {
		arrived, err := tablets.Arrival(epoch)
		if err != nil {
			return err
		}
		if err := p.cfg.Guard.Check(a.Validity, arrived); err != nil {
			return err
		}
		return p.history.Add(a.Turn, rows)
	})
}

// Shares are the attempts of several writers that a relay has brought, for one record. Once that is committed, they must not change until Release.
type Shares interface {
	Len() int
	// Share returns the terms and the rows of one. The terms are nil if it has been refused.
	Share(i int) (*late.ShareValidity, []late.Row)
	// Arrival takes the place of Tablets.Arrival.
	Arrival(i int, epoch uint64) (uint64, error)
	Refuse(i int, why error)
}

// CommitShares is Commit for shares that came at some late.Guard.Elapsed. None of them waits for its turn.
// If it refuses any, it returns ErrOutdated, and the record is to be gathered again from the others.
func (p *Pipeline) CommitShares(rec *Record, tablets Tablets, shares Shares, came time.Duration) (ids.Position, error) {
	rec.flight = flight{table: rec.Table, cells: rec.Cells, shares: shares}
	return p.commit(rec, tablets, func() (err error) {
		for i := range shares.Len() {
			terms, rows := shares.Share(i)
			if terms == nil {
				continue
			}
			if why := p.checkShare(shares, i, terms, rows, came); why != nil {
				shares.Refuse(i, why)
				err = ErrOutdated
			}
		}
		return err
	})
}

// errContended is final, since only a direct write can take a place.
var errContended = errs.New(errs.Precondition, "the share's row has just been written by another, so it must be sent straight to its owner")

func (p *Pipeline) checkShare(shares Shares, i int, terms *late.ShareValidity, rows []late.Row, came time.Duration) error {
	validity := terms.Validity()
	arrived, err := shares.Arrival(i, terms.AssignmentEpoch)
	if err == nil {
		err = p.cfg.Guard.Check(&validity, arrived)
	}
	if err == nil && !p.history.AddShare(&p.queue, terms, came, rows) {
		return errContended
	}
	return err
}
