package scale

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/base/parallel"
)

// scansAtOnce is how many ranges a generator verifies at a time.
const scansAtOnce = 128

// census is what one generator brings from an audit.
type census struct {
	Acknowledged, Expected, Found int64
	Surges                        []fleet.Digest
}

// verify reads every row of the devices that --audit asks for, and of the hot ranges.
func (r *run) verify(ctx context.Context) error {
	if err := r.catchUp(ctx); err != nil {
		return err
	}
	began := time.Now()
	r.announce("audit", began)
	mine, err := r.count(ctx)
	if err != nil {
		return err
	}
	parts, err := meet(ctx, &r.team, mine)
	if err != nil {
		return err
	}
	all := census{Acknowledged: int64(r.watched) * fleet.DayRows, Surges: make([]fleet.Digest, len(r.surges))}
	for _, p := range parts {
		all.Acknowledged, all.Expected, all.Found = all.Acknowledged+p.Acknowledged, all.Expected+p.Expected, all.Found+p.Found
		for i, sent := range p.Surges {
			all.Surges[i] = fleet.Digest{Cells: all.Surges[i].Cells + sent.Cells, Sum: all.Surges[i].Sum + sent.Sum}
		}
	}
	if r.auditShare == 1 && all.Expected != all.Acknowledged {
		return fmt.Errorf("the writers counted %d rows, and their schedule has %d", all.Acknowledged, all.Expected)
	}
	if r.result.Rows, r.result.Lost = all.Expected, all.Expected-all.Found; r.result.Lost != 0 {
		return fmt.Errorf("%d of %d acknowledged rows are lost", r.result.Lost, r.result.Rows)
	}
	for i, sent := range all.Surges {
		if r.result.Rows += sent.Cells; i%r.parts == r.part {
			if err := r.verifySurge(ctx, r.surges[i].Surge, sent); err != nil {
				return fmt.Errorf("reading a hot range back: %w", err)
			}
		}
	}
	if _, err := meet(ctx, &r.team, true); err != nil {
		return err
	}
	r.result.OK, r.result.AuditS = true, report.Seconds(time.Since(began))
	r.rig.Say("the audit found all %d rows in %v s", r.result.Rows, r.result.AuditS)
	return nil
}

// count reads this generator's share of the ranges, which the seed chooses.
func (r *run) count(ctx context.Context) (census, error) {
	ctx, cancel := context.WithTimeout(ctx, meetTimeout)
	defer cancel()
	var expected, found atomic.Int64
	ranges := min(int(float64(r.parts*scansAtOnce)/r.auditShare), r.devices)
	chosen := rand.New(rand.NewPCG(r.Seed, 0)).Perm(ranges)[:int(math.Ceil(float64(ranges)*r.auditShare))]
	from, to := r.share(len(chosen))
	err := parallel.Try(ctx, max(scansAtOnce/r.perWriter(), 1), chosen[from:to], func(ctx context.Context, i int) error {
		first, end := i*r.devices/ranges, (i+1)*r.devices/ranges
		expected.Add(r.Expected(first, end))
		return r.insist(ctx, func() error {
			n, err := r.Count(ctx, first, end)
			if err == nil {
				found.Add(n)
			}
			return err
		})
	})
	mine := census{Acknowledged: r.acknowledged(), Expected: expected.Load(), Found: found.Load()}
	for _, s := range r.surges {
		mine.Surges = append(mine.Surges, s.sent)
	}
	return mine, err
}

func (r *run) verifySurge(ctx context.Context, s fleet.Surge, sent fleet.Digest) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	rows := tern.Range(s.Start(), fleet.Surge{First: s.First + hotDevices}.Start())
	return r.insist(ctx, func() error {
		var got fleet.ReadBack
		for c, err := range r.Rows.ScanCells(ctx, rows) {
			if err == nil {
				err = got.Cell(c.Key, int64(c.Timestamp), c.Value)
			}
			if err != nil {
				return err
			}
		}
		return got.End(sent)
	})
}
