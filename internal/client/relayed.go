package client

// This file is a write's side of relays: which of its parts are shares, and what follows when one comes back.

import (
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client/locate"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/rpc/late/once"
)

// errGoDirect is the outcome of a share that was not applied, and that only its owner can deal with. No caller sees it.
var errGoDirect error = errs.New(errs.Busy, "the write was not relayed")

// errNoRelay is the refusal of a share that has no way just now.
var errNoRelay error = errs.New(errs.Busy, "not sent, because no relay reaches the rows' server just now")

// via is the way of a part that goes through a relay, as one share.
type via struct {
	way              // Its relay is nil if the part goes direct, or waits.
	waits  bool      // It has no way.
	wanted time.Time // As in late.Relaying. Zero unless the write is a gateway's.

	// These are set when its call begins, and guarded by that call's lock.
	sent     time.Time
	relaying *late.Relaying
	validity late.ShareValidity
	copies   once.Copies
	setBack  bool // Some copy has run out, or has had no answer.
	cured    bool // It was refused for tablets that have just arrived, and the client now has terms for those.
	// holder is the exchange whose answer the share waits for. It is nil while the share waits for another.
	holder *exchange
}

// chooseRelays gives a way to the small parts of a wide write. It returns how many of them do not go direct.
func (w *write) chooseRelays() (relayed int) {
	relays := &w.table.client.relays
	isWide := func(parts []*part) bool { return w.wide || max(len(parts), w.options.Width) >= relays.width }
	if w.options.Separate || !isWide(w.cutParts) {
		return 0
	}
	w.small = w.small[:0]
	ranOut := func(e entry) bool { return e.ranOut }
	for _, p := range w.cutParts {
		if !p.direct && p.bytes < maxShareBytes && (!slices.ContainsFunc(p.entries, ranOut) || !w.hasLostPatience()) {
			w.small = append(w.small, p)
		}
	}
	if len(w.small) == 0 || !isWide(w.small) {
		return 0
	}
	w.wide, w.ways = true, slices.Grow(w.ways[:0], len(w.small))[:len(w.small)]
	wake := (<-chan struct{})(w.wake)
	if len(w.small) < len(w.cutParts) || len(w.pending) > 0 {
		wake = raised // Those must not wait.
	}
	relays.ways(w.ctx, w.ways, func(i int) *locate.Server { return w.small[i].server }, w.follows, wake)
	wanted, err := w.wantedAt()
	for i, p := range w.small {
		if way := w.ways[i]; !way.direct && err == nil { // A direct attempt will meet the error too.
			p.via = via{way: way, waits: way.relay == nil, wanted: wanted}
			relayed++
		}
	}
	return relayed
}

var raised = func() <-chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

// hasLostPatience reports whether shares that have run out go direct, although some relay seems to reach their owner.
func (w *write) hasLostPatience() bool {
	relays := &w.table.client.relays
	relays.mu.Lock()
	defer relays.mu.Unlock()
	return time.Since(w.began) >= relays.patience()
}

// wantedAt returns when a gateway's caller was last known to be waiting, which is no sooner than the shares' readings came.
func (w *write) wantedAt() (time.Time, error) {
	var read time.Time
	for i := 0; w.caller != nil && i < len(w.ways); i++ {
		if heard := w.ways[i].heard; heard != nil && heard.At().After(read) {
			read = heard.At()
		}
	}
	if read.IsZero() {
		return read, nil
	}
	return callerSet{w.caller}.waitedSince(read)
}

// settleShare comes before settle for a part that was given to a relay. It reports whether it has done all.
func (w *write) settleShare(p *part) bool {
	if p.err == errGoDirect { //nolint:errorlint // It is never wrapped.
		for _, e := range p.entries {
			e.direct = true
			w.pending = append(w.pending, e)
		}
		w.pending = append(w.pending, p.overflow...)
		return true
	}
	if p.via.cured { // As after every recovery, when the pauses have grown long.
		w.retry.backoff = backoff.Backoff{}
	}
	if errs.Is(p.err, errs.Unreachable) && w.ctx.Err() == nil { // That says nothing against the place of its rows.
		p.err = errNoRelay
	}
	if late.Overdue(p.err) && p.via.relaying != nil && time.Until(p.via.relaying.Ends) < late.RelayWindow/2 {
		for i := range p.entries {
			p.entries[i].ranOut = true
		}
	}
	return false
}
