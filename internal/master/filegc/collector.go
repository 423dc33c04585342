// Package filegc deletes the sorted files and the logs that nothing needs. Nothing
// else deletes a sorted file.
//
// A file enters the catalog once, by its writer's commit or by a claim that is conditional on its
// writer's row, and after that only passes from row to row. So the order of the steps is the whole proof:
//
//  1. List the files, and set aside those that their writers may yet commit.
//  2. Scan the catalog, leaving no gap. A remaining file that was not seen has
//     left the catalog for good, or never will enter it. But the last commit of a
//     sealed writer can still land while some row names it as owner. And a
//     backup or a restore may have taken it to rows that were not scanned, so those
//     that overlap the scan are waited for and scanned too, until there are no more.
//  3. Ask the servers which of those an unfinished read still uses.
//  4. See that the commits which freed the rest are not only in the catalog's log, which a person may give up.
//
// The proof holds for any list, so step 1 leaves out most files of a large volume: see sift. A file that is left out by mistake only stays longer.
//
// Any failure but that of a delete ends the round: doubt is never absence. After the masters have been recovered from one
// folder, their records may lack files that are needed, so no round begins until a person says so.
package filegc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/parallel"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/lsm/compaction"
	"github.com/terntables/tern/internal/lsm/sstable"
	"github.com/terntables/tern/internal/lsm/tablet"
	"github.com/terntables/tern/internal/master/lead"
	"github.com/terntables/tern/internal/master/servermgr"
	"github.com/terntables/tern/internal/meta/catalog"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc"
	"github.com/terntables/tern/internal/rpc/wire"
	"github.com/terntables/tern/internal/storage/files"
	"github.com/terntables/tern/internal/storage/replication"
	"github.com/terntables/tern/internal/storage/s3"
	"github.com/terntables/tern/internal/storage/storefmt"
	"github.com/terntables/tern/internal/storage/storerpc"
	"github.com/terntables/tern/internal/storage/wal"
)

const (
	// pinnedBytes stands for all of a file that a backup needs. To rewrite it would free nothing.
	pinnedBytes = 1 << 50
	// restPerWork keeps the collector from taking more than a tenth of the time.
	restPerWork = 9
	// workPerTablet is far more than a row takes to scan, or a file to list. A round
	// that took longer was waiting, as for the catalog's recovery, and has earned no rest by that.
	workPerTablet = time.Millisecond
	longestRest   = 5 * time.Minute
	// longestClone is how long a survey waits for a backup or a restore. One of 120,000 tablets has taken 16 s.
	longestClone    = 10 * time.Minute
	cloneCheckEvery = time.Second
	// logRowsTimeout is many times what a server needs to sync its log.
	logRowsTimeout = 2 * time.Second
	// flushTimeout ends a round that cannot have the catalog flushed, so that the status says why.
	flushTimeout = 30 * time.Second
	// rivalPauses is for how many pauses between rounds garbage stays in the bucket. A clone of the cluster looks once in each.
	rivalPauses = 3
)

// Config is what a collector knows of its master.
type Config struct {
	Pause    time.Duration // The least time between two rounds.
	Boot     registry.Boot
	Hold     time.Duration // See DefaultHold.
	SiftFrom int           // See DefaultSiftFrom.
}

// Collector is safe for concurrent use.
type Collector struct {
	*lead.Term
	Config
	began          time.Time
	serverMgr      *servermgr.Manager
	replicationMgr *replication.Manager
	last           atomic.Pointer[wire.Collection]
	copied         atomic.Pointer[error] // Nil, or the files.ErrMayBeCopy of the last attempt at the bucket.
	kept           atomic.Pointer[error] // Nil, or s3.ErrKeepsDeleted with its advice.
	lost           losses

	// claimed lets deletes go on without a mark, from a person's claim until the next mark arrives. It is not stored, since a clone would inherit it.
	claimed atomic.Bool

	heard   map[heardFrom]bool // Only collect uses it.
	unheard atomic.Pointer[[]string]

	// condemned says since when files in the bucket have been found to be garbage. Only collect uses it.
	condemned map[ids.File]time.Time
	// writers has what the servers of this term have last said of their files' names. Only collect uses it.
	writers map[ids.Incarnation]*control.WritingReply
	purging sync.Mutex // Guards purges.
	purges  purges     // Oldest first. A round takes out those that are over.
	// sieve is from the latest survey, if there has been one. Only collect uses these.
	sieve  replication.Sieve
	rounds uint32
}

