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

// pieceLoad returns the load that tablets are cut down to.
func (a *Advice) pieceLoad() float64 {
	if !a.Automatic {
		return math.Inf(1)
	}
	return max(a.MeanLoad/piecesPerServer, minPieceLoad)
}

// splitInBackground needs no master.
func (l *Lane) splitInBackground() {
	var running sync.WaitGroup
	defer running.Wait()
	for l.splitDue.Wait(l.ctx) == nil {
		advice := l.advice.Load()
		for h := range l.all() {
			if !advice.Automatic || h.gate.Load() == nil || h.splitting.running.Load() {
				continue
			}
			at := h.Row().Location
			if cuts, why := l.proposeCuts(h, advice); len(cuts) > 0 {
				h.splitting.running.Store(true)
				running.Go(func() {
					defer h.splitting.running.Store(false)
					l.splitAsProposed(at, cuts, why)
				})
			}
		}
	}
}

// proposeCuts returns none unless the tablet is too busy or too big.
func (l *Lane) proposeCuts(h *held, advice *Advice) (cuts [][]byte, why string) {
	if cuts := h.Meter.TakeCuts(); cuts != nil {
		return cuts, fmt.Sprintf("its load was %s a second, and tablets are cut to about %s each, so that servers can share it",
			humanize.Comma(h.Meter.Load()), humanize.Comma(int64(advice.pieceLoad())))
	}
	size, limit := h.Size(), advice.TabletBytes
	if h.splitting.ofBackup {
		limit *= catalog.BackupCoarseness
	}
	if limit <= 0 || size <= limit || time.Now().Before(h.splitting.notUntil) { // Only a malformed poll gives no limit.
		return nil, ""
	}
	if h.Table == ids.Catalog && !h.splitting.ofBackup {
		var err error
		if h.splitting.ofBackup, err = l.Catalog.HoldsOnlyABackup(l.ctx, h.Keys); err != nil || h.splitting.ofBackup {
			return nil, "" // A cut is for as long as its table lasts, so none is made in doubt.
		}
	}
	h.splitting.notUntil = time.Now().Add(sizeRetry)
	view := h.Data.View(l.Log.Durable())
	if view == nil {
		return nil, ""
	}
	defer view.Close()
	cuts, err := view.Cuts(l.ctx, min(int(size/limit), split.MaxPieces-1))
	l.note("choosing where to split a tablet", err)
	return cuts, fmt.Sprintf("it held %s, and the limit is %s", humanize.IBytes(uint64(size)), humanize.IBytes(uint64(limit)))
}

func (l *Lane) splitAsProposed(at wire.Location, cuts [][]byte, why string) {
	var done bool
	var err error
	if at.Table == ids.Catalog {
		cuts, err = l.catalogRowsFrom(at, cuts)
	}
	if len(cuts) > 0 {
		done, err = l.Split(l.ctx, at, cuts)
	}
	if errs.Is(err, errs.Invalid) && len(cuts) > 1 { // So many rows may be too much for one write.
		cuts = cuts[len(cuts)/2:][:1]
		done, err = l.Split(l.ctx, at, cuts)
	}
	if done {
		l.Logger.Info("split a tablet", "event", "split", "table", at.Table, "keys", at.Range, "pieces", len(cuts)+1, "why", why)
	} else if err != nil && l.ctx.Err() == nil {
		l.Logger.Warn("a tablet could not be split", "table", at.Table, "keys", at.Range, "error", err)
	}
}

// catalogRowsFrom moves each cut up to the first row that exists, if there is one.
func (l *Lane) catalogRowsFrom(at wire.Location, cuts [][]byte) (rows [][]byte, _ error) {
	snapshot, err := l.Snapshot(at.Table, at.Range.Start, false)
	if err != nil {
		return nil, err
	}
	defer snapshot.Close()
	for _, cut := range cuts {
		cells := snapshot.Scan(l.ctx, keys.Set{{Start: cut}}, tablet.ScanOptions{})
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
