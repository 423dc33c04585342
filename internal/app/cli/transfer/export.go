package transfer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/klauspost/compress/zstd"
	"golang.org/x/sync/errgroup"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/admit"
	"github.com/terntables/tern/internal/base/atomicfile"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/rowtext"
)

// Export writes the rows of a table as text.
//
// Workers scan a tablet's range each, and their chunks of whole rows are appended as
// they come. So the state of the job is just a length and the ranges that are left,
// and to resume is to cut the file back to that length. A Parquet file cannot be cut
// back, nor a wide header be known, so those files are made at the end, from lines that were kept compressed.
type Export struct {
	Job
	Rows    keys.Range
	Workers int // With one, the rows come in key order.
	// Period, unless it is nil, has the timestamps to take. A run that resumes uses the first run's, if it has the same PeriodText.
	Period     *Period
	PeriodText string
	// Shard counts from 0. With no Shards the export has all rows.
	Shard, Shards int
	Wide          bool // A line for each reading, and a field for each column.

	// How far it has come: cells over all its runs, and tablets in this one.
	Cells, Tablets, TabletsDone atomic.Int64
	// HasEscapes says that this run has written \x to a text, whose import then needs Escaped.
	HasEscapes atomic.Bool
	// Converting says that all rows have been read.
	Converting atomic.Bool

	aggregates aggregates
	columns    *wideColumns
	packer     *zstd.Encoder // Of the lines that the file will be made from.
}

// Period is From <= timestamp < Until.
type Period struct {
	From  tern.Timestamp `json:"from"`
	Until tern.Timestamp `json:"until"`
}

func (ex *Export) fresh() checkpoint {
	// Progress files have the bounds in Go's quoting.
	job := fmt.Sprintf("export [%q, %q) of %s", ex.Rows.Start, ex.Rows.End, ex.Table)
	if ex.Period != nil {
		job += ", " + ex.PeriodText
	}
	if ex.Shards > 0 {
		job += fmt.Sprintf(", shard %d/%d", cmp.Or(ex.Shard, ex.Shards), ex.Shards)
	}
	if ex.Wide {
		job += ", wide"
	}
	return checkpoint{Job: job + " as " + string(ex.Format), Left: []keys.Range{ex.Rows}, Period: ex.Period}
}

// To writes to a stream, and cannot be resumed.
func (ex *Export) To(ctx context.Context, out io.Writer) error {
	id, err := ex.Client.TableID(ctx, ex.Table)
	if err != nil {
		return err
	}
	ex.keepTo(id)
	pieces, err := ex.cutAtTablets(ctx, ex.fresh().Left)
	if err != nil {
		return err
	}
	writeLines := func(out io.Writer) error {
		return ex.run(ctx, out, ex.fresh(), pieces, func(checkpoint) error { return nil })
	}
	if !ex.converts() {
		return writeLines(out)
	} else if ex.Wide {
		return ex.convertLater(ctx, out, writeLines)
	}
	lines := produce(writeLines)
	defer func() { _ = lines.Close() }()
	return cellLayout().write(ctx, out, lines)
}

// lockPartial opens the file that an export writes, and keeps other exports from it until it is closed.
func lockPartial(path string) (*os.File, error) { return lockFile(path+".partial", "export") }

// lockFile makes or opens a file that no other job of a kind can open until it is closed.
func lockFile(path, kind string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o666)
	if err != nil {
		return nil, err
	}
	// Any other error means that the file system has no locks. If the name has gone, the last holder has just finished.
	if err := syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) || !hasItsName(file) {
		return nil, errors.Join(fmt.Errorf("another %s is using %s: let it finish, or end it first", kind, file.Name()), file.Close())
	}
	return file, nil
}

func hasItsName(file *os.File) bool {
	opened, err := file.Stat()
	named, nameErr := os.Stat(file.Name())
	return err == nil && nameErr == nil && os.SameFile(opened, named)
}

// closePartial removes a file that has got nothing. All that counts has been synced.
func closePartial(file *os.File) {
	if info, err := file.Stat(); err == nil && info.Size() == 0 && hasItsName(file) {
		_ = os.Remove(file.Name())
	}
	_ = file.Close()
}