// Start collects for the rest of the term, with at least a pause between two rounds.
func Start(term *lead.Term, servers *servermgr.Manager, k *replication.Manager, config Config) *Collector {
	c := &Collector{Term: term, Config: config, began: time.Now(), serverMgr: servers, replicationMgr: k,
		heard: map[heardFrom]bool{}, condemned: map[ids.File]time.Time{}}
	c.writers, c.rounds = map[ids.Incarnation]*control.WritingReply{}, rand.Uint32() // Terms may be short.
	c.last.Store(new(wire.Collection))
	c.Repeat("collecting garbage", c.Pause, c.collect)
	c.Repeat("looking for a clone of the cluster", c.Pause, func(ctx context.Context) error { // A round may be held, or rest for minutes.
		c.Files.WatchBucket(ctx)
		return nil
	})
	c.Repeat("asking whether the bucket has versioning", c.Pause, c.checkVersioning)
	c.countDownHold()
	return c
}

// checkVersioning keeps what it knew while the store is away, which others report.
func (c *Collector) checkVersioning(ctx context.Context) error {
	if err := c.Files.CheckVersioning(ctx); err == nil {
		c.kept.Store(nil)
	} else if errors.Is(err, s3.ErrKeepsDeleted) {
		c.kept.Store(&err)
	}
	return nil
}

// Last describes the latest round that went to the end.
func (c *Collector) Last() wire.Collection { return *c.last.Load() }

// Waiting says why a person must decide whose the bucket is, or returns nil.
func (c *Collector) Waiting() error {
	if why := c.copied.Load(); why != nil {
		return *why
	}
	return nil
}

// ClaimBucket is that person's word that it is this cluster's.
func (c *Collector) ClaimBucket(ctx context.Context) error {
	err := c.Files.ClaimBucket(ctx)
	if err == nil {
		err = c.Registry.EndHold(ctx, c.Boot)
	}
	if err == nil {
		c.claimed.Store(true)
		c.copied.Store(nil)
	}
	return err
}

func (c *Collector) markBucket(ctx context.Context) error {
	claimed := c.claimed.Load()
	err := c.Files.MarkBucket(ctx)
	if claimed && err == nil {
		c.claimed.Store(false)
	} else if claimed && errors.Is(err, files.ErrUnmarked) {
		err = nil
	}
	if errors.Is(err, files.ErrUnmarked) {
		clear(c.condemned) // An objection may have been refused too, so the wait for one begins again.
	}
	if errors.Is(err, files.ErrMayBeCopy) {
		c.copied.Store(&err)
	} else if err == nil {
		c.copied.Store(nil)
	}
	return err
}

// collect makes one round, a span of volumes at a time.
func (c *Collector) collect(ctx context.Context) error {
	if !c.allDomainsHeard(ctx) {
		return nil
	}
	if held, err := c.Registry.DeletesHeld(ctx); held != "" || err != nil {
		return err
	}
	var round wire.Collection
	var rest time.Duration
	var leftOver error
	hold := &holding{held: map[ids.File]int64{}}
	purges := c.purgesOfRound()
	sieve, err := c.sift(ctx)
	if err != nil {
		return err
	}
	for _, span := range c.replicationMgr.Spans(ctx, sieve) {
		_ = backoff.Sleep(ctx, rest) // If ctx has ended, the next step says so.
		began := time.Now()
		err := c.collectSpan(ctx, span, &round, hold, purges)
		if errors.Is(err, files.ErrMayBeCopy) { // The status says so. The spans of the bucket come last.
			purges.missed(err)
			hold.dueLeft = true // For all that this round can tell.
			break
		} else if errors.Is(err, replication.ErrLeftOver) {
			leftOver = err
		} else if err != nil {
			return err
		}
		took := time.Since(began)
		round.Took, rest = round.Took+took, min(restPerWork*min(took, time.Duration(max(round.Tablets, round.Files))*workPerTablet), longestRest)
	}
	for _, size := range hold.held {
		round.HeldBytes, round.HeldFor = round.HeldBytes+size, hold.Left
	}
	c.last.Store(&round)
	purges.endRound(len(sieve) > 0)
	return cmp.Or(c.listDue(ctx, hold), backoff.Sleep(ctx, rest), leftOver)
}

