package wal

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/health"
	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/storage/files"
)

const (
	// reviewEvery is how soon a writer that lacks a good copy notices a node that is back.
	reviewEvery = 100 * time.Millisecond
	// stallAfter is how long a node may owe an answer before the writer looks for
	// another, or leaves it out. While the other two answer, no write is waiting on this.
	stallAfter = 2 * time.Second
	// createTimeout is how long two nodes may take to create a segment.
	createTimeout = 10 * time.Second
	// cutOffAfter is how long a writer goes without storage nodes that the registry
	// calls sound. It is more than a node takes to report a disk that hangs.
	cutOffAfter = 15 * time.Second
	// refusedFor is how long a writer tries to place a record that the nodes have no room for.
	// It lets other servers flush and trim their logs, and this one try several volumes.
	refusedFor = 5 * time.Second
)

var errStalled = errors.New("it has stopped answering the log")

// keepRolling replaces the open segment whenever that is due.
func (w *Writer) keepRolling(open *activeSegment) {
	timer := time.NewTimer(reviewEvery)
	defer timer.Stop()
	var previous *activeSegment // Its third copy may still be catching up.
	var closedAt time.Time
	damage := damageWatch{masters: w.config.Masters, next: time.After(0)}
	for view := w.config.Files.View(); open != nil; {
		if pause, needed := w.nextReview(open, view, previous != nil); needed {
			timer.Reset(pause)
		}
		select {
		case <-w.review:
		case <-timer.C:
		case <-damage.changed:
		case <-damage.next:
		case <-view.Stale:
		case <-w.ctx.Done():
			return
		}
		view = w.config.Files.View()
		w.endRest()
		due := damage.due(view) && !view.Full && view.MostHealthy() >= len(open.replicas) || w.due(open)
		if previous != nil && (due || time.Since(closedAt) > stallAfter) {
			previous.cancel() // Anything missing is left to a repair.
			previous = nil
		}
		if due {
			if next := w.roll(open); next != open {
				previous, open, closedAt = open, next, time.Now()
			}
		}
	}
}

// nextReview returns how soon time alone could make a segment due. It cannot while three good copies owe nothing.
func (w *Writer) nextReview(open *activeSegment, view *files.View, justRolled bool) (pause time.Duration, needed bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	pause, needed, w.sentSinceReview = stallAfter, w.sentSinceReview, false
	for _, r := range open.replicas {
		for _, owed := range []time.Time{r.appendOwed, r.pingOwed} {
			if !owed.IsZero() {
				pause, needed = min(pause, stallAfter-time.Since(owed)), true
			}
		}
	}
	// A node that is suspect may be cleared with no change to the view.
	sound := open.count((*replica).live) == registry.Copies && view.MostHealthy() == registry.Copies
	if justRolled || !sound || needed && (view.Full || view.MaxWrite > 0) {
		pause, needed = 0, true
	}
	w.resting = !needed
	return max(pause, reviewEvery), needed
}

// stir is called whenever a node comes to owe an answer. It needs w.mu.
func (w *Writer) stir() {
	if w.sentSinceReview = true; w.resting {
		w.resting = false
		w.review.Raise()
	}
}

// MayRoll reports whether a record that is appended now may well go to two segments: see switchTo.
func (w *Writer) MayRoll() bool {
	w.mu.Lock()
	open, busy := w.open[0], len(w.open) > 1 || len(w.pending) > 0
	w.mu.Unlock()
	return busy || w.due(open)
}

// due reports whether the segment is full or has an expired record, has no quorum, has fewer good copies than
// another could, counts on a node that is down, is out of new writes or has left the volume, wants other witnesses, or is misplaced.
func (w *Writer) due(open *activeSegment) bool {
	view, limit := w.config.Files.View(), w.config.SegmentBytes
	if view.Full {
		limit = min(limit, ShortBytes/2)
	} else if view.MaxWrite > 0 {
		// An open segment cannot be deleted, so it must hold only a small part of the room.
		limit = min(limit, max(view.MaxWrite/8, ShortBytes/2))
	}
	w.mu.Lock()
	full := open.durableBytes >= limit || open.durableBytes > 0 && open.durableBytes+open.surplus >= w.config.SegmentBytes
	full = full || open.record.First <= w.expired
	// A roll stores the pending records twice. So while room is short and they are many, it waits, unless they cannot go on here.
	waits := (view.Full || view.MaxWrite > 0) && open.queuedBytes-open.durableBytes > max(view.MaxWrite/8, ShortBytes/2)
	good, file := open.count((*replica).responsive), open.record.File // MayRoll's caller may meet the roll that closes the record.
	down := open.count((*replica).down)
	w.mu.Unlock()
	if waits && good >= registry.Quorum {
		return false
	}
	volume, _ := view.Volume(file.Volume)
	excused := open.count(func(r *replica) bool { return r.node.Excused() || !slices.Contains(volume.Nodes[:], r.node) })
	return full || open.count((*replica).live) < registry.Quorum ||
		good < registry.Copies && view.MostHealthy() > max(good, registry.Quorum-1) ||
		excused+down > 0 && view.MostHealthy() >= registry.Quorum ||
		open.wantsOtherWitnesses(view) && view.MostHealthy() >= len(open.replicas) ||
		view.MostHealthy() >= len(open.replicas) && w.misplaced(open, view)
}

