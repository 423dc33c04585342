package store

import (
	"sync"
	"time"

	"github.com/terntables/tern/internal/base/notify"
	"github.com/terntables/tern/internal/storage/journal"
)

// Small appends of quiet logs are written to their segments' files, but made durable in the node's journal. A commit syncs the journal
// and then its mark, as an appender does a segment and its mark. The mark has each segment's length, so it shows exactly what a journal has lost.
//
// The journal is only ever a short cut. Whatever it does not take, or fails to commit, the appender syncs in the segment's own file.

const (
	// maxJournaledBytes is the largest message that is written twice. Beyond it, that costs more than the syncs that it saves.
	maxJournaledBytes = 128 << 10
	// maxBatchBytes bounds the memory of appends that wait for a slow disk.
	maxBatchBytes = 8 << 20
	// Appends that come on a beat wait up to companyWait for as many logs as have been waiting at once within companyMemory.
	companyWait   = time.Millisecond
	companyMemory = 100 * time.Millisecond
)

// generation is one journal, from its creation to its checkpoint.
type generation struct {
	*journal.Writer
	lengths journal.Lengths // Only the commit that is under way uses this and Writer.
	commits sync.WaitGroup  // Counts the batches that are not yet committed.

	// Guarded by groupCommit.mu.
	ends    map[*appender]int64 // How far each segment's records go.
	bytes   int64               // Borrowed from the inventory.
	appends int
	failed  bool
}

// batch is the appends that share a commit.
type batch struct {
	to      *generation
	began   time.Time
	timer   *time.Timer // Nil unless it has waited for company.
	hurried bool        // One of them may not wait for company.
	records []byte
	spans   []span
}

// span is a stretch of a segment.
type span struct {
	*appender
	from, to int64
}

// groupCommit is the state of a node's journal.
type groupCommit struct {
	turnOver notify.Signal // A journal is wanted, or the open one should be replaced.

	mu         sync.Mutex  // Guards the fields below. Never held across I/O.
	open       *generation // Nil while there is none.
	queue      []*batch    // Those whose commit has yet to begin.
	committing bool        // A commit is under way.
	holds      int         // Relays whose appends are being offered. No commit begins meanwhile.
	spare      []byte      // For the records of the next batch.

	waiting   int // Logs that have appends in the queue, or in the commit that is under way.
	company   int // The most that waiting has lately been, and when.
	companyAt time.Time

	missed      int // Appends that have found no journal since missedSince.
	missedSince time.Time
}

// offer reports whether the journal takes bytes that have been written to a segment's file. onBeat is storerpc.OnTheBeat.
func (s *store) offer(a *appender, r journal.Record, onBeat bool) bool {
	if len(r.Data) > maxJournaledBytes || !s.hasRoomForJournal() {
		return false
	}
	c, now := &s.commits, time.Now()
	c.mu.Lock()
	defer c.mu.Unlock()
	g := c.open
	if g == nil {
		c.noteMiss(now)
		return false
	}
	if g.failed || len(g.ends) == journal.MaxSegments || g.bytes >= 2*journalBytes {
		c.turnOver.Raise()
		return false
	}
	if len(c.queue) == 0 || c.queue[len(c.queue)-1].to != g {
		g.commits.Add(1)
		c.queue, c.spare = append(c.queue, &batch{to: g, began: now, records: c.spare}), nil
	}
	b := c.queue[len(c.queue)-1]
	before := len(b.records)
	if before >= maxBatchBytes || !c.join(b, a, r, now) {
		return false
	}
	b.records = g.ID.AppendRecord(b.records, a.name, r)
	added := int64(len(b.records) - before)
	s.inventory.borrow(added)
	if g.bytes, g.appends = g.bytes+added, g.appends+1; g.bytes >= journalBytes {
		c.turnOver.Raise()
	}
	b.hurried = b.hurried || !onBeat
	s.dispatch()
	return true
}

