package transfer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/client"
	"github.com/terntables/tern/internal/gateway/mapping"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
)

const (
	// After an interrupt, an import reads on for readGrace, to take what is already in its pipe.
	readGrace = 200 * time.Millisecond
	// It has until writeGrace to write what it has read. Docker kills a process after 10 s.
	writeGrace = 8 * time.Second

	pushbackReportEvery = 10 * time.Second

	// While writes wait, an import reads on for readAheadBytes, so that a slow stream is still stamped as it arrives.
	// Each chunk counts for chunkOverheadBytes more than its text.
	readAheadBytes     = 8 << 20
	chunkOverheadBytes = 512
)

// Import writes the records of a text to a table.
//
// Chunks of the text are parsed side by side, and then given to the writers in
// their order, so of two lines for one cell and timestamp the later wins. Every cell has a timestamp
// that is in the progress file before the cell is sent. Writing a stretch of the text again therefore
// changes nothing, which is what makes it safe to resend and to resume.
type Import struct {
	Job
	Readings  *Readings // Nil if the text has keys and families of its own.
	Escapes   Escapes
	Times     mapping.Times
	Timestamp tern.Timestamp // For cells that have none. ServerTime means the start of the job, or else see Stream.
	// Decimal is "comma" or "point". If it is empty, a number that depends on it makes a CSV line bad.
	Decimal string
	// AllData takes no CSV line for totals or another header.
	AllData bool
	// MaxBad, unless it is zero, stops the import at so many bad lines in a row.
	MaxBad int64
	// Force resumes though what the earlier run wrote may have been dropped, or what it left out is no longer bad.
	Force bool
	// Stream makes ServerTime mean the time at which each line is read.
	Stream bool
	// Pipe says that the input is no regular file. A last line without its line end is then an error.
	Pipe bool
	// OnBad hears of the lines that are left out, in order, and again in a run that resumes.
	OnBad func(firstLine, lastLine int64, why error)
	// OnPushback, if set, is told now and then why a server makes the writes wait. It may run beside OnBad.
	OnPushback func(why error)
	// OnNote hears what the import has made of a header.
	OnNote func(note string)

	// How far it has come, over all its runs. Expired counts those of Cells that had expired by their own timestamps.
	Bytes, Cells, Expired, BadLines atomic.Int64
	// Repeats is set when Run returns nil. It is of all the runs.
	Repeats Repeats

	clock  clusterClock
	turn   *turn        // Nil unless it is one of Files.
	finish func() error // Unless it is nil, it is called once all is written, before the progress file goes.
	noted  bool         // OnNote has had a note of the mapping.
	badRun int64        // How many lines in a row have been bad.
	badCRC uint32       // Of the numbers of BadLines.

	uncompared atomic.Pointer[error] // Why the chunks that are being parsed may have missed the check of case.

	escapedColumns [valueField + 1]bool // Of a Parquet file, by fieldNames: those that are bytes, or that an export wrote.
	reread         func() io.ReadCloser // Gives the text again from its start. It is nil for a pipe.
}

// backlog is the chunks that have been read, and not yet taken to be written.
type backlog struct {
	chunks chan *chunk
	room   *semaphore.Weighted
}

// chunk is a stretch of the text on its way to the table.
type chunk struct {
	bytes int64  // Of the text, up to the end of the chunk.
	crc   uint32 // Of those.
	lines int64  // In those.
	room  int64  // That it takes in the backlog.

	parsed chan struct{} // Closed once the fields below are set.
	entries
	err error // The text cannot be read on.
}

// contradicts reports whether the chunk reaches the end of an earlier run, and the text is not the same up to there.
func (c *chunk) contradicts(earlier checkpoint) bool {
	return c.bytes >= earlier.Bytes && (c.bytes != earlier.Bytes || c.crc != earlier.CRC)
}

// job is what a run that resumes must repeat.
func (im *Import) job() string {
	job := fmt.Sprintf("import %s to %s, literal %t, timestamp %d", im.Format, im.Table, im.Escapes == Literal, im.Timestamp)
	if im.Escapes == Escaped {
		job += ", escaped"
	}
	if im.Times.Unit != "" {
		job += ", unit " + im.Times.Unit
	}
	if im.Times.Zone != nil {
		job += ", zone " + im.Times.Zone.String()
	}
	if im.Times.Order != "" {
		job += ", order " + im.Times.Order
	}
	if r := im.Readings; r != nil {
		job += fmt.Sprintf(", %v, keep case %t, decimal %s", r.Mapping, r.Mapping.Case() == mapping.KeepCase, cmp.Or(im.Decimal, "unnamed"))
		if r.Mapping.Case() == mapping.LowerCase {
			job += ", lower case"
		}
	} else if im.Decimal != "" {
		job += ", decimal " + im.Decimal
	}
	if im.AllData {
		job += ", all data"
	}
	return job
}