// ToFile makes a file, which gets its name only once it is whole.
func (ex *Export) ToFile(ctx context.Context, path string) error {
	file, err := lockPartial(path)
	if err != nil {
		return err
	}
	defer closePartial(file)
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s is there already: delete it, or name another file", path)
	}
	earlier, err := ex.load(ctx, ex.fresh())
	if err != nil {
		return err
	}
	ex.keepTo(earlier.TableID)
	pieces, err := ex.cutAtTablets(ctx, earlier.Left)
	if err != nil {
		return err
	}
	if err := ex.checkPartial(file, &earlier); err != nil {
		return err
	}
	if err := errors.Join(file.Truncate(earlier.Bytes), ex.save(earlier)); err != nil {
		return err
	}
	if ex.converts() {
		if err := ex.makePacker(); err != nil {
			return err
		}
	}
	err = ex.run(ctx, file, earlier, pieces, func(c checkpoint) error {
		if err := file.Sync(); err != nil {
			return err
		}
		return ex.save(c)
	})
	if errors.Is(err, errTooManyColumns) || errors.Is(err, errRowTooWide) { // To resume would meet the same.
		return errors.Join(err, ex.end(nil), file.Truncate(0))
	}
	if err == nil && ex.converts() {
		if err := ex.end(ex.convertToFile(ctx, path, file)); err != nil {
			return err
		}
		return os.Remove(file.Name())
	}
	if err = ex.end(err); err != nil {
		return err
	}
	return atomicfile.Rename(file.Name(), path)
}

// checkPartial refuses a file that does not begin with what an earlier run wrote. The progress of 0.1.0 has no checksum, and gets it here.
func (ex *Export) checkPartial(file *os.File, earlier *checkpoint) error {
	var sum checksum
	n, err := io.Copy(&sum, io.NewSectionReader(file, 0, earlier.Bytes))
	switch {
	case err != nil:
		return err
	case n < earlier.Bytes:
		return fmt.Errorf("%s is shorter than the earlier run left it: delete %s to start afresh", file.Name(), ex.ProgressFile)
	case earlier.CRC != 0 && earlier.CRC != sum.crc:
		return fmt.Errorf("%s is not what the earlier run wrote, as after another export to that name: delete %s to start afresh", file.Name(), ex.ProgressFile)
	}
	earlier.CRC = sum.crc
	return nil
}

// checksum is the length and the CRC-32 of what has been written to it.
type checksum struct {
	bytes int64
	crc   uint32
}

func (c *checksum) Write(p []byte) (int, error) {
	*c = checksum{c.bytes + int64(len(p)), crc32.Update(c.crc, crc32.IEEETable, p)}
	return len(p), nil
}

// cutAtTablets only spreads the work: the pieces hold the same keys whatever the tablets do.
func (ex *Export) cutAtTablets(ctx context.Context, left []keys.Range) (pieces []*keys.Range, err error) {
	tablets, err := ex.Client.Tablets(ctx, ex.Table)
	for _, s := range left {
		for ; len(tablets) > 0 && len(tablets[0].End) > 0 && keys.Below(tablets[0].End, s.End); tablets = tablets[1:] {
			if cut := tablets[0].End; bytes.Compare(cut, s.Start) > 0 {
				pieces, s.Start = append(pieces, &keys.Range{Start: s.Start, End: cut}), cut
			}
		}
		pieces = append(pieces, &keys.Range{Start: s.Start, End: s.End})
	}
	return pieces, err
}

// run saves now and then, and when it ends. What is left of a piece is nil once that is nothing.
func (ex *Export) run(ctx context.Context, out io.Writer, now checkpoint, left []*keys.Range, save func(checkpoint) error) (err error) {
	ctx = admit.Background(ctx)
	if err := ex.findAggregates(ctx); err != nil {
		return err
	}
	ex.Period, ex.columns = now.Period, newWideColumns(now.Columns)
	ex.Cells.Store(now.Cells)
	ex.Tablets.Store(int64(len(left)))
	write := func(p passage) error {
		sum := checksum{now.Bytes, now.CRC}
		err := ex.writePassage(io.MultiWriter(out, &sum), p)
		if err == nil {
			now.Bytes, now.CRC = sum.bytes, sum.crc
		}
		return err
	}
	if ex.Format == CSV && !ex.Wide && now.Bytes == 0 {
		if err := write(passage{text: []byte(cellHeader + "\n")}); err != nil {
			return err
		}
	}

	ctx, stop := context.WithCancel(ctx)
	defer stop()
	passages, scanned := make(chan passage, ex.Workers), error(nil)
	go func(pieces []*keys.Range) {
		defer close(passages)
		scanned = ex.scanAll(ctx, pieces, passages)
	}(slices.Clone(left))
	for saved := time.Now(); ; {
		p, more := <-passages
		if !more {
			err = scanned
		} else if err = write(p); err == nil {
			now.Cells = ex.Cells.Add(p.cells)
			if left[p.piece] = (&keys.Range{Start: p.next, End: left[p.piece].End}); p.next == nil {
				left[p.piece] = nil
				ex.TabletsDone.Add(1)
			}
		}
		if ending := !more || err != nil; ending || time.Since(saved) > saveEvery {
			now.Left, now.Columns, saved = joined(left), ex.columns.all(), time.Now()
			if err = errors.Join(err, save(now)); ending || err != nil {
				return err
			}
		}
	}
}

