package httpapi

import (
	"bytes"
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/rowtext"
)

const (
	jsonLinesType = "application/x-ndjson"
	csvType       = "text/csv; charset=utf-8"

	// pieceBytes is how much of an answer is gathered before any is sent. A shorter one has a Content-Length, and a status that tells all.
	pieceBytes = 128 << 10
	// wholeBytes, with headers, fit net/http's buffer, and so reach the socket in one write. Package pages has that taken whole or not at all.
	wholeBytes = 3500
	// maxHeldBytes is how much of a row's text is held back, so that the row can be read again if its server fails.
	maxHeldBytes = 32 << 20
	// breakMark begins the last line of an answer that has broken off. Its quotation is never closed, so it is neither JSON nor CSV.
	breakMark = `"tern: the answer broke off: `
)

// answer is the text that a read sends. No part of it can pass for the whole: HTTP's framing shows
// a break, and for those who see only the text, it then ends in a line that does not parse.
type answer struct {
	call        *call
	to          http.ResponseWriter
	contentType string
	streams     bool // The protocol can show that a body of unknown length has broken off.

	text   []byte // Not yet sent.
	begun  bool
	memory charge.Buffer
}

// piece has room for an ordinary row beyond pieceBytes.
type piece [pieceBytes + 16<<10]byte

var pieces = sync.Pool{New: func() any { return new(piece) }}

// sendIfFull is called between lines, or between the cells of a row that is too wide to hold.
func (a *answer) sendIfFull() error {
	if len(a.text) < pieceBytes {
		return nil
	}
	if !a.streams {
		return invalid("an answer of over %d KiB needs HTTP/1.1, since HTTP/1.0 could not show that it had broken off: check any proxy", pieceBytes>>10)
	}
	if a.contentType == csvType { // A part of a line would parse, with a false value.
		return a.send(len(a.text))
	}
	// The end of the last line stays back, so that the text is cut within a line even if this process dies.
	return a.send(len(a.text) - len("}\n"))
}

// send sends the first n bytes of the text.
func (a *answer) send(n int) error {
	if !a.begun {
		a.to.Header().Set("Content-Type", a.contentType)
		a.begun = true
	}
	a.call.caller.Await(n)
	defer a.call.caller.Expect(fairWait, n)
	err := a.call.transfer(http.NewResponseController(a.to).SetWriteDeadline, func() error {
		for rest := a.text[:n]; len(rest) > 0; {
			sent, err := a.to.Write(a.nextWrite(rest))
			if err = cmp.Or(err, http.NewResponseController(a.to).Flush()); err != nil {
				return err
			}
			rest = rest[sent:]
		}
		return nil
	})
	a.text = append(a.text[:0], a.text[n:]...)
	return err
}

// nextWrite returns the start of text. Of CSV, that is as many lines as are sure to be sent whole, or else one.
func (a *answer) nextWrite(text []byte) []byte {
	if a.contentType != csvType || len(text) <= wholeBytes {
		return text
	}
	return text[:cmp.Or(bytes.LastIndexByte(text[:wholeBytes], '\n')+1, bytes.IndexByte(text, '\n')+1, len(text))]
}

// finish is given the outcome of the read, and returns that of the page.
func (a *answer) finish(err error) error {
	switch {
	case err != nil && !a.begun:
		return err
	case err != nil:
		if a.contentType == csvType {
			a.text = a.text[:0]
		}
		a.text = a.text[:bytes.IndexByte(a.text, '\n')+1] // The end of the line that has been begun, if any.
		a.text = append(a.text, breakMark+strings.NewReplacer(`"`, `'`, ";", ":", ",", "").Replace(keys.Escape([]byte(err.Error())))...)
		_ = a.send(len(a.text)) // The first error matters more.
		return brokenOff{err}
	case !a.begun:
		a.to.Header().Set("Content-Length", strconv.Itoa(len(a.text)))
	}
	if err := a.send(len(a.text)); err != nil {
		return brokenOff{err}
	}
	return nil
}

// rowLines is a client.Sink that adds rows to an answer. A row is sent only once it is whole, unless it has over maxHeldBytes.
type rowLines struct {
	*answer
	csv bool

	open  []byte // The key of the row that is not known to be whole, or empty.
	start int    // Where its text begins. Negative if some of that has been sent.
}

// Cells implements client.Sink.
func (l *rowLines) Cells(s block.Span) error {
	const escapedBytes = len(`\\x00`)
	var c cell.Cell
	for i := s.From; i < s.To; i++ {
		s.Block.Cell(i, &c)
		first := !bytes.Equal(c.Row, l.open)
		if first {
			if err := l.Whole(nil); err != nil {
				return err
			}
			l.open, l.start = append(l.open, c.Row...), len(l.text)
		}
		if err := l.memory.Fit(len(l.text)+escapedBytes*c.Size(), 2); err != nil { // Twice, while it grows.
			return err
		}
		if c.Size() > pieceBytes { // Or it would be copied many times as it grows.
			l.text = slices.Grow(l.text, escapedBytes*c.Size()+pieceBytes)
		}
		if l.csv {
			l.text = rowtext.AppendCellCSV(l.text, &c)
		} else {
			l.text = rowtext.AppendCellJSON(l.text, &c, first)
		}
		if len(l.text) >= maxHeldBytes || l.start < 0 {
			l.start = -1
			if err := l.sendIfFull(); err != nil {
				return err
			}
		}
	}
	return nil
}

// Whole implements client.Sink.
func (l *rowLines) Whole(*keys.Range) error {
	if len(l.open) == 0 {
		return nil
	}
	if !l.csv {
		l.text = append(l.text, rowtext.RowEnd...)
	}
	l.open = l.open[:0]
	return l.sendIfFull()
}

// Restart implements client.Sink.
func (l *rowLines) Restart() error {
	if len(l.open) == 0 {
		return nil
	} else if l.start < 0 {
		return errs.New(errs.Precondition, "row %s is too wide to hold back, and its server failed after part of it was sent: ask again", keys.Quote(l.open))
	}
	l.text, l.open = l.text[:l.start], l.open[:0]
	return nil
}
