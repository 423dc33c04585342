package tabletgroup

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/lsm/compaction"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/late"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/commit"
	"github.com/terntables/tern/internal/tabletserver/tabletgroup/maintenance"
)

// A drop of rows pauses its tablet's writes for a moment, flushes it, and may cut its slices short, which spoils
// any merge of them that is running. One does no harm. Of a burst, the drops must do
// the waiting, and not the tablet's reads and writes.
const (
	// After a drop, a tablet serves this many times as long as it stood still.
	servedPerStop   = 9
	longestCooldown = time.Second
	// maxDropBytes bounds the dropped ranges in a tablet's row. From compaction.MaxDropBytes
	// on, the oldest slices are rewritten to be rid of some.
	maxDropBytes = 2 * compaction.MaxDropBytes
	// maxStuckDropBytes takes its place while they cannot be rewritten, or if that needs the bucket of a tiered table.
	// A list of ranges may take that much too, at a tablet that has caught up: its slices are then rewritten once, and not for every 512 ranges.
	maxStuckDropBytes = 16 * maxDropBytes
)

// A write that was given up before a drop must not bring a row back, and its sender cancels it only with its next write.
// So a drop counts as an arrival. But drops can come faster than a distant writer can take a reading and use it, so
// at first it counts only for its own rows.
const (
	maxRecentDrops = 64
	recentFor      = 2 * time.Second // Then one refusal is cheaper than looking at every row.
)

type recentDrop struct {
	rows    keys.Set
	arrived uint64
	at      time.Time
}

// noteDrop needs the commit lock.
func (tab *tabletState) noteDrop(rows keys.Set, arrived uint64) {
	for len(tab.recentDrops) >= maxRecentDrops || len(tab.recentDrops) > 0 && time.Since(tab.recentDrops[0].at) > recentFor {
		tab.arrived = max(tab.arrived, tab.recentDrops[0].arrived)
		tab.recentDrops = slices.Delete(tab.recentDrops, 0, 1)
	}
	tab.recentDrops = append(tab.recentDrops, recentDrop{rows.Clone(), arrived, time.Now()})
}

// lastArrival needs the commit lock.
func (tab *tabletState) lastArrival() uint64 {
	if n := len(tab.recentDrops); n > 0 {
		return tab.recentDrops[n-1].arrived
	}
	return tab.arrived
}

// arrivalFor returns the arrival against which an attempt to write some cells is to be checked. It refuses them
// if a drop of their rows is waiting. epoch is the attempt's assignment epoch. It needs the commit lock.
func (tab *tabletState) arrivalFor(cells *block.Block, indexes []int32, epoch uint64) (uint64, error) {
	if tab.blocked != nil && tab.blocked.refuses(cells, indexes) {
		return 0, errBeingDropped
	}
	for _, d := range slices.Backward(tab.recentDrops) {
		if d.arrived <= epoch {
			break
		} else if time.Since(d.at) > recentFor || slices.ContainsFunc(indexes, func(i int32) bool { return d.rows.Contains(cells.Row(int(i))) }) {
			return d.arrived, nil
		}
	}
	return tab.arrived, nil
}

// waitingDrop is one order to drop rows, at one tablet. All that wait at a tablet are committed together, by whichever
// first gets its change lock. Each ticket has been compared with those of the drops that were committed
// before. So this is as if they had landed in the order of their tickets, with no write in between.
//
// An order to cancel drops waits with them, and counts as the last. By itself it would void their orders at any moment.
type waitingDrop struct {
	cancels  bool     // It drops nothing, and has no terms.
	byRange  bool     // As in control.Order.
	ordered  uint64   // The epoch that the master named. Only drops have raised it since.
	left     keys.Set // The rows that it is to take, once it has been judged.
	at       *tabletState
	epoch    uint64
	rows     keys.Set // Those ranges of the order that have keys in the tablet.
	ticket   ids.Ticket
	series   uint64 // As in control.Order.
	version  uint64 // As in control.Order.
	validity *late.Validity
	written  time.Duration // That of its tablet, when its rows were blocked.

	err   error // Nil if it was carried out. Whoever takes it from the tablet sets this, and then closes ended.
	ended chan struct{}
}

func (d *waitingDrop) end(err error) {
	d.err = err
	close(d.ended)
}

var errDropsAhead = errs.New(errs.Busy, "a tablet has had many ranges dropped, and must catch up")

