package transfer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"strings"
	"time"

	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/rowtext"
)

// maxRecordBytes has room for a full line and then the largest cell, at five bytes for each.
const maxRecordBytes = 6 * cell.MaxValueBytes

// shortLineBytes bounds the guess at how many records a chunk has.
const shortLineBytes = 32

// signalDelay is how long a signal may take to arrive here, after it has ended the producer of a pipe.
const signalDelay = 200 * time.Millisecond

var errNoLineEnd = errors.New("has no line end, so the program that wrote it may have stopped in the middle of it (if it is whole, add the line end)")

// byteOrderMark is how spreadsheets begin a file.
const byteOrderMark = "\ufeff"

// record is a line that is not blank, or in CSV the lines that a quoted field joins.
type record struct {
	from, to    int   // In its chunk, less the line's end.
	first, last int64 // Line numbers.
}

// cutter cuts its input into chunks of whole records. It never waits for input while it
// holds a whole record, so where the chunks end depends on how the input arrives.
type cutter struct {
	in          io.Reader
	csv         bool
	dialect     dialect
	bareReturns bool // See findLineEnd.
	// pipe says that the input also ends if its producer dies, perhaps in the middle of a line.
	pipe bool
	// exported says that it has had the header of an export or a series. Tern ends every line, so a last one without its end has been cut.
	exported bool
	// mayBeWide says that it has had a header like a wide export's. Other programs' files have that too, but seldom its timestamps.
	mayBeWide bool
	// Once interrupt has ended, the end of the input is not believed: the same signal may
	// have stopped its producer in the middle of a line. Once reading has, no more is read.
	interrupt, reading context.Context

	pending  []byte // Read, and not yet cut. It begins with a record or a blank line.
	searched int    // The line in hand does not end before this.
	line     int    // Where that line begins.
	quoted   bool   // It begins within a quoted field.
	joined   int64  // How many lines of its record come before it.
	err      error  // Why there is no more than pending.

	// Of all that has been cut.
	lines, bytes int64
	crc          uint32
}

func newCutter(interrupt, reading context.Context, in io.Reader, format Format) *cutter {
	return &cutter{in: in, csv: format == CSV, dialect: dialect{separator: ','}, interrupt: interrupt, reading: reading}
}

// cut returns the whole records and blank lines that have arrived, and waits if there are
// none. It stops at the first that ends at or beyond enough bytes. At the end it returns io.EOF.
func (c *cutter) cut(enough int) (text []byte, records []record, _ error) {
	size := 0
	for size == 0 || size < enough {
		end, found := c.nextEnd(size)
		if found {
			if size == 0 { // The others are probably like it.
				records = make([]record, 0, min(enough, len(c.pending))/max(end, shortLineBytes)*5/4+1)
			}
			records = c.appendRecord(records, size, end)
			size = end
			continue
		}
		if size > 0 {
			break
		}
		if errors.Is(c.err, io.EOF) && len(c.pending) > 0 {
			return nil, nil, fmt.Errorf("line %d %w", c.lines+1, errNoLineEnd)
		}
		if c.err != nil {
			return nil, nil, c.err
		}
		c.read()
	}
	text, c.pending = c.pending[:size:size], c.pending[size:]
	c.searched, c.line = c.searched-size, c.line-size
	c.bytes, c.crc = c.bytes+int64(size), crc32.Update(c.crc, crc32.IEEETable, text)
	return text, records, nil
}

// nextEnd returns the end of the record or blank line that begins at from, if all of it has arrived.
func (c *cutter) nextEnd(from int) (end int, found bool) {
	for c.searched < len(c.pending) {
		n, found := c.findLineEnd(c.pending[c.searched:])
		if !found {
			c.searched += n
			break
		}
		c.searched += n + 1
		c.endLine()
		if !c.quoted {
			return c.line, true
		}
	}
	if c.pipe || c.exported || !errors.Is(c.err, io.EOF) || from == len(c.pending) {
		return 0, false
	}
	if c.mayBeWide && wideLineStart.Match(c.pending[from:]) {
		return 0, false
	}
	if c.line < len(c.pending) { // The last line has no line end.
		c.endLine()
	}
	return c.line, true
}

