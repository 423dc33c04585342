package rowcodec

import (
	"bytes"
	"slices"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

// Writer is a client.Sink that sends the same chunks as a rowWriter, but encodes
// the plain rows by hand: those that are small, have no label, and are seen to begin
// and end within one span. The others go through its rowWriter, and join the same
// responses, since encoded messages can be laid end to end.
type Writer struct {
	rows rowWriter
	send func(any) error // Done with its argument when it returns.
	// Whole rows, which come before any that the rowWriter holds. Between calls it is
	// under responseBytes.
	unsent []byte
}

// start readies w for a scan. It keeps the memory of the one before.
func (w *Writer) start(send func(any) error, maxRowBytes int) {
	r := w.rows.response
	if r == nil {
		r = new(response)
	}
	r.reset()
	w.rows = rowWriter{send: w.take, maxRowBytes: maxRowBytes, response: r}
	w.send, w.unsent = send, w.unsent[:0]
}

// Charge makes w charge an account, which may be nil, for the large rows that it holds.
func (w *Writer) Charge(a *charge.Account) { w.rows.charged.Account = a }

// ReportProgress makes w tell of keys that were scanned and not returned. It says
// nothing of keys before the scan's ranges, which a resuming client has passed.
func (w *Writer) ReportProgress(ranges keys.Set, reverse bool) {
	w.rows.reportProgress(ranges, reverse)
}

// Returned counts the rows that are whole, and their cells.
func (w *Writer) Returned() (rows, cells int64) { return w.rows.returned.rows, w.rows.returned.cells }

// Cells implements client.Sink.
func (w *Writer) Cells(s block.Span) error {
	for s.From < s.To {
		if w.rows.cells == 0 || !bytes.Equal(s.Block.Row(s.From), w.rows.row) {
			w.rows.commitRow()
			if err := w.rows.flush(); err != nil {
				return err
			}
			if err := w.addPlainRows(&s); err != nil {
				return err
			}
		}
		row := block.Span{Block: s.Block, From: s.From, To: s.From + 1}
		for row.To < s.To && bytes.Equal(s.Block.Row(row.To), s.Block.Row(row.From)) {
			row.To++
		}
		if err := w.rows.Cells(row); err != nil {
			return err
		}
		s.From = row.To
	}
	return nil
}

// Whole implements client.Sink.
func (w *Writer) Whole(rest *keys.Range) error {
	if err := w.rows.Whole(rest); err != nil {
		return err
	}
	if w.rows.charged.Account != nil && w.rows.charged.Large() {
		w.rows.response = new(response)
		w.rows.charged.Shed()
	}
	return w.sendIfOver(0)
}

// Restart implements client.Sink.
func (w *Writer) Restart() error {
	if err := w.rows.Restart(); err != nil {
		return err
	}
	return w.sendIfOver(0)
}

// addPlainRows takes rows from the front of s until one is not plain, as the last never is.
func (w *Writer) addPlainRows(s *block.Span) (err error) {
	first := s.From
	for err == nil {
		unsent, end := appendPlainRow(w.unsent, s)
		if end == s.From {
			break
		}
		w.unsent, s.From = unsent, end
		w.rows.returned.rows++
		err = w.sendIfOver(responseBytes)
	}
	if s.From > first {
		w.rows.returned.cells += int64(s.From - first)
		w.rows.reached = append(w.rows.reached[:0], s.Block.Row(s.From-1)...)
	}
	return err
}

// appendPlainRow appends the first row of s and says where it ends, if it is plain.
// If not, it says that the row ends where it starts.
func appendPlainRow(dst []byte, s *block.Span) (_ []byte, end int) {
	var c cell.Cell
	var family, qualifier []byte // Of the cell before.
	limit := len(dst) + responseBytes
	for i := s.From; i+1 < s.To; i++ {
		s.Block.Cell(i, &c)
		if c.Kind != cell.Put || len(dst)+len(c.Value) > limit {
			break
		}
		last := !bytes.Equal(c.Row, s.Block.Row(i+1))
		newFamily := i == s.From || !bytes.Equal(c.Family, family)
		newColumn := newFamily || !bytes.Equal(c.Qualifier, qualifier)
		if i > s.From {
			c.Row = nil
		}
		if dst = appendChunk(dst, &c, newFamily, newColumn, last); last {
			return dst, i + 1
		}
		family, qualifier = c.Family, c.Qualifier
	}
	return nil, s.From
}

func appendChunk(dst []byte, c *cell.Cell, withFamily, withQualifier, commit bool) []byte {
	const framingBytes = itemOverhead + varintRoom
	dst = slices.Grow(dst, c.Size()+framingBytes)
	out := dst[:cap(dst)]
	// Most chunks are under 128 bytes, and so take one byte to say how long they are.
	start := len(dst) + 2
	at := start
	if len(c.Row) > 0 {
		at = putHeader(out, at, chunkKeyTag, len(c.Row))
		at += copy(out[at:], c.Row)
	}
	if withFamily {
		at = putWrapped(out, at, chunkFamilyTag, c.Family)
	}
	if withQualifier {
		at = putWrapped(out, at, chunkQualifierTag, c.Qualifier)
	}
	if c.Timestamp != 0 {
		out[at] = chunkTimestampTag
		at = putVarint(out, at+1, uint64(c.Timestamp))
	}
	if len(c.Value) > 0 {
		at = putHeader(out, at, chunkValueTag, len(c.Value))
		at += copy(out[at:], c.Value)
	}
	if commit {
		out[at], out[at+1] = chunkCommitTag, 1
		at += 2
	}
	size := at - start
	if size >= 0x80 {
		more := protowire.SizeVarint(uint64(size)) - 1
		at = start + more + copy(out[start+more:], out[start:at])
	}
	putHeader(out, len(dst), responseChunkTag, size)
	return out[:at]
}

// take is how the rowWriter sends. All but a few whole rows goes by itself.
func (w *Writer) take(r *bigtablepb.ReadRowsResponse) (err error) {
	if n := len(r.Chunks); n > 0 && r.Chunks[n-1].GetCommitRow() && proto.Size(r) < responseBytes {
		if w.unsent, err = (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend(w.unsent, r); err != nil {
			return err
		}
		return w.sendIfOver(responseBytes)
	}
	if err := w.sendIfOver(0); err != nil {
		return err
	}
	return w.send(r)
}

func (w *Writer) sendIfOver(size int) error {
	if len(w.unsent) <= size {
		return nil
	}
	response := w.unsent
	w.unsent = w.unsent[:0]
	return w.send(response)
}
