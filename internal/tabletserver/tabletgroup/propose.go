package tabletgroup

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/tabletserver/split"
)

const (
	// A tablet is split for its load so that the master can even the servers out.
	// The pieces are a quarter of a server's fair share, and no smaller than this.
	piecesPerServer = 4
	minPieceLoad    = 10_000
	// sizeRetry is the wait after a tablet that is too big could not be split.
	sizeRetry = 10 * time.Second
)

// splitting is the state of a tablet's next automatic split.
type splitting struct {
	running  atomic.Bool
	notUntil time.Time // For size. Only splitInBackground uses it.
	ofBackup bool      // It is a tablet of the catalog that holds only a backup's rows. The same.
}

// pieceLoad returns the load that tablets are cut down to. When load has just begun, the master's
// mean does not have it yet. But the mean is no less than what this server's own load adds to it.
func (tg *Group) pieceLoad() float64 {
	a, own := tg.advice.Load(), tg.totals.Load()
	if !a.Automatic {
		return math.Inf(1)
	}
	mean := a.MeanLoad
	if a.Servers > 0 {
		mean = max(mean, own.load/float64(a.Servers))
	}
	return max(mean/piecesPerServer, minPieceLoad)
}

// splitInBackground needs no master.
func (tg *Group) splitInBackground() {
	var running sync.WaitGroup
	defer running.Wait()
	for tg.splitDue.Wait(tg.ctx) == nil {
		advice := tg.advice.Load()
		for tab := range tg.all() {
			if !advice.Automatic || tab.gate.Load() == nil || tab.splitting.running.Load() {
				continue
			}
			at := tab.Row().Location
			if cuts, why := tg.proposeCuts(tab, advice); len(cuts) > 0 {
				tab.splitting.running.Store(true)
				running.Go(func() {
					defer tab.splitting.running.Store(false)
					tg.splitAsProposed(at, cuts, why)
				})
			}
		}
	}
}

// proposeCuts returns none unless the tablet is too busy or too big.
func (tg *Group) proposeCuts(tab *tabletState, advice *Advice) (cuts [][]byte, why string) {
	if cuts := tab.Meter.TakeCuts(); cuts != nil {
		return cuts, fmt.Sprintf("its load was %s a second, and tablets are cut to about %s each, so that servers can share it",
			humanize.Comma(tab.Meter.Load()), humanize.Comma(int64(tg.pieceLoad())))
	}
	size, limit := tab.Size(), advice.TabletBytes
	if tab.splitting.ofBackup {
		limit *= catalog.BackupCoarseness
	}
	if limit <= 0 || size <= limit || time.Now().Before(tab.splitting.notUntil) { // Only a malformed poll gives no limit.
		return nil, ""
	}
	if tab.Table == ids.Catalog && !tab.splitting.ofBackup {
		var err error
		if tab.splitting.ofBackup, err = tg.Catalog.HoldsOnlyABackup(tg.ctx, tab.Keys); err != nil || tab.splitting.ofBackup {
			return nil, "" // A cut is for as long as its table lasts, so none is made in doubt.
		}
	}
	tab.splitting.notUntil = time.Now().Add(sizeRetry)
	view := tab.Data.View(tg.Log.Durable())
	if view == nil {
		return nil, ""
	}
	defer view.Close()
	cuts, err := view.Cuts(tg.ctx, min(int(size/limit), split.MaxPieces-1))
	tg.note("choosing where to split a tablet", err)
	return cuts, fmt.Sprintf("it held %s, and the limit is %s", humanize.IBytes(uint64(size)), humanize.IBytes(uint64(limit)))
}

func (tg *Group) splitAsProposed(at wire.Location, cuts [][]byte, why string) {
	var done bool
	var err error
	if at.Table == ids.Catalog {
		cuts, err = tg.catalogRowsFrom(at, cuts)
	}
	if len(cuts) > 0 {
		done, err = tg.Split(tg.ctx, at, cuts)
	}
	if errs.Is(err, errs.Invalid) && len(cuts) > 1 { // So many rows may be too much for one write.
		cuts = cuts[len(cuts)/2:][:1]
		done, err = tg.Split(tg.ctx, at, cuts)
	}
	if done {
		tg.Logger.Info("split a tablet", "event", "split", "table", at.Table, "keys", at.Range, "pieces", len(cuts)+1, "why", why)
	} else if err != nil && tg.ctx.Err() == nil {
		tg.Logger.Warn("a tablet could not be split", "table", at.Table, "keys", at.Range, "error", err)
	}
}

// catalogRowsFrom moves each cut up to the first row that exists, if there is one.
func (tg *Group) catalogRowsFrom(at wire.Location, cuts [][]byte) (rows [][]byte, _ error) {
	snapshot, err := tg.Snapshot(at.Table, at.Range.Start, false)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	for _, cut := range cuts {
		cells := snapshot.Scan(tg.ctx, keys.Set{{Start: cut}}, tablet.ScanOptions{})
		span, err := cells.Next()
		if err == nil {
			rows = append(rows, slices.Clone(span.Block.Row(span.From)))
		}
		if cells.Close(); err != nil && err != io.EOF {
			return nil, err
		}
	}
	return slices.CompactFunc(rows, bytes.Equal), nil
}