// writePassage makes a frame of a passage that is compressed, so the file can end after any.
func (ex *Export) writePassage(out io.Writer, p passage) error {
	if ex.packer == nil {
		return p.writeTo(io.MultiWriter(out, escapeWatcher{ex}))
	}
	if p.spill == nil { // Its worker has compressed it.
		return p.writeTo(out)
	}
	ex.packer.Reset(out)
	return cmp.Or(p.writeTo(ex.packer), ex.packer.Close())
}

// escapeWatcher sets HasEscapes.
type escapeWatcher struct{ *Export }

func (w escapeWatcher) Write(text []byte) (int, error) {
	if w.Format != Parquet && bytes.Contains(text, []byte(`\x`)) {
		w.HasEscapes.Store(true)
	}
	return len(text), nil
}

func (ex *Export) findAggregates(ctx context.Context) error {
	table, err := ex.Client.DescribeTable(ctx, ex.Table)
	ex.aggregates = nil
	for _, f := range table.Families {
		if f.Aggregate != 0 {
			ex.aggregates = append(ex.aggregates, f.Name)
		}
	}
	return err
}

// newPassageWriter returns one that lacks only send.
func (ex *Export) newPassageWriter() *passageWriter {
	switch {
	case ex.Wide:
		return &passageWriter{wide: &wideLines{format: ex.Format, columns: ex.columns, aggregates: ex.aggregates}}
	case ex.Format == JSONLines:
		return &passageWriter{appendRow: ex.aggregates.appendJSON}
	case ex.Format == CSV:
		return &passageWriter{appendRow: cellLines{',', rowtext.AppendField, ex.aggregates}.appendRow}
	}
	return &passageWriter{appendRow: cellLines{'\t', appendEscaped, ex.aggregates}.appendRow}
}

func (ex *Export) readOptions() []tern.ReadOption {
	options := []tern.ReadOption{tern.Once()}
	if ex.Period != nil {
		options = append(options, tern.Where(tern.Between(ex.Period.From, ex.Period.Until)))
	}
	if ex.Shards > 1 {
		options = append(options, tern.Where(tern.Shard(ex.Shard, ex.Shards)))
	}
	return options
}

// joined makes one range of pieces that touch, so a checkpoint is small however many tablets there are.
func joined(pieces []*keys.Range) (ranges []keys.Range) {
	for _, p := range pieces {
		if n := len(ranges); p != nil && n > 0 && bytes.Equal(ranges[n-1].End, p.Start) {
			ranges[n-1].End = p.End
		} else if p != nil {
			ranges = append(ranges, *p)
		}
	}
	return ranges
}

func (ex *Export) scanAll(ctx context.Context, pieces []*keys.Range, passages chan<- passage) error {
	workers, ctx := errgroup.WithContext(ctx)
	workers.SetLimit(ex.Workers)
	for i, piece := range pieces {
		if workers.Go(func() error { return ex.scan(ctx, i, *piece, passages) }); ctx.Err() != nil {
			return cmp.Or(workers.Wait(), context.Cause(ctx))
		}
	}
	return workers.Wait()
}

func (ex *Export) scan(ctx context.Context, piece int, rows keys.Range, passages chan<- passage) error {
	w := ex.newPassageWriter()
	w.passage.piece = piece
	w.send = func(p passage) error {
		if ex.packer != nil && p.spill == nil {
			w.spare, p.text = p.text, ex.packer.EncodeAll(p.text, make([]byte, 0, len(p.text)/4))
		}
		select {
		case passages <- p:
			return nil
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return w.writeAll(ex.Client.Table(ex.Table).ScanCells(ctx, tern.Range(rows.Start, rows.End), ex.readOptions()...))
}