// giveUpIfCutOff ends a log that has long had no quorum although, by the registry, a
// volume has. The fault is then likely this machine's, and its server's lease would
// keep the tablets from one that could serve them.
func (w *Writer) giveUpIfCutOff() {
	for w.sleepAfter(w.awake, 0) {
		for cutOff, durable, began := time.Duration(0), w.synced(), time.Now(); !w.atRest() && backoff.Sleep(w.ctx, stallAfter/2) == nil; began = time.Now() {
			if w.responsive() || w.synced() > durable || !w.config.Files.View().Writable() {
				cutOff, durable = 0, w.synced()
			} else if cutOff += listenedFor(began, stallAfter/2); cutOff >= cutOffAfter {
				w.giveUp(errs.New(errs.Unknown, "log %v is cut off from storage nodes that are running", w.config.Log))
			}
		}
	}
}

// listenedFor returns how much of a wait, which was to end by a limit, counts towards cutOffAfter.
// None does if this process woke late: it was then starved or stopped, and no other node is to blame for the silence.
func listenedFor(began time.Time, limit time.Duration) time.Duration {
	if waited := time.Since(began); waited < limit+health.BeatEvery {
		return waited
	}
	return 0
}

func (w *Writer) atRest() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.resting
}

// endRest is called by the roller whenever it wakes.
func (w *Writer) endRest() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.resting = false
	w.awake.Raise()
}

// sleepAfter waits for a signal, and then for a pause. It reports false if the writer has given up.
func (w *Writer) sleepAfter(signal notify.Signal, pause time.Duration) bool {
	select {
	case <-signal:
	case <-w.ctx.Done():
	}
	return backoff.Sleep(w.ctx, pause) == nil
}

// noteRefusal needs w.mu. It is called when a node has refused an append for want of room.
//
// A pending record cannot be taken back, and all later ones wait behind it, as do flushes
// and drops of its tablet. So if it does not fit, the writer gives up. The seal then ends
// the log before that record, and the recovery frees the log's room.
func (w *Writer) noteRefusal(l *activeSegment, refusal error) {
	switch {
	case len(w.pending) == 0 || l.count((*replica).live) >= registry.Quorum:
	case w.refusedSince.IsZero():
		w.refusedSince = time.Now()
	case time.Since(w.refusedSince) >= refusedFor:
		w.giveUp(errs.New(errs.Unknown, "log %v has a record that the storage nodes have no room for: %w", w.config.Log, refusal))
	}
}

// responsive reports whether a quorum of each open segment has no answer overdue.
func (w *Writer) responsive() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.least(func(l *activeSegment) int64 { return int64(l.count((*replica).responsive)) }) >= registry.Quorum
}

func (r *replica) responsive() bool { return r.live() && !r.suspectIfStalled() }

// down reports whether the node has failed the log for stallAfter. A segment that leaves it out can do without a witness, but is then
// sealed only with both other disks. So that is not done at once, or the machines of one power cut would leave each other out.
func (r *replica) down() bool {
	if lost := r.lostAt.Load(); lost != nil {
		return time.Since(*lost) > stallAfter
	}
	return r.suspectIfStalled()
}

func (r *replica) suspectIfStalled() bool {
	overdue := func(owed time.Time) bool { return !owed.IsZero() && time.Since(owed) > stallAfter }
	stalled := overdue(r.appendOwed) || overdue(r.pingOwed)
	if stalled {
		r.node.Suspect(errStalled)
	}
	return stalled
}