// mayChoose reports whether the import may have to choose timestamps.
func (im *Import) mayChoose() bool {
	return im.Timestamp == tern.ServerTime && (im.Readings == nil || im.Readings.Mapping.TimeField() == "")
}

// firstTimestamp is for the cells that have none.
func (im *Import) firstTimestamp() tern.Timestamp {
	if im.Timestamp == tern.ServerTime {
		return im.clock.choose() / 1000 * 1000 // As Bigtable's clients expect.
	}
	return im.Timestamp
}

// layout is the format of the lines that are read.
func (im *Import) layout() Format {
	if im.Format == Parquet {
		return JSONLines
	}
	return im.Format
}

// Run returns nil once every record has been either acknowledged or given to OnBad. If ctx
// ends, it still writes the whole records that it has read, and its error says how far it came.
func (im *Import) Run(ctx context.Context, in io.Reader) error {
	if im.ProgressFile != "" { // It is replaced by renaming, and so cannot bear the lock itself.
		lock, err := lockFile(im.ProgressFile+".lock", "import")
		if err != nil {
			return fmt.Errorf("cannot keep progress in the --progress-file: %w", err)
		}
		defer closePartial(lock)
	}
	watching, stopWatching := context.WithCancel(ctx)
	defer stopWatching()
	if err := im.clock.follow(watching, im.Client, im.mayChoose()); err != nil {
		return err
	}
	earlier, err := im.load(ctx, checkpoint{Job: im.job(), Timestamp: im.firstTimestamp()})
	if err != nil {
		return err
	}
	earlier.Began = cmp.Or(earlier.Began, im.clock.now())
	im.keepTo(earlier.TableID)
	if err := cmp.Or(im.checkDrops(ctx, &earlier), im.turn.resume(&earlier, im.firstTimestamp(), im.mayChoose())); err != nil {
		return err
	}
	reading, stopReading := outlast(ctx, readGrace)
	defer stopReading(nil)
	text := newCutter(ctx, reading, in, im.layout())
	parse, blank, err := im.prepare(watching, text, earlier.Timestamp)
	if err == nil {
		blank.future.now = earlier.Began
		err = im.save(earlier)
	}
	if err != nil {
		return err
	}

	writing, stop := outlast(admit.Background(ctx), writeGrace)
	defer stop(nil)
	var retried atomic.Pointer[error]
	written := newLedger(im.Pipe)
	defer written.close()
	table := client.Derive(im.Client, client.Options{Job: new(client.Job)}).Table(im.Table)
	writer := newWriters(im.watchRetries(writing, &retried), table, written, func(row []byte, err error) {
		stop(fmt.Errorf("writing row %s: %w", keys.Quote(row), err))
	})
	read := &backlog{chunks: make(chan *chunk, readAheadBytes/chunkOverheadBytes), room: semaphore.NewWeighted(readAheadBytes)}
	order := im.newSequence(ctx, text.dialect, blank)
	go im.readChunks(writing, text, parse, blank, earlier, read)
	err = im.writeChunks(writing, read, writer, order, earlier)
	if err = cmp.Or(err, writer.close()); err != nil {
		err = cmp.Or(context.Cause(writing), err)
	} else {
		im.Repeats, err = written.repeats(writing)
	}
	if why := retried.Load(); why != nil && errors.Is(err, errUnwritten) {
		err = fmt.Errorf("%w: the last refusal was: %w", err, *why)
	}
	if errors.Is(err, errInterrupted) {
		err = fmt.Errorf("%w: %w", ctx.Err(), err)
	}
	if im.finish == nil {
		return im.end(err)
	}
	if err == nil {
		err = im.finish()
	}
	if advised := im.end(err); !errors.Is(advised, errResumable) { // Files gives that advice once.
		return advised
	}
	return err
}