// dispatch begins the next commit if it is due, or else sees to it that it will be called again. It needs groupCommit.mu.
func (s *store) dispatch() {
	c := &s.commits
	if c.committing || c.holds > 0 || len(c.queue) == 0 {
		return
	}
	b := c.queue[0]
	if wait := companyWait - time.Since(b.began); !b.hurried && len(b.spans) < c.company && wait > 0 {
		if b.timer == nil {
			b.timer = time.AfterFunc(wait, func() {
				c.mu.Lock()
				defer c.mu.Unlock()
				s.dispatch()
			})
		}
		return
	}
	c.committing = true
	go s.commitAndAnswer(c.pop())
}

// hasRoomForJournal keeps the journal out of a node's reserve, and out of all reckoning of what still fits.
func (s *store) hasRoomForJournal() bool { return s.maxWrite.Load() == 0 && !s.full.Load() }

// join extends the appender's span in a batch, or begins it. It fails if that would leave a gap. It needs c.mu.
func (c *groupCommit) join(b *batch, a *appender, r journal.Record, now time.Time) bool {
	if a.batch != b {
		a.batch, a.span, b.spans = b, len(b.spans), append(b.spans, span{a, r.Offset, r.Offset})
		a.journaling.Add(1)
		if a.batches++; a.batches == 1 {
			c.waiting++
		}
		if c.waiting >= c.company || now.Sub(c.companyAt) > companyMemory {
			c.company, c.companyAt = c.waiting, now
		}
	}
	own := &b.spans[a.span]
	if own.to != r.Offset {
		return false
	}
	own.to += int64(len(r.Data))
	b.to.ends[a] = own.to
	return true
}

// commitAndAnswer leaves the next batch to another goroutine before it answers, so a writer that does not read holds up no commit.
func (s *store) commitAndAnswer(b *batch) {
	c := &s.commits
	durable, err := s.commit(b)

	c.mu.Lock()
	for _, own := range b.spans {
		if own.batches--; own.batches == 0 {
			c.waiting, own.batch = c.waiting-1, nil
		}
	}
	if b.to.failed = err != nil; b.to.failed {
		c.turnOver.Raise()
	}
	c.spare, c.committing = b.records[:0], false
	s.dispatch()
	c.mu.Unlock()
	b.to.commits.Done()

	for i, own := range b.spans {
		if err != nil || !durable[i] || own.acknowledge(own.to) != nil {
			own.more.Raise() // Its own sync then succeeds, or ends the stream.
		}
		own.journaling.Done()
	}
}

// absorb adds the spans of the next batch to one that has been synced, and returns its records. Appends come in bursts,
// and those that missed the first sync then share the mark. That saves them a sync's wait, and the node a sync.
func (c *groupCommit) absorb(b *batch) (records []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.queue) == 0 || c.queue[0].to != b.to {
		return nil
	}
	next := c.pop()
	b.spans = append(b.spans, next.spans...)
	b.to.commits.Done()
	return next.records
}

// pop needs c.mu.
func (c *groupCommit) pop() *batch {
	b := c.queue[0]
	if c.queue = append(c.queue[:0], c.queue[1:]...); b.timer != nil {
		b.timer.Stop()
	}
	return b
}

// commit tells which spans are durable with all that comes before them. One that follows bytes which their own file has yet to sync is not.
func (s *store) commit(b *batch) (durable []bool, _ error) {
	g, began := b.to, time.Now()
	if g.failed { // Only commits change it.
		return nil, errJournalFailed
	}
	if err := s.diskFailed(g.ID, g.Write(b.records)); err != nil {
		return nil, err
	}
	if late := s.commits.absorb(b); late != nil {
		if err := s.diskFailed(g.ID, g.Write(late)); err != nil {
			return nil, err
		}
	}
	durable = make([]bool, len(b.spans))
	s.mu.Lock()
	for i, own := range b.spans {
		if durable[i] = own.from <= max(own.segment.synced, g.lengths[own.name]); durable[i] {
			g.lengths[own.name] = own.to
		}
	}
	s.mu.Unlock()
	if err := s.diskFailed(g.ID, g.Mark(g.lengths)); err != nil {
		return nil, err
	}
	s.syncs.Observe(time.Since(began).Seconds())
	return durable, nil
}