// roll replaces a segment, or makes the first. It returns the one that is then
// open: the old one if the need has passed, and nil if the writer has given up.
//
// All that can be taken back comes first: finding that etcd answers, and having
// two nodes create the file.
func (w *Writer) roll(old *activeSegment) *activeSegment {
	var retry backoff.Backoff
	for attempt := 0; w.ctx.Err() == nil; attempt++ {
		var next *activeSegment
		roll, err := w.config.Registry.PrepareRoll(w.ctx, w.config.Log)
		if err == nil {
			next, err = w.createSegment()
		}
		if err == nil {
			err = w.switchTo(roll, old, next)
		}
		switch {
		case err == nil:
			return next
		case errs.Is(err, errs.Fenced):
			w.giveUp(err)
		case attempt == 0 && w.ctx.Err() == nil:
			w.config.Logger.Warn("cannot begin a log segment yet", "log", w.config.Log, "error", err)
		}
		if retry.Wait(w.ctx) == nil && old != nil && !w.due(old) {
			return old
		}
	}
	return nil
}

// createSegment returns an active segment whose file two nodes have created. It is not yet
// registered, so if we die now the file is mere garbage.
func (w *Writer) createSegment() (*activeSegment, error) {
	placement := w.placement()
	volume, err := w.pick(placement)
	if err == nil {
		err = w.config.Files.CheckDisks(w.ctx, volume)
	}
	if err != nil {
		return nil, err
	}
	l := w.newLink(volume, placement)
	deadline := time.Now().Add(createTimeout)
	ticker := time.NewTicker(reviewEvery)
	defer ticker.Stop()
	for {
		w.mu.Lock()
		created := l.count(func(r *replica) bool { return r.live() && r.created })
		hopeful := l.count((*replica).responsive)
		w.mu.Unlock()
		if created >= registry.Quorum {
			return l, nil
		}
		betterElsewhere := hopeful < registry.Quorum && w.config.Files.View().MostHealthy() >= registry.Quorum
		if betterElsewhere || l.count((*replica).live) < registry.Quorum || time.Now().After(deadline) {
			l.cancel()
			return nil, errs.New(errs.Unreachable, "fewer than %d storage nodes of volume %d answer", registry.Quorum, volume.ID)
		}
		select {
		case <-w.review:
		case <-ticker.C:
		case <-w.ctx.Done():
		}
	}
}

func (w *Writer) newLink(volume files.Volume, placement placement) *activeSegment {
	l := &activeSegment{placement: placement, record: Segment{File: w.config.Creator.NameSegment(volume.ID), Group: w.config.Log.Group}}
	l.ctx, l.cancel = context.WithCancel(w.ctx)
	// Leaving out a node that is down, and saying so, spares writes and a recovery from ever
	// having to wait for it.
	leaveOut := slices.Index(volume.Nodes[:], volume.LeftOut())
	if leaveOut < 0 && volume.Healthy() == registry.Quorum {
		leaveOut = slices.IndexFunc(volume.Nodes[:], func(n *files.Node) bool { return !n.Healthy() })
	}
	for i, node := range volume.Nodes {
		l.record.Holders[i] = registry.Holder{Name: node.Name, Disk: node.Disk}
		if i != leaveOut {
			l.record.Holders[i].Run = node.Run
			r := &replica{writer: w, link: l, node: node, sendMore: notify.NewSignal(), appendOwed: time.Now()}
			r.unconfirmed, r.quiet = node.Unconfirmed(), placement.quiet
			l.record.Unconfirmed[i] = r.unconfirmed
			r.ctx, r.cancel = context.WithCancel(l.ctx)
			l.replicas = append(l.replicas, r)
		} else {
			l.leftOut = node
		}
	}
	w.appointWitnesses(l)
	for _, r := range l.replicas {
		r.start()
	}
	return l
}

