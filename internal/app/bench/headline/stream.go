package headline

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/app/bench/fleet"
	"github.com/terntables/tern/internal/app/bench/load"
	"github.com/terntables/tern/internal/app/bench/report"
	"github.com/terntables/tern/internal/app/bench/scenario"
)

// lagSample is one in how many changes have their lag measured.
const lagSample = 64

// streamReport is what one reader of the table's change stream got. A lag is from a change's stamp, which is before its acknowledgement.
type streamReport struct {
	Changes  int64         `json:"changes"`
	LagP50   report.Figure `json:"lag_p50_ms"`
	LagP99   report.Figure `json:"lag_p99_ms"`
	LagWorst report.Figure `json:"lag_worst_ms"`
}

// follower reads a change stream.
type follower struct {
	table    *tern.Table
	bookmark tern.Bookmark
	changes  int64
	lags     load.Waits
}

func (f *follower) read(ctx context.Context, options ...tern.ChangesOption) error {
	for page, err := range f.table.Changes(ctx, f.bookmark, options...) {
		if err != nil {
			return fmt.Errorf("reading the change stream: %w", err)
		}
		now := time.Now()
		for change := range page.All() {
			if f.changes++; f.changes%lagSample == 0 {
				f.lags.Add(max(now.Sub(time.UnixMicro(int64(change.Stamp))), 0))
			}
		}
		f.bookmark = page.Bookmark
	}
	return nil
}

func (r *run) enableStream(ctx context.Context) error {
	if !r.stream {
		return nil
	}
	return r.rig.Client.EnableStream(ctx, r.table, 0)
}

// followed has a reader follow the stream during a phase, and then requires that it has had a change for each reading.
func (r *run) followed(phase scenario.Job) scenario.Job {
	if !r.stream {
		return phase
	}
	return func(ctx context.Context) error {
		f, before := follower{table: r.rig.Client.Table(r.table)}, r.acknowledged()
		following, stop := context.WithCancel(ctx)
		ended := make(chan error, 1)
		go func() { ended <- f.read(following) }()
		err := phase(ctx)
		failed := len(ended) > 0
		stop()
		if failure := <-ended; failed || err != nil {
			return errors.Join(err, failure)
		}
		if err := f.read(ctx, tern.UntilNow()); err != nil {
			return err
		}
		// A reading that is sent twice may make one change or two.
		if want := r.acknowledged() - before; !r.messy && (f.changes < want || f.changes > want && r.disturb != killServer) {
			return fmt.Errorf("%w: the stream has %d changes, and %d readings were acknowledged", fleet.ErrWrong, f.changes, want)
		}
		out := &streamReport{Changes: f.changes}
		out.LagP50, out.LagP99, _, out.LagWorst = report.Percentiles(f.lags.Summary())
		r.record.stream = out
		return nil
	}
}