func (c *Collector) collectSpan(ctx context.Context, span replication.Span, round *wire.Collection, hold *holding, purges purges) error {
	view := c.Files.View()
	listing, err := c.replicationMgr.List(ctx, span)
	sizes, marked := listing.Sizes, time.Now()
	var holdKnown bool
	if err == nil && span.InBucket() {
		if holdKnown, err = c.readHold(ctx, hold); err == nil {
			err = c.markBucket(ctx) // Whoever wrote those files has left a mark or a notice before.
		}
	}
	if err != nil {
		return err
	}
	membership, err := c.serverMgr.ReadMembership(ctx)
	if err != nil {
		return err
	}
	writing := c.askWriters(ctx, membership)
	candidates := settledFiles(listing.Files, membership, writing)

	var next replication.Sieve
	if span.First == 0 { // Once in a round.
		next = c.replicationMgr.NewSieve(ctx, c.SiftFrom)
	}
	wanted := func(f ids.File) bool {
		_, listed := sizes[f]
		return listed || span.ListsAll(f.Volume) || span.Contains(f) && purges.has(f)
	}
	needed, err := c.survey(ctx, membership, wanted, addTo(next), purges.beginSpan(span, wanted))
	if err != nil {
		return err
	}
	if next != nil {
		c.sieve = next
	}
	if err := c.serverMgr.RowsStand(membership); err != nil {
		return err
	}
	c.noteLosses(span, sizes, needed.files)
	c.replicationMgr.NoteNeeded(view, span, maps.Keys(needed.files))
	purges.noteSpan(ctx, span, listing, needed, sstable.NewCache(c.Files, 0))
	candidates = slices.DeleteFunc(candidates, func(f ids.File) bool {
		_, live := needed.files[f]
		return live || membership.Sealed[f.Writer] && needed.owners[f.Writer]
	})

	unused, err := c.unused(ctx, candidates, c.sparseFiles(span, sizes, needed, purges))
	if err == nil && span.InBucket() {
		if c.noteWriters(hold.Hold, membership.Unsealed, writing); holdKnown {
			c.holdBack(hold, unused, sizes)
		}
		unused = slices.DeleteFunc(c.uncontested(span, unused, marked), func(f ids.File) bool {
			_, held := hold.held[f]
			return held || !holdKnown
		})
	}
	if err == nil && len(unused) > 0 {
		err = c.secureRows(ctx, needed)
	}
	if err == nil && len(unused) > 0 {
		if err = c.replicationMgr.Delete(ctx, unused); err == nil {
			purges.noteDeleted(unused)
		}
	}
	if err != nil && !errors.Is(err, replication.ErrLeftOver) {
		return err
	}
	round.Tablets, round.Listed, round.Deleted = needed.tablets, round.Listed+len(sizes), round.Deleted+len(unused)
	round.Files, round.Bytes = round.Files+listing.Count, round.Bytes+listing.Bytes
	return cmp.Or(c.forgetLogs(ctx, membership, writing, needed), err)
}

// uncontested returns the garbage that was so well before a check of the bucket which found no rival. A clone that
// still needs it, if one runs, has seen this cluster's mark in between, and would have objected.
func (c *Collector) uncontested(span replication.Span, garbage []ids.File, checked time.Time) (old []ids.File) {
	now, since := time.Now(), make(map[ids.File]time.Time, len(garbage))
	for _, f := range garbage {
		if since[f] = cmp.Or(c.condemned[f], now); checked.Sub(since[f]) >= rivalPauses*c.Pause {
			old = append(old, f)
		}
	}
	maps.DeleteFunc(c.condemned, func(f ids.File, _ time.Time) bool { return span.Contains(f) })
	maps.Copy(c.condemned, since)
	return old
}