// checkDrops refuses to go on from an earlier run whose cells may have been dropped since. To write them again could undo corrections.
func (im *Import) checkDrops(ctx context.Context, earlier *checkpoint) error {
	if im.ProgressFile == "" {
		return nil
	}
	drops, err := im.Client.DropMark(ctx, im.Table)
	if err != nil {
		return err
	}
	spared := drops.Spares(earlier.Drops)
	if earlier.Bytes > 0 && !spared && !im.Force {
		return fmt.Errorf("table %s may have lost what the earlier run wrote, since it has had rows dropped, a family made anew, or two alterations. "+
			"To write only the remaining lines, add --force; to start afresh, delete %s", im.Table, im.ProgressFile)
	}
	if earlier.Bytes == 0 || !spared || earlier.Drops.Version == 0 { // Otherwise each run would allow one more alteration.
		earlier.Drops = drops
	}
	return nil
}

// watchRetries returns a context under which OnPushback is called, and the last failure that was retried is kept.
func (im *Import) watchRetries(ctx context.Context, last *atomic.Pointer[error]) context.Context {
	sometimes := rate.Sometimes{Interval: pushbackReportEvery}
	return client.WithTrace(ctx, client.Trace{Retrying: func(err error) {
		if ctx.Err() != nil {
			return
		}
		last.Store(&err)
		if im.OnPushback != nil && errs.From(err).RetryAfter > 0 {
			sometimes.Do(func() { im.OnPushback(err) })
		}
	}})
}

// outlast returns a context that ends some time after ctx does. It has a deadline if ctx has one,
// since a client without a deadline gives up after a minute.
func outlast(ctx context.Context, grace time.Duration) (context.Context, context.CancelCauseFunc) {
	tooLate := func(why error) error { return fmt.Errorf("%w, and %v later %w", why, grace, errUnwritten) }
	later, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	go func() {
		select {
		case <-ctx.Done():
			if backoff.Sleep(later, grace) == nil {
				cancel(tooLate(ctx.Err()))
			}
		case <-later.Done():
		}
	}()
	deadline, bounded := ctx.Deadline()
	if !bounded {
		return later, cancel
	}
	withDeadline, release := context.WithDeadlineCause(later, deadline.Add(grace), tooLate(context.DeadlineExceeded))
	return withDeadline, func(cause error) {
		cancel(cause)
		release()
	}
}

// prepare returns how to parse the records, and what the entries of each chunk begin as. Those follow expiry until ctx ends.
func (im *Import) prepare(ctx context.Context, text *cutter, timestamp tern.Timestamp) (parser, entries, error) {
	text.pipe = im.Pipe
	blank := entries{escapes: im.Escapes, times: im.Times, timestamp: timestamp, fixedTime: im.Timestamp != tern.ServerTime}
	blank.decimal, blank.allData = im.Decimal, im.AllData
	table, err := im.Client.DescribeTable(ctx, im.Table)
	if err == nil {
		blank.expiry, err = mapping.WatchExpiry(ctx, im.Table, im.Client.ExpiredBefore)
	}
	if err != nil {
		return nil, blank, err
	}
	blank.future = futureLimit{limit: table.MaxFuture, now: im.clock.now()}
	for _, f := range table.Families {
		blank.families = append(blank.families, schema.Family{Name: f.Name, Aggregate: f.Aggregate, Rule: f.Rule})
	}
	if im.Readings != nil {
		blank.escapes, blank.mapping = Literal, im.Readings.Mapping
		family, err := blank.mapping.Family(table)
		if err != nil {
			return nil, blank, err
		}
		im.compareColumns(ctx, blank.mapping, family.Name)
		blank.readingsFamily = blank.families.Find([]byte(family.Name))
	}
	parse, err := im.parser(text, blank, im.OnNote)
	return parse, blank, err
}

// compareColumns has the mapping check the case of new columns. One of Files stops if it is cut short in that, since it can be resumed.
func (im *Import) compareColumns(ctx context.Context, m *mapping.Mapping, family string) {
	note := func(err error) error {
		if im.turn != nil && (errors.Is(err, errHalted) || err != nil && ctx.Err() != nil) {
			im.uncompared.Store(&err)
		}
		return err
	}
	m.CompareWith(ctx, im.Client.Table(im.Table), family, func(read func() error) error { return note(read()) })
	if t := im.turn; t != nil && len(t.earlier) > 0 {
		earlier := t.earlier
		m.Follow(func() error { return note(awaitEnds(ctx, earlier)) })
	}
}

// parser reads the header, if the format has one.
func (im *Import) parser(text *cutter, blank entries, note func(string)) (parser, error) {
	if im.Readings != nil {
		return im.readingsParser(text, blank.readingsFamily, note)
	}
	switch im.Format {
	case JSONLines:
		return parseJSON, nil
	case Parquet:
		return im.parseParquetCell, nil
	}
	h, err := readHeader(text, blank)
	if err != nil {
		return nil, err
	}
	text.dialect = h.dialect
	text.mayBeWide = h.at[keyField] == 0 && h.at[timestampField] == 1
	text.exported = text.exported || text.mayBeWide && im.Escapes == Escaped
	return h.parse, nil
}