// findLineEnd returns where the last byte of a line is, or else how much of the text has none.
// A bare \r ends lines only if it ends the first, as in the files of some spreadsheets on a Mac.
func (c *cutter) findLineEnd(text []byte) (at int, found bool) {
	if c.bareReturns || c.lines+c.joined == 0 {
		at = bytes.IndexAny(text, "\r\n")
	} else {
		at = bytes.IndexByte(text, '\n')
	}
	switch {
	case at < 0:
		return len(text), false
	case text[at] == '\n':
		return at, true
	}
	after := bytes.TrimPrefix(text[at+1:], []byte("\r")) // A text file of Windows may have \r\r\n.
	if len(after) > 0 && after[0] == '\n' {
		return len(text) - len(after), true
	}
	c.bareReturns = c.bareReturns || len(after) > 0 || errors.Is(c.err, io.EOF)
	return at, c.bareReturns
}

func (c *cutter) endLine() {
	c.quoted = c.csv && c.dialect.endsInQuotes(c.pending[c.afterMark(c.line):c.searched], c.quoted)
	c.line = c.searched
	c.joined++
}

// afterMark returns at, unless a byte order mark begins the input there.
func (c *cutter) afterMark(at int) int {
	if c.bytes == 0 && at == 0 && bytes.HasPrefix(c.pending, []byte(byteOrderMark)) {
		return len(byteOrderMark)
	}
	return at
}

// appendRecord counts the lines of pending[from:to], and appends them as a record unless they are blank.
func (c *cutter) appendRecord(records []record, from, to int) []record {
	r := record{from: c.afterMark(from), first: c.lines + 1, last: c.lines + c.joined}
	r.to = r.from + len(bytes.TrimSuffix(bytes.TrimSuffix(c.pending[r.from:to], []byte("\n")), []byte("\r")))
	c.lines, c.joined = r.last, 0
	line := c.pending[r.from:r.to]
	c.exported = c.exported || string(line) == cellHeader || string(line) == strings.TrimSuffix(rowtext.BucketHeader, "\n")
	if len(bytes.TrimLeft(line, " \t\r")) == 0 {
		return records
	}
	return append(records, r)
}

// read adds to pending, or sets err. It writes only beyond the chunks that have been cut.
func (c *cutter) read() {
	if len(c.pending) > maxRecordBytes {
		c.err = fmt.Errorf("line %d does not end within %d bytes: is a quote left open?", c.lines+1, maxRecordBytes)
		return
	}
	if len(c.pending) == cap(c.pending) {
		c.pending = append(make([]byte, 0, min(2*len(c.pending), maxRecordBytes)+chunkBytes), c.pending...)
	}
	n, err := readUntilDone(c.reading, c.in, c.pending[len(c.pending):cap(c.pending)])
	c.pending, c.err = c.pending[:len(c.pending)+n], err
	if c.pipe && errors.Is(err, io.EOF) {
		_ = backoff.Sleep(c.interrupt, signalDelay)
	}
	if err != nil && c.interrupt.Err() != nil {
		c.err = errInterrupted
	}
}

// readUntilDone is in.Read, but gives up when ctx ends. The read may then still write to p.
func readUntilDone(ctx context.Context, in io.Reader, p []byte) (int, error) {
	if err := ctx.Err(); err != nil {
		return 0, err
	}
	type result struct {
		n   int
		err error
	}
	done := make(chan result, 1)
	go func() {
		n, err := in.Read(p)
		done <- result{n, err}
	}()
	select {
	case r := <-done:
		return r.n, r.err
	case <-ctx.Done():
		return 0, ctx.Err()
	}
}