// askWriters returns a reply for each of membership.Unsealed, or nil if it gives none.
func (c *Collector) askWriters(ctx context.Context, membership servermgr.Membership) []*control.WritingReply {
	toAsk, _ := c.serverMgr.WithoutUnused(ctx, membership.Unsealed) // After an error, that is all of them.
	return parallel.Map(lead.CallsAtOnce, membership.Unsealed, func(id ids.Incarnation) *control.WritingReply {
		if _, found := slices.BinarySearch(toAsk, id); !found {
			return nil
		}
		reply, _ := servermgr.Ask(ctx, c.serverMgr, id, control.Writing, rpc.None{}) // Its files stay if it does not say.
		return reply
	})
}

// settledFiles returns the files that no running writer will commit from now on.
func settledFiles(listed []ids.File, membership servermgr.Membership, writing []*control.WritingReply) []ids.File {
	return slices.DeleteFunc(listed, func(f ids.File) bool {
		i, unsealed := slices.BinarySearch(membership.Unsealed, f.Writer)
		if !unsealed {
			return false // The membership snapshot is later than the list, so it has missed no writer.
		}
		w := writing[i]
		return w == nil || f.Seq >= w.Next || slices.Contains(w.Open, f.Seq)
	})
}

// visitor is shown each row of a survey.
type visitor func(*schema.Table, *tablet.Contents)

// survey is what a scan of the whole catalog found to be needed.
type survey struct {
	wanted func(ids.File) bool
	visits []visitor

	files   map[ids.File]int64       // Those that are wanted, with the bytes that slices have in each.
	named   map[ids.Incarnation]bool // As an owner, or as the writer of a log to replay.
	owners  map[ids.Incarnation]bool // Only an owner can commit a file. The recovery of its log may need that file's room.
	orphans bool
	tablets int

	coverage compaction.Coverage // Of the same files, by tables only.
}

// survey covers every key of all tables, or fails. It visits every row, and remembers the files that are wanted.
func (c *Collector) survey(ctx context.Context, membership servermgr.Membership, wanted func(ids.File) bool, visits ...visitor) (survey, error) {
	s := survey{wanted: wanted, visits: visits, files: map[ids.File]int64{}, named: map[ids.Incarnation]bool{}, owners: map[ids.Incarnation]bool{}}
	s.coverage = compaction.Coverage{}
	surveyed, later := map[ids.Table]bool{}, new(laterBackups)
	tables, err := c.Catalog.Tables(ctx, registry.Ready, registry.Kept)
	for err == nil && len(tables) > 0 {
		if err := c.scan(ctx, tables, membership, &s); err != nil {
			return s, err
		}
		for _, table := range tables {
			surveyed[table.ID] = true
		}
		tables, err = c.clonedSince(ctx, surveyed, later)
	}
	return s, err
}

// scan adds some tables to a survey.
func (c *Collector) scan(ctx context.Context, tables []schema.Table, membership servermgr.Membership, s *survey) error {
	watermark := c.Time.Record().Time()
	for _, table := range tables {
		for row, err := range c.Catalog.Scan(ctx, table.ID, keys.Range{}, catalog.Skip{Bulk: true}) {
			if err != nil {
				if c.Catalog.Dropped(ctx, table, err) {
					break
				}
				return err
			}
			for _, visit := range s.visits {
				visit(&table, &row.Contents)
			}
			for i := range row.Contents.Slices {
				slice := &row.Contents.Slices[i]
				if file := slice.Section.File; s.wanted(file) {
					if s.files[file] += slice.Bytes; table.IsBackup() {
						s.files[file] = pinnedBytes
					}
				}
			}
			if table.IsBackup() {
				continue
			}
			s.coverage.Add(row.Contents, watermark, s.wanted)
			s.named[row.Owner.Incarnation], s.named[row.Replay.Writer] = true, true
			s.owners[row.Owner.Incarnation] = true
			if _, owned := slices.BinarySearch(membership.Unsealed, row.Owner.Incarnation); !owned {
				s.orphans = true
			}
			s.tablets++
		}
	}
	return nil
}

