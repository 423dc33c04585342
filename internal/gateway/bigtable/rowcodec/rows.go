package rowcodec

import (
	"bytes"
	"unicode/utf8"
	"unsafe"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

const (
	// responseBytes is when a response is sent, at the next end of a row: the
	// client parses one while we fill the next. It is also the most of a value
	// that one chunk holds.
	responseBytes = 64 << 10
	// SplitRowBytes is when a row is cut over several responses. With one more
	// chunk, a response stays under the 4 MiB that stock clients take.
	SplitRowBytes = 4<<20 - 2*responseBytes
	// itemOverhead is the most that the numbers, label and framing of a chunk can take.
	itemOverhead = 64
)

// tally counts what a read has returned.
type tally struct{ rows, cells int64 }

// rowWriter is the client.Sink that turns a scan into ReadRows responses.
//
// A row's commit mark goes on its last chunk, and only the next row or Whole
// shows that a chunk was the last. So a full response is sent just before another
// chunk is added, never just after, and an open row's last chunk is always unsent.
//
// The protocol lets a response end anywhere, but Google's Go client fails unless
// it ends with a row. So a row is cut only when it is over maxRowBytes by itself.
type rowWriter struct {
	send        func(*bigtablepb.ReadRowsResponse) error // Done with its argument when it returns.
	maxRowBytes int
	charged     charge.Buffer // For the response.

	progress, reverse bool // See Writer.ReportProgress.

	returned tally  // In committed rows.
	reached  []byte // The client knows that the scan has passed this key.

	// The open row, if cells > 0, and the column of its last cell.
	cells          int64
	row, qualifier []byte
	family         *wrapperspb.StringValue

	families  map[string]*wrapperspb.StringValue
	*response // Empty at the start.
}

// response is unsent chunks, in memory that serves again for the next ones.
type response struct {
	chunks []*bigtablepb.ReadRowsResponse_CellChunk
	// Invariant: sent <= whole <= len(chunks). The chunks before whole end with a
	// row, and those before sent have gone ahead of a large one.
	sent, whole         int
	wholeSize, openSize int // No less than the encoded chunks[sent:whole] and chunks[whole:].

	slots   []*slot // The first len(chunks) are in use.
	bytes   []byte  // What the chunks point to.
	message bigtablepb.ReadRowsResponse
	commit  bigtablepb.ReadRowsResponse_CellChunk_CommitRow
}

type slot struct {
	chunk     bigtablepb.ReadRowsResponse_CellChunk
	qualifier wrapperspb.BytesValue
}

func (r *response) reset() {
	r.chunks, r.bytes = r.chunks[:0], r.bytes[:0]
	r.sent, r.whole, r.wholeSize, r.openSize = 0, 0, 0, 0
}

// memory is about how much r holds on to.
func (r *response) memory() int { return cap(r.bytes) + len(r.slots)*int(unsafe.Sizeof(slot{})) }

func (r *response) keep(b []byte) []byte {
	r.bytes = append(r.bytes, b...)
	r.openSize += len(b)
	return r.bytes[len(r.bytes)-len(b):]
}

// addChunk appends an empty chunk.
func (r *response) addChunk() *slot {
	if len(r.chunks) == len(r.slots) {
		r.slots = append(r.slots, new(slot))
	}
	s := r.slots[len(r.chunks)]
	s.chunk = bigtablepb.ReadRowsResponse_CellChunk{}
	r.chunks = append(r.chunks, &s.chunk)
	r.openSize += itemOverhead
	return s
}

func (w *rowWriter) reportProgress(ranges keys.Set, reverse bool) {
	if len(ranges) == 0 {
		return
	}
	start := ranges[0].Start
	if reverse {
		start = ranges[len(ranges)-1].End
	}
	w.progress, w.reverse, w.reached = true, reverse, bytes.Clone(start)
}

// Cells implements client.Sink.
func (w *rowWriter) Cells(s block.Span) error {
	var c cell.Cell
	for i := s.From; i < s.To; i++ {
		s.Block.Cell(i, &c)
		if !bytes.Equal(c.Row, w.row) {
			w.commitRow()
		}
		if err := w.addCell(&c); err != nil {
			return err
		}
	}
	return nil
}

// Whole implements client.Sink.
func (w *rowWriter) Whole(rest *keys.Range) error {
	w.commitRow()
	if err := w.flush(); err != nil || rest == nil || !w.progress {
		return err
	}
	key := lastScanned(*rest, w.reverse)
	if !w.advances(key) {
		return nil
	}
	// On its own: clients differ on whether it is read before or after the chunks.
	w.reached = append(w.reached[:0], key...)
	return w.send(&bigtablepb.ReadRowsResponse{LastScannedRowKey: key})
}

// Restart implements client.Sink.
func (w *rowWriter) Restart() error {
	if w.cells == 0 {
		return nil
	}
	w.cells = 0
	w.addChunk().chunk.RowStatus = &bigtablepb.ReadRowsResponse_CellChunk_ResetRow{ResetRow: true}
	return w.flush()
}

// advances reports whether key is news. Clients fail a scan that stands still.
func (w *rowWriter) advances(key []byte) bool {
	if len(key) == 0 || len(w.reached) == 0 {
		return len(key) > 0
	}
	if w.reverse {
		return bytes.Compare(key, w.reached) < 0
	}
	return bytes.Compare(key, w.reached) > 0
}

func (w *rowWriter) commitRow() {
	if w.cells == 0 {
		return
	}
	w.commit.CommitRow = true
	w.chunks[len(w.chunks)-1].RowStatus = &w.commit
	w.whole, w.wholeSize, w.openSize = len(w.chunks), w.wholeSize+w.openSize, 0
	w.returned.rows++
	w.returned.cells += w.cells
	w.cells = 0
	w.reached, w.row = w.row, w.reached[:0]
}

func (w *rowWriter) addCell(c *cell.Cell) error {
	label, value := c.Label()
	for from, more := 0, true; more; {
		if err := w.makeRoom(); err != nil {
			return err
		}
		// A whole row may be held, in a buffer that grows, and is then encoded.
		if err := w.charged.Fit(len(w.bytes)+len(w.chunks)*int(unsafe.Sizeof(slot{})), 3); err != nil {
			return err
		}
		s := w.addChunk()
		if from == 0 {
			w.describe(s, c, label)
		}
		to := chunkEnd(value, from)
		s.chunk.Value = w.keep(value[from:to])
		if from, more = to, to < len(value); more {
			s.chunk.ValueSize = int32(len(value))
		}
	}
	w.cells++
	return nil
}

// chunkEnd cuts no UTF-8 character in two. The protocol allows that, but Node's client decodes each chunk by itself.
func chunkEnd(value []byte, from int) int {
	most := from + responseBytes
	if most >= len(value) {
		return len(value)
	}
	for end := most; end > most-utf8.UTFMax; end-- {
		if utf8.RuneStart(value[end]) {
			return end
		}
	}
	return most
}

// describe fills in a cell's first chunk, leaving out what the cell before had too.
func (w *rowWriter) describe(s *slot, c *cell.Cell, label []byte) {
	if w.cells == 0 {
		w.row = append(w.row[:0], c.Row...)
		s.chunk.RowKey = w.keep(c.Row)
	}
	newFamily := w.family == nil || w.family.Value != string(c.Family)
	if newFamily {
		w.family = w.familyName(c.Family)
	}
	if w.cells == 0 || newFamily {
		s.chunk.FamilyName = w.family
		w.openSize += len(c.Family)
	}
	if s.chunk.FamilyName != nil || !bytes.Equal(c.Qualifier, w.qualifier) {
		w.qualifier = append(w.qualifier[:0], c.Qualifier...)
		s.qualifier.Value = w.keep(c.Qualifier)
		s.chunk.Qualifier = &s.qualifier
	}
	s.chunk.TimestampMicros = c.Timestamp
	if len(label) > 0 {
		s.chunk.Labels = []string{string(label)}
	}
}

func (w *rowWriter) familyName(family []byte) *wrapperspb.StringValue {
	name := w.families[string(family)]
	if name == nil {
		if w.families == nil {
			w.families = make(map[string]*wrapperspb.StringValue)
		}
		name = wrapperspb.String(string(family))
		w.families[name.Value] = name
	}
	return name
}

// makeRoom sends what should go before another chunk is added.
func (w *rowWriter) makeRoom() error {
	switch {
	case w.openSize == 0 && w.wholeSize >= responseBytes:
		return w.flush()
	case w.openSize >= responseBytes && w.sent < w.whole:
		return w.sendUpTo(w.whole) // A large row gets a response to itself.
	case w.openSize >= w.maxRowBytes:
		return w.flush()
	}
	return nil
}

// flush sends what there is to send. An open row must get another chunk after it.
func (w *rowWriter) flush() error {
	defer w.reset()
	return w.sendUpTo(len(w.chunks))
}

func (w *rowWriter) sendUpTo(end int) error {
	if w.sent == end {
		return nil
	}
	w.message = bigtablepb.ReadRowsResponse{Chunks: w.chunks[w.sent:end]}
	w.sent, w.wholeSize = end, 0
	return w.send(&w.message)
}

// lastScanned returns a key such that every row up to it, in the direction of the
// scan, lies outside rest. It need not be a row's. Empty means that none is known.
func lastScanned(rest keys.Range, reverse bool) []byte {
	if reverse {
		return rest.End
	}
	n := len(rest.Start) - 1
	switch {
	case n < 0:
		return nil
	case rest.Start[n] == 0:
		return rest.Start[:n]
	}
	return append(rest.Start[:n:n], rest.Start[n]-1)
}