// refuseDrop says why a locked tablet cannot go from one contents to another just now, if it cannot.
func (tg *Group) refuseDrop(tab *tabletState, d *waitingDrop, now, then tablet.Contents) error {
	// A merge may need the drop first: to get room on full disks, or to be rid of a file that cannot be read.
	canMerge := !tg.Log.OutOfRoom() && !tab.CompactionFailedLately()
	// None is due unless the tablet is too deep as it stands.
	starvesMerging := canMerge && tab.DroppedSinceCompaction && min(compaction.Depth(tab.Data.Contents()), compaction.Depth(then)) > compaction.MaxDepth
	if starvesMerging {
		return errDropsAhead
	}
	stuck := !canMerge || tab.RewritesFail()
	limit := maxDropBytes
	if stuck || now.Tiered() && now.BucketBytes() > 0 || len(d.rows) > 1 && compaction.DropBytes(now) <= maxDropBytes {
		limit = maxStuckDropBytes
	}
	switch {
	case compaction.DropBytes(then) <= max(compaction.DropBytes(now), limit):
		return nil
	case len(then.Slices) < len(now.Slices): // It may take the very slice that cannot be read.
		return nil
	case stuck:
		return errs.New(errs.Precondition,
			"a tablet has had too many ranges dropped while its files cannot be rewritten: tern status says why they cannot")
	}
	return errDropsAhead
}

// DropRows deletes ranges from the tablets without rewriting their slices, or cancels the earlier drops of them.
// The same commit records the ticket and begins an epoch. A copy of the order waits at each tablet.
func (tg *Group) DropRows(ctx context.Context, o *control.Order) (done []int, failure error) {
	defer tg.Late.Follow(o.Validity)()
	order := waitingDrop{
		cancels: o.Verb == control.Cancel, byRange: o.ByRange,
		ticket: o.Ticket, series: o.Series, version: o.Version, validity: o.Validity,
	}
	rows, tablets := keys.NewSet(o.Rows...), slices.Clone(o.Tablets)
	drops := make([]*waitingDrop, len(tablets))
	var cooldown time.Duration
	tg.commits.Lock()
	for i := range tablets {
		at := &tablets[i]
		if tab := tg.tablets(at.Table).holding(at.Range.Start); tab != nil && o.ByRange {
			at.Epoch = tab.drops.epochAfter(at.Epoch)
		}
		if tab := tg.find(at); tab != nil {
			order.at, order.ordered, order.epoch, order.ended = tab, o.Tablets[i].Epoch, at.Epoch, make(chan struct{})
			order.rows = rows.Overlapping(tab.Keys)
			drops[i] = new(order)
			tab.waitingDrops = append(tab.waitingDrops, drops[i])
			cooldown = max(cooldown, time.Until(tab.cooldownEnds))
		}
	}
	tg.commits.Unlock()
	if failure = backoff.Sleep(ctx, cooldown); failure == nil {
		_, failure = tg.each(ctx, tablets, func(batch []*tabletState) error { return tg.commitDrops(ctx, batch) })
	}
	drops = tg.withdraw(drops)
	for i, d := range drops {
		if d == nil {
			continue
		}
		if <-d.ended; d.err == nil {
			done = append(done, i)
		} else if !errs.Is(failure, errs.Unknown) {
			failure = d.err
		}
	}
	if len(done) == len(tablets) {
		return done, nil
	}
	return done, failure
}

// withdraw takes back the drops that still wait, and puts nil in their places.
func (tg *Group) withdraw(drops []*waitingDrop) []*waitingDrop {
	tg.commits.Lock()
	defer tg.commits.Unlock()
	for i, d := range drops {
		if d == nil {
			continue
		}
		if at := slices.Index(d.at.waitingDrops, d); at >= 0 {
			d.at.waitingDrops, drops[i] = slices.Delete(d.at.waitingDrops, at, at+1), nil
		}
	}
	return drops
}

// takeDrops returns the drops that a locked tablet can carry out now. It ends those that it refuses.
func (tg *Group) takeDrops(tab *tabletState) (taken []*waitingDrop) {
	tg.commits.Lock()
	var waiting []*waitingDrop
	if !time.Now().Before(tab.cooldownEnds) { // Otherwise they came during the last commit. The master orders them again.
		tab.waitingDrops = slices.DeleteFunc(tab.waitingDrops, func(d *waitingDrop) bool {
			due := d.epoch == tab.Row().Epoch
			if due {
				waiting = append(waiting, d)
			}
			return due
		})
	}
	tab.drops.follow(tab.Row().Epoch, tab.Row().Ticket)
	tg.commits.Unlock()
	then := tab.Data.Contents()
	for _, d := range waiting {
		if tab.Row().AlteredSince(d.version) {
			d.end(errs.New(errs.Busy, "the table was altered while the drop waited"))
			continue
		}
		if err := tab.drops.judge(d); err != nil {
			d.end(err)
			continue
		}
		next := then.Without(d.left...)
		if err := cmp.Or(tg.Late.Check(d.validity, 0), tg.refuseDrop(tab, d, then, next)); err != nil && !d.cancels {
			d.end(err)
		} else {
			taken, then = append(taken, d), next
		}
	}
	return taken
}