// clonedSince returns complete clones that have not been surveyed. It returns none only if, at one
// moment, there was no other clone, complete or not. One that has come and gone can have passed
// files on only to another such.
func (c *Collector) clonedSince(ctx context.Context, surveyed map[ids.Table]bool, later *laterBackups) (complete []schema.Table, _ error) {
	unsurveyed := func(r registry.Table) bool { return r.Backup != nil && r.Stage != registry.Dropping && !surveyed[r.ID] }
	for began := time.Now(); ; {
		records, err := c.Registry.Tables(ctx)
		if err != nil {
			return nil, err
		}
		later.passOver(records, surveyed)
		unfinished := ""
		for _, r := range records {
			if unsurveyed(r) && r.Stage == registry.Creating {
				unfinished = r.Name
			} else if unsurveyed(r) {
				complete = append(complete, r.Table)
			}
		}
		if len(complete) > 0 || unfinished == "" {
			return complete, nil
		}
		if time.Since(began) > longestClone {
			return nil, errs.New(errs.Busy, "no file can be deleted while rows are copied to %s, which has taken over %v", unfinished, longestClone)
		}
		if err := backoff.Sleep(ctx, cloneCheckEvery); err != nil {
			return nil, err
		}
	}
}

// laterBackups finds the backups, copies and restores that began after their source had been surveyed. They have no file that the
// survey has missed. Without this, a survey would never end while one backup follows another.
type laterBackups struct {
	listed   map[ids.Table]bool   // All that were in the last listing,
	surveyed map[string]ids.Table // and by name those of them that had been surveyed before it.
}

// passOver takes the next listing, and counts such backups as surveyed.
func (l *laterBackups) passOver(records []registry.Table, surveyed map[ids.Table]bool) {
	next := laterBackups{listed: map[ids.Table]bool{}, surveyed: map[string]ids.Table{}}
	for _, r := range records {
		if next.listed[r.ID] = true; surveyed[r.ID] {
			next.surveyed[r.Name] = r.ID
		}
	}
	for _, r := range records {
		if r.Backup == nil || l.listed[r.ID] {
			continue
		}
		// The name has had that table all along, and a clone of an earlier one fails.
		name := sourceOf(r)
		if source, ok := l.surveyed[name]; ok && next.surveyed[name] == source {
			surveyed[r.ID] = true
		}
	}
	*l = next
}

// sourceOf returns the name of the table that a clone was made from.
func sourceOf(clone registry.Table) string {
	switch {
	case !clone.IsBackup():
		return schema.BackupTable(clone.Backup.Name)
	case clone.Backup.CopyOf != "":
		return schema.BackupTable(clone.Backup.CopyOf)
	}
	return clone.Backup.Table
}

// sparseFiles returns those that a few slices keep from being deleted. One that has held dead
// rows for too long is reported to have nothing live, so that busy tablets leave it too.
func (c *Collector) sparseFiles(span replication.Span, sizes map[ids.File]int64, needed survey, purges purges) map[ids.File]compaction.Sparse {
	sparse := map[ids.File]compaction.Sparse{}
	if c.Files.View().Full && !span.InBucket() {
		for _, s := range compaction.ToMakeRoom(sizes, needed.files, c.replicationMgr.WorkingRoom()) {
			sparse[s.File] = s
		}
		return sparse
	}
	for file, live := range needed.files {
		if purged := purges.has(file); purged || live < pinnedBytes && needed.coverage.Overdue(file, sizes[file]-storefmt.TrailerBytes) {
			sparse[file] = compaction.Sparse{File: file, Purge: purged}
		} else if s, ok := compaction.IsSparse(file, sizes[file], live); ok {
			sparse[file] = s
		}
	}
	return sparse
}