// switchTo closes old at its acknowledged length and opens next, in one transaction.
//
// Once that is sent it may land at any later time, or never, and etcd may take
// seconds to say which. If it lands, a recovery fences next, and reads old only to
// its recorded end. If not, it fences old, and has never heard of next. So meanwhile
// the writer serves both futures: records go to both segments, and nothing is
// acknowledged or confirmed without two nodes of each. Whichever a recovery takes
// for the last then has every acknowledged record from its first on, and fencing
// that one stops the writer. No write waits for etcd, unless old has lost its quorum.
//
// There is no way back, so switchTo fails only if the writer has given up.
func (w *Writer) switchTo(roll *registry.Roll, old, next *activeSegment) error {
	var closed *Segment
	w.mu.Lock()
	w.open, next.record.First = append(w.open, next), w.synced()+1
	if old != nil {
		closed = new(old.record)
		closed.Closed, closed.Last, closed.Bytes = true, w.synced(), old.durableBytes
	}
	next.enqueue(w.pending[:w.released], time.Now())
	w.heat.measured = false
	w.mu.Unlock()
	w.ping(registry.Copies)

	for retry := new(backoff.Backoff); ; {
		err := roll.Commit(w.ctx, closed, next.record)
		if err == nil {
			break
		}
		if errs.Is(err, errs.Fenced) || errs.Is(err, errs.Exists) {
			w.giveUp(errs.New(errs.Fenced, "%w", err))
		}
		if retry.Wait(w.ctx) != nil {
			return w.Err()
		}
	}
	if w.anchorRoll(roll, old, next) != nil {
		return w.Err()
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	if w.open = []*activeSegment{next}; old != nil {
		old.record, w.closed = *closed, append(w.closed, closedSegment{*closed, old.surplus})
		for _, r := range old.replicas {
			r.retire()
		}
	}
	w.acknowledge()
	w.settle()
	w.review.Raise() // A replica may have been lost meanwhile.
	return nil
}

// anchorRoll has two nodes of a segment remember that the records have it, before anything is acknowledged on
// that segment alone. They then object to masters whose records have gone back to before the roll, and
// would end the log without it. A node that cannot is given up. It fails only if the writer has.
func (w *Writer) anchorRoll(roll *registry.Roll, old, l *activeSegment) error {
	var stamp timeline.Position
	err := backoff.Until(w.ctx, func() (err error) {
		stamp, err = w.config.Registry.Stamp(w.ctx)
		return err
	})
	if err != nil || stamp.Timeline == 0 {
		return err
	}
	var lost error
	err = backoff.Until(w.ctx, func() error {
		err := roll.Confirm(w.ctx, l.record)
		if errs.Is(err, errs.Fenced) {
			lost, err = err, nil
		}
		return err
	})
	if lost != nil {
		w.giveUp(lost)
		return lost
	} else if err != nil {
		return err
	}
	if old == nil { // A recovery finds later segments by itself, but only of a log that it knows.
		if err := backoff.Until(w.ctx, func() error { return w.config.Files.AwaitSaved(w.ctx, stamp) }); err != nil {
			return err
		}
	}
	if l.leftOut != nil {
		w.announceRoll(old, l, append(l.nodes(), l.leftOut), stamp)
	}
	if old != nil {
		w.tellFormerHolders(old, l, stamp)
	}
	if told := w.tellHolders(l, stamp); l.leftOut == nil && len(told) == registry.Quorum {
		third := slices.DeleteFunc(l.nodes(), func(n *files.Node) bool { return among(told, n) })
		w.announceRoll(old, l, append(told, third...), stamp)
	}
	return w.ctx.Err()
}

// tellHolders returns those that have remembered a stamp. It waits only briefly for a third.
func (w *Writer) tellHolders(l *activeSegment, stamp timeline.Position) (told []*files.Node) {
	answers := make(chan *files.Node, len(l.replicas))
	for _, r := range l.replicas {
		w.running.Go(func() {
			ctx, cancel := context.WithTimeout(r.ctx, files.RememberTimeout)
			defer cancel()
			if err := r.node.Remember(ctx, stamp); err != nil {
				r.lose(err)
				answers <- nil
			} else {
				answers <- r.node
			}
		})
	}
	ticker := time.NewTicker(reviewEvery)
	defer ticker.Stop()
	var thirdIsLate <-chan time.Time
	for answered := 0; answered < len(l.replicas); {
		select {
		case n := <-answers:
			if answered++; n != nil {
				told = append(told, n)
			}
			if len(told) == registry.Quorum {
				thirdIsLate = time.After(witnessHedge)
			}
		case <-thirdIsLate:
			return told
		case <-ticker.C:
			if w.stalled(l) && w.config.Files.View().MostHealthy() >= registry.Quorum {
				l.cancel() // Another volume can do better.
			}
		}
	}
	return told
}

// tellFormerHolders hands a roll's stamp to the nodes that only the old segment has. Records that lost the roll would send a seal to those.
// It does not wait, since they may be why the log has left them.
func (w *Writer) tellFormerHolders(old, l *activeSegment, stamp timeline.Position) {
	for _, r := range old.replicas {
		if !slices.ContainsFunc(l.replicas, func(next *replica) bool { return next.node.Name == r.node.Name }) {
			w.running.Go(func() {
				ctx, cancel := context.WithTimeout(w.ctx, files.RememberTimeout)
				defer cancel()
				_ = r.node.Remember(rpc.Rare(ctx), stamp) // Failing that, it reads the stamp within a second.
			})
		}
	}
}

// stalled reports whether a segment lacks a quorum that has no answer overdue.
func (w *Writer) stalled(l *activeSegment) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return l.count((*replica).responsive) < registry.Quorum
}

// Anchor is files.Client.Anchor, for a change to the records that later appends to the log will depend on.
func (w *Writer) Anchor(ctx context.Context) error { return w.config.Files.Anchor(ctx) }