// A sender that is killed cannot cancel its drop, and somebody else may then write the rows. So a drop is committed only
// if its caller was still waiting after the tablet's last write. If that is not known yet, the drop waits for a renewal.
// Meanwhile its rows take no writes, or it could wait for ever. The tablet's other rows do.
type blockedRange struct {
	rows         keys.Set
	firstRefusal time.Time
}

// senderPoll is how often a drop looks for its renewal.
const senderPoll = 5 * time.Millisecond

var errBeingDropped = errs.New(errs.Busy, "a row is about to be dropped: try again")

// refuses needs the commit lock.
func (w *blockedRange) refuses(cells *block.Block, indexes []int32) bool {
	found := slices.ContainsFunc(indexes, func(i int32) bool { return w.rows.Contains(cells.Row(int(i))) })
	if found && w.firstRefusal.IsZero() {
		w.firstRefusal = time.Now()
	}
	return found
}

// withhold refuses writes to the rows of the drops, whose tablets are locked, until release is called.
func (tg *Group) withhold(drops map[*tabletState][]*waitingDrop) (release func()) {
	tg.commits.Lock()
	defer tg.commits.Unlock()
	for tab, waiting := range drops {
		if tab.written == 0 {
			tab.written = tg.Late.Elapsed()
		}
		var rows []keys.Range
		for _, d := range realDrops(waiting) {
			rows, d.written = append(rows, d.rows...), tab.written
		}
		tab.blocked = &blockedRange{rows: keys.NewSet(rows...)}
	}
	return func() {
		tg.commits.Lock()
		defer tg.commits.Unlock()
		for tab := range drops {
			tab.blocked = nil
		}
	}
}

// awaitSenders returns when each drop is known to be wanted, or has run out and been given that as its error.
func (tg *Group) awaitSenders(ctx context.Context, drops []*waitingDrop) error {
	for _, d := range drops {
		for !tg.Late.WantedSince(d.validity, d.written) && tg.Late.Check(d.validity, 0) == nil {
			if backoff.Sleep(ctx, senderPoll) != nil {
				return errDropsAhead
			}
		}
	}
	for _, d := range drops {
		d.err = tg.Late.Check(d.validity, 0)
		if d.err == nil && !tg.Late.WantedSince(d.validity, d.written) { // It had run out, and an old renewal has come since.
			d.err = errDropsAhead
		}
	}
	return nil
}

// realDrops leaves out the orders that cancel drops.
func realDrops(orders []*waitingDrop) []*waitingDrop {
	return slices.DeleteFunc(slices.Clone(orders), func(d *waitingDrop) bool { return d.cancels })
}

// measureDrops finds the sizes that will be left, which tell the master which files to rewrite. That may mean waiting for
// storage, so it comes before the stop. Those that are not found are guessed.
func (tg *Group) measureDrops(ctx context.Context, batch []*tabletState, drops map[*tabletState][]*waitingDrop) map[*tabletState]tablet.Contents {
	measured := map[*tabletState]tablet.Contents{}
	for _, tab := range batch {
		if len(realDrops(drops[tab])) == 0 {
			continue
		}
		contents := tab.Data.Contents()
		tg.maintenance.HurryLogExpiry(contents)
		then := contents
		for _, d := range drops[tab] {
			then = then.Without(d.left...)
		}
		measured[tab], _ = tg.Env.MeasurePart(ctx, contents, then)
	}
	return measured
}