// readingsParser is parser for Readings.
func (im *Import) readingsParser(text *cutter, family *schema.Family, note func(string)) (parser, error) {
	switch im.Format {
	case JSONLines:
		return jsonReadings(family, Literal), nil
	case Parquet:
		return jsonReadings(family, Escaped), nil
	}
	h, err := im.Readings.readHeader(text, family, note)
	if err != nil {
		return nil, err
	}
	text.dialect = h.dialect
	return h.parse, nil
}

// readChunks sends chunks in order, each while it is being parsed. Those that an earlier
// run dealt with are parsed too, since what a line means depends on the lines before it.
func (im *Import) readChunks(ctx context.Context, from *cutter, parse parser, blank entries, earlier checkpoint, to *backlog) {
	stamps := stamper{earlier: earlier.Stamps, families: blank.families}
	for {
		enough := int64(chunkBytes)
		if from.bytes < earlier.Bytes { // A chunk must end where the earlier run did.
			enough = min(enough, earlier.Bytes-from.bytes)
		} else if stamp, found := stamps.earlierAt(from.bytes); found {
			enough = min(enough, stamp.Bytes-from.bytes)
		}
		began := from.bytes
		text, records, err := from.cut(int(enough))
		if errors.Is(err, io.EOF) {
			close(to.chunks)
			return
		}
		c := &chunk{bytes: from.bytes, crc: from.crc, lines: from.lines, parsed: make(chan struct{}), entries: blank, err: err}
		if im.Pipe || im.Stream {
			c.future.now = im.clock.now()
		}
		if im.stampsAsItReads() && began >= earlier.Bytes && err == nil {
			c.timestamp = stamps.next(began, im.clock.choose())
		}
		go func() {
			defer close(c.parsed)
			c.addAll(parse, text, records)
		}()
		c.room = min(int64(len(text))+chunkOverheadBytes, readAheadBytes)
		if to.room.Acquire(ctx, c.room) != nil {
			return
		}
		to.chunks <- c
		if err != nil {
			return
		}
	}
}

var (
	errChanged     = errors.New("the input is not what the earlier run read: give the same, or delete the progress file to start afresh")
	errMended      = errors.New("the earlier run left out other lines than the table refuses now")
	errInterrupted = errors.New("the import stopped before the end of its input")
	errAllBad      = errors.New("all lines so far are bad, so nothing was imported: mend the flags or, to go on regardless, give --max-bad 0")
	errBadRun      = errors.New("too many lines in a row are bad: mend them or, to go on regardless, give --max-bad 0")
	errUnwritten   = errors.New("some lines that had been read were still not written")
)

// course is how far one run of an import has come through its chunks.
type course struct {
	*Import
	writer              *writers
	earlier, now, saved checkpoint
	passed              bool  // What the earlier run did.
	lines               int64 // Before the chunk in hand.
	goodCells           int64
	order               sequence
	recent              versions
	held                batch
	awaited             tern.Timestamp // The latest time that has been waited for.
}

// writeChunks writes nothing until it has passed what the earlier run did, and found it unchanged.
func (im *Import) writeChunks(ctx context.Context, read *backlog, writer *writers, order sequence, earlier checkpoint) (err error) {
	r := &course{Import: im, writer: writer, order: order, earlier: earlier, now: earlier, saved: earlier, passed: earlier.Bytes == 0}
	r.recent = versions{latest: map[uint64]version{}, resumable: earlier, stream: im.stampsAsItReads()}
	im.Cells.Store(earlier.Cells)
	im.Expired.Store(earlier.Expired)
	var flushed <-chan error // Nil unless the writes before the point are being waited for.
	var point checkpoint
	for tick := time.Tick(saveEvery); err == nil; {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case <-tick:
			if err = r.release(ctx); err == nil && flushed == nil {
				point, flushed = r.recent.toSave(r.now, r.saved), writer.flushLater()
			}
		case err = <-flushed:
			if flushed = nil; err == nil {
				r.saved = point.withTimestampsOf(r.saved)
				err = im.save(r.saved)
			}
		case c, more := <-read.chunks:
			if !more && r.passed {
				im.turn.passedAll()
				return r.release(ctx)
			} else if !more {
				return errChanged
			}
			<-c.parsed
			read.room.Release(c.room)
			if err = r.take(ctx, c); err == nil && (len(read.chunks) == 0 || r.held.room >= chunkBytes) {
				err = r.release(ctx)
			}
		}
	}
	return err
}