// unused returns the candidates that no server may read, and tells each server which
// of its files are sparse. No answer has more files than one server uses.
func (c *Collector) unused(ctx context.Context, candidates []ids.File, sparse map[ids.File]compaction.Sparse) ([]ids.File, error) {
	if len(candidates)+len(sparse) == 0 {
		return nil, nil
	}
	servers, err := c.Registry.Servers(ctx)
	if err != nil {
		return nil, err
	}
	servers = slices.DeleteFunc(servers, func(s registry.Server) bool { return s.Use == registry.Unused }) // They can claim no row that names a candidate.
	used := map[ids.File]*atomic.Bool{}
	asked := storerpc.NewFilter(len(candidates) + len(sparse))
	for _, f := range candidates {
		used[f] = new(atomic.Bool)
		asked.Add(storerpc.Hash(f, 0))
	}
	for f := range sparse {
		asked.Add(storerpc.Hash(f, 0))
	}
	err = parallel.Try(ctx, lead.CallsAtOnce, servers, func(ctx context.Context, s registry.Server) error {
		files, err := servermgr.Ask(ctx, c.serverMgr, s.Incarnation, control.InUse, asked)
		if err != nil {
			return err
		}
		var advice []compaction.Sparse
		for _, f := range *files {
			if used[f] != nil {
				used[f].Store(true)
			} else if mostlyDead, ok := sparse[f]; ok {
				advice = append(advice, mostlyDead)
			}
		}
		if len(advice) > 0 {
			_, _ = servermgr.Ask(ctx, c.serverMgr, s.Incarnation, control.RewriteSparse, advice) // The next round says it again.
		}
		return nil
	})
	return slices.DeleteFunc(candidates, func(f ids.File) bool { return used[f].Load() }), err
}

// secureRows returns once the rows of a survey would outlive a loss of the catalog's log. Usually their owners have them in their own
// logs. If a tablet has no running owner, or its owner cannot say so, the catalog is flushed.
func (c *Collector) secureRows(ctx context.Context, needed survey) error {
	err := parallel.Try(ctx, lead.CallsAtOnce, slices.Sorted(maps.Keys(needed.owners)), func(ctx context.Context, id ids.Incarnation) error {
		ctx, cancel := context.WithTimeout(ctx, logRowsTimeout)
		defer cancel()
		_, err := servermgr.Ask(ctx, c.serverMgr, id, control.LogRows, rpc.None{})
		return err
	})
	if err == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, flushTimeout)
	defer cancel()
	// Full disks do not stop this, since the catalog may use the last of their reserves.
	if _, err := c.serverMgr.OrderAll(ctx, ids.Catalog, keys.Range{}, control.Order{Verb: control.Flush}); err != nil {
		return fmt.Errorf("no file is deleted until the catalog has been flushed: %w", err)
	}
	return nil
}

// forgetLogs drops the logs of the sealed incarnations that no row names, that no stream needs, and that no late claim can put into one.
// Such a claim could land on an orphan, or on a tablet whose owner had offered it and has yet to settle that.
// An offer made after askWriters does no harm: its receiver was fenced by then, and so sends no claim.
func (c *Collector) forgetLogs(ctx context.Context, membership servermgr.Membership, writing []*control.WritingReply, needed survey) error {
	anyMayClaim := needed.orphans
	offered := map[ids.Incarnation]bool{}
	for i, reply := range writing {
		if reply == nil {
			anyMayClaim = anyMayClaim || needed.owners[membership.Unsealed[i]]
			continue
		}
		for _, id := range reply.Receivers {
			offered[id] = true
		}
	}
	forgot := false
	for id := range membership.Sealed {
		if anyMayClaim || offered[id] || needed.named[id] {
			continue
		}
		if awaits, err := c.Registry.AwaitsDrain(ctx, id); err != nil {
			return err
		} else if awaits {
			continue
		}
		if !forgot { // The commits that took the tablets off this log must outlive it.
			if err := c.secureRows(ctx, needed); err != nil {
				return err
			}
		}
		if err := wal.Forget(ctx, c.Registry, id); err != nil {
			return err
		}
		if err := c.Registry.Advance(ctx, id, registry.Sealed, registry.Forgotten); err != nil {
			return err
		}
		forgot = true
	}
	err := c.replicationMgr.SweepSegments(ctx)
	if forgot {
		err = cmp.Or(err, c.Registry.TrimEnds(ctx))
	}
	return err
}