// commitDrops carries out the drops that wait at locked tablets.
func (tg *Group) commitDrops(ctx context.Context, batch []*tabletState) (err error) {
	var all []*waitingDrop
	drops := map[*tabletState][]*waitingDrop{}
	for _, tab := range batch {
		drops[tab] = tg.takeDrops(tab)
		all = append(all, drops[tab]...)
	}
	var endFlights func() // Nil until the drops are about to be committed.
	defer func() {
		if endFlights != nil {
			endFlights()
		}
		for _, d := range all {
			d.end(cmp.Or(d.err, err))
		}
	}()
	batch = slices.DeleteFunc(slices.Clone(batch), func(tab *tabletState) bool { return len(drops[tab]) == 0 })
	if err := tg.preflush(batch, false); err != nil {
		return err
	}
	measured := tg.measureDrops(ctx, batch, drops)
	release := tg.withhold(drops)
	defer release()
	if err := tg.awaitSenders(ctx, all); err != nil {
		return err
	}
	for _, tab := range batch {
		before := len(drops[tab])
		drops[tab] = slices.DeleteFunc(drops[tab], func(d *waitingDrop) bool { return d.err != nil })
		if len(drops[tab]) < before {
			delete(measured, tab)
		}
	}
	batch = slices.DeleteFunc(batch, func(tab *tabletState) bool { return len(drops[tab]) == 0 })
	wanted := slices.DeleteFunc(slices.Clone(all), func(d *waitingDrop) bool { return d.err != nil })
	if len(wanted) == 0 {
		return nil
	}
	edit := func(r *maintenance.Revision) {
		r.Next.Epoch++
		tab := tg.stateOf(r.Tablet)
		r.Next.DropCount += uint64(len(realDrops(drops[tab])))
		for _, d := range drops[tab] {
			r.Next.Ticket = max(r.Next.Ticket, d.ticket)
			r.Next.Contents = r.Next.Contents.WithDropTime(d.left, r.Data.Horizon()).Without(d.left...)
			r.Next.AddUnlogged(d.left)
		}
		for i, s := range measured[tab].Slices { // Flushes have only added others after these.
			r.Next.Contents.Slices[i].Bytes = s.Bytes
		}
	}
	tg.noteDrops(realDrops(wanted))
	began := time.Now()
	// Reads go on while its caller waits. Nobody is told of the drop before they see it.
	err = tg.whilePaused(batch, pausing{commit: func(revisions []maintenance.Revision, _ *attempt) error {
		// Writes have stopped, so any that is made after the terms run out follows the drop.
		if endFlights == nil {
			endFlights = tg.commits.BeginDrops(flightsOf(wanted))
		}
		overdue := false
		for _, d := range wanted {
			d.err = tg.Late.Check(d.validity, 0)
			overdue = overdue || d.err != nil
		}
		if overdue {
			return cmp.Or(tg.maintenance.PublishFlush(revisions), error(errDropsAhead))
		}
		return tg.publishEdited(revisions, edit)
	}})
	if err != nil {
		return err
	}
	tg.rememberDrops(batch, drops)
	if err := tg.logDrops(batch); err != nil { // Their rows are still withheld.
		return err
	}
	tg.beginCooldown(batch, began)
	for _, d := range realDrops(wanted) {
		d.at.DroppedSinceCompaction = true
	}
	// The commit may have landed before the row was taken, and its answer been lost.
	// No other order does harm if the master then gives it to the new owner.
	if slices.ContainsFunc(batch, func(tab *tabletState) bool { return tab.Gone }) {
		return errs.New(errs.Unknown, "%s lost a tablet while it was dropping rows", tg.Owner.Name)
	}
	return nil
}

func flightsOf(orders []*waitingDrop) (flights []commit.Drop) {
	for _, d := range realDrops(orders) {
		for _, rows := range d.rows.Intersect(d.at.Keys) {
			flights = append(flights, commit.Drop{Table: d.at.Table, Rows: rows, Validity: d.validity})
		}
	}
	return flights
}

func (tg *Group) noteDrops(drops []*waitingDrop) {
	tg.commits.Lock()
	defer tg.commits.Unlock()
	for _, d := range drops {
		d.at.noteDrop(d.rows, tg.Late.Arrive())
	}
}

func (tg *Group) rememberDrops(batch []*tabletState, committed map[*tabletState][]*waitingDrop) {
	tg.commits.Lock()
	defer tg.commits.Unlock()
	for _, tab := range batch {
		tab.drops.add(committed[tab], tab.Row().Epoch)
	}
}

// beginCooldown follows a drop whose pause began at a time. The wait of writes to blocked rows counts too.
func (tg *Group) beginCooldown(batch []*tabletState, began time.Time) {
	tg.commits.Lock()
	defer tg.commits.Unlock()
	for _, tab := range batch {
		stood := time.Since(began)
		if first := tab.blocked.firstRefusal; !first.IsZero() {
			stood = max(stood, time.Since(first))
		}
		tab.cooldownEnds = time.Now().Add(min(servedPerStop*stood, longestCooldown))
	}
}