// take judges a chunk, and holds it unless the earlier run has written it.
func (r *course) take(ctx context.Context, c *chunk) error {
	if why := r.uncompared.Load(); why != nil && c.err == nil {
		c.err, c.lines = *why, r.lines
	}
	switch {
	case r.passed && (c.err != nil || c.tooOld != nil):
		return r.stopAt(ctx, c)
	case c.err != nil:
		return c.err
	case !r.passed && c.contradicts(r.earlier):
		return errChanged
	}
	r.order.judge(&c.entries)
	if c.err = r.order.marks.unread; c.err != nil {
		c.lines = r.lines
		return r.take(ctx, c)
	}
	cells, expired := c.count()
	r.goodCells += cells
	if tooMany := r.report(c, r.passed); tooMany && r.goodCells == 0 {
		return errAllBad
	} else if tooMany {
		c.err, c.lines = errBadRun, r.lines
		return r.stopAt(ctx, c)
	}
	r.lines = c.lines
	if err := r.turn.await(ctx, &c.entries); err != nil {
		return err
	}
	r.recent.separateAll(&c.entries, r.now, !r.passed)
	if !r.passed {
		r.writer.add(&c.entries, false)
		if r.passed = c.bytes >= r.earlier.Bytes; r.passed {
			return r.recount()
		}
		return nil
	}
	r.now.Expired = r.Expired.Add(expired)
	r.now.Bytes, r.now.CRC, r.now.Cells, r.now.BadLines = c.bytes, c.crc, r.Cells.Add(cells), r.BadLines.Load()
	r.now.BadCRC, r.now.Written = r.badCRC, r.turn.written()
	r.hold(c)
	return nil
}

// recount fails if some lines that the earlier run left out may be good now, since they would pass for written.
func (r *course) recount() error {
	fewer := r.earlier.BadLines - r.BadLines.Load()
	if fewer <= 0 && (r.earlier.BadCRC == 0 || r.earlier.BadCRC == r.badCRC) {
		return nil
	}
	if !r.Force {
		return fmt.Errorf("%w: up to line %d it left out %d, and now %d are bad. To start afresh, delete %s; to go on without them, add --force",
			errMended, r.lines, r.earlier.BadLines, r.BadLines.Load(), r.ProgressFile)
	}
	r.BadLines.Add(max(fewer, 0))
	r.OnBad(1, r.lines, errMended)
	return nil
}

// stopAt writes and records all that came before the chunk at which the input broke off, or its timestamp expired.
func (r *course) stopAt(ctx context.Context, c *chunk) error {
	if err := cmp.Or(r.release(ctx), r.writer.flush()); err != nil {
		return err
	}
	why, lines := c.err, c.lines
	if why == nil {
		why, lines = c.tooOld, r.lines
	}
	if err := r.save(r.recent.toSaveAtEnd(r.now, r.saved)); err != nil {
		return err
	}
	return fmt.Errorf("%w. It is complete up to line %d, and nothing after that was written", why, lines)
}

// report tells of a chunk's bad lines. Those that are bad for an earlier line's sake are told of together.
// If it may stop, it does so at MaxBad in a row.
func (im *Import) report(c *chunk, mayStop bool) (stopped bool) {
	if c.note != "" && !im.noted {
		im.noted = true
		im.OnNote(c.note)
	}
	for i := 0; i < len(c.records); i++ {
		l := &c.records[i]
		if l.why == nil {
			im.badRun = 0
		}
		if l.why == nil || l.passedOver() {
			continue
		}
		last := l.last
		im.countBad(l)
		for errors.Is(l.why, errUnderOtherHeader) && i+1 < len(c.records) && errors.Is(c.records[i+1].why, errUnderOtherHeader) {
			i++
			last = c.records[i].last
			im.countBad(&c.records[i])
		}
		im.OnBad(l.first, last, l.why)
		if mayStop && im.MaxBad > 0 && im.badRun >= im.MaxBad && !schema.IsTooFarAhead(l.why) {
			return true
		}
	}
	im.Bytes.Store(c.bytes)
	return false
}

func (im *Import) countBad(l *line) {
	im.BadLines.Add(l.last - l.first + 1)
	im.badRun += l.last - l.first + 1
	im.badCRC = crc32.Update(im.badCRC, crc32.IEEETable, binary.BigEndian.AppendUint64(nil, uint64(l.first)))
}
