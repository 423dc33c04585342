package rowcodec

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"cloud.google.com/go/bigtable/apiv2/bigtablepb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/terntables/tern/internal/base/charge"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
)

const (
	// responseBytes is when a response is sent, at the next end of a row: the
	// client parses one while we fill the next. It is also the most of a value
	// that one chunk holds. With its framing it just fits one write, and two of the largest segments that TCP hands on.
	responseBytes = 120 << 10
	// SplitRowBytes is when a row is cut over several responses. With one more
	// chunk, a response stays under the 4 MiB that stock clients take.
	SplitRowBytes = 4<<20 - 2*responseBytes
	// chunkRoom is the most that the numbers and framing of a chunk can take, with what their writing may touch.
	chunkRoom = 96
	markBytes = 2 // Of a commit mark.
)

// tally counts what a read has returned.
type tally struct{ rows, cells int64 }

// Writer is the client.Sink that turns a scan into encoded ReadRows responses.
//
// A row's commit mark goes on its last chunk, and only the next row or Whole shows that a chunk was the last.
// It nearly always was, so the last chunk of a span gets the mark, and loses it if the row goes on after all.
// Hence a full response is sent just before another chunk is added, never just after.
//
// The protocol lets a response end anywhere, but Google's Go client fails unless
// it ends with a row. So a row is cut only when it is over maxRowBytes by itself.
type Writer struct {
	send        func(any) error // Done with its argument when it returns.
	maxRowBytes int
	charged     charge.Buffer // For unsent.

	// unsent[:whole] has rows that are known to be whole. The rest is of the open row, whose last chunk is the one at lastChunk, or a later.
	unsent           []byte
	whole, lastChunk int
	returned         tally // In whole rows.

	// The open row, if cells > 0, and the column of its last cell.
	cells                  int64
	row, family, qualifier []byte

	plain plainWriter // For the span that is being added.
	grid  gridWriter

	// The field of the latest timestamp, which the cells of a row tend to share.
	timestamp      int64
	timestampField [16]byte
	timestampBytes int

	repeatsKey bool // See RepeatKey.

	progress, reverse bool   // See ReportProgress.
	reached           []byte // The client knows that the scan has passed this key. It is kept only for those reports.
}

// start readies w for a scan. It keeps the memory of the one before.
func (w *Writer) start(send func(any) error, maxRowBytes int) {
	*w = Writer{
		send: send, maxRowBytes: maxRowBytes,
		unsent: w.unsent[:0], row: w.row, family: w.family, qualifier: w.qualifier, plain: w.plain, grid: w.grid,
	}
}

// Charge makes w charge an account, which may be nil, for the large rows that it holds.
func (w *Writer) Charge(a *charge.Account) { w.charged.Account = a }

// RepeatKey makes every response begin with its row's key, even within a row or a cell.
func (w *Writer) RepeatKey() { w.repeatsKey = true }

// ReportProgress makes w tell of keys that were scanned and not returned. It says
// nothing of keys before the scan's ranges, which a resuming client has passed.
func (w *Writer) ReportProgress(ranges keys.Set, reverse bool) {
	if len(ranges) == 0 {
		return
	}
	start := ranges[0].Start
	if reverse {
		start = ranges[len(ranges)-1].End
	}
	w.progress, w.reverse, w.reached = true, reverse, bytes.Clone(start)
}

// Returned counts the rows that are whole, and their cells.
func (w *Writer) Returned() (rows, cells int64) { return w.returned.rows, w.returned.cells }

// Cells implements client.Sink.
func (w *Writer) Cells(s block.Span) error {
	if s.From == s.To {
		return nil
	}
	if w.cells > 0 && bytes.Equal(s.Block.Row(s.From), w.row) {
		w.takeBackMark()
	} else {
		w.endRow(w.row)
	}
	plain := w.plain.begin(s)
	var c, before cell.Cell
	before.Family, before.Qualifier = w.family, w.qualifier
	for i := s.From; i < s.To; i++ {
		if plain && (w.cells == 0 || i > s.From) {
			if i = s.From + w.addPlainPuts(i-s.From); i == s.To {
				break
			}
		}
		if s.Block.Cell(i, &c); i > s.From {
			s.Block.Cell(i-1, &before)
		}
		ends := i+1 == s.To || !same(s.Block.Row(i+1), c.Row)
		if err := w.addCell(&c, &before, ends); err != nil {
			return err
		}
		if w.cells++; ends && i+1 < s.To {
			w.endRow(c.Row)
		}
	}
	s.Block.Cell(s.To-1, &c)
	w.row, w.family, w.qualifier = append(w.row[:0], c.Row...), append(w.family[:0], c.Family...), append(w.qualifier[:0], c.Qualifier...)
	return nil
}

// addCell is told the cell before, which counts only if a row is open, and whether this one may be the last of its row.
func (w *Writer) addCell(c, before *cell.Cell, ends bool) error {
	var parts chunkParts
	switch {
	case w.cells == 0:
		parts = withKey | withFamily | withQualifier
	case !same(c.Family, before.Family):
		parts = withFamily | withQualifier
	case !same(c.Qualifier, before.Qualifier):
		parts = withQualifier
	}
	if ends {
		parts |= withCommit
	}
	if c.Kind != cell.Put || len(w.unsent)+len(c.Value) >= responseBytes {
		return w.addAnyCell(*c, parts)
	}
	w.addChunk(c, parts, nil, 0)
	return nil
}

// same is bytes.Equal for names, which mostly share their memory or differ at once.
func same(a, b []byte) bool {
	return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0] || a[0] == b[0] && string(a) == string(b))
}

// Whole implements client.Sink.
func (w *Writer) Whole(rest *keys.Range) error {
	w.endRow(w.row)
	err := w.sendUpTo(len(w.unsent))
	if w.charged.Account != nil && w.charged.Large() {
		w.unsent = nil
		w.charged.Shed()
	}
	if err != nil || rest == nil || !w.progress {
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
func (w *Writer) Restart() error {
	if w.cells > 0 {
		w.takeBackMark()
		w.cells, w.unsent = 0, append(w.unsent, responseChunkTag, 2, chunkResetTag, 1)
	}
	return w.sendUpTo(len(w.unsent))
}

// endRow notes that the open row, if there is one, is whole.
func (w *Writer) endRow(key []byte) {
	if w.cells == 0 {
		return
	}
	w.count(tally{1, w.cells}, key)
	w.cells, w.whole = 0, len(w.unsent)
}

func (w *Writer) count(whole tally, lastKey []byte) {
	if w.returned = (tally{w.returned.rows + whole.rows, w.returned.cells + whole.cells}); w.progress {
		w.reached = append(w.reached[:0], lastKey...)
	}
}

func (w *Writer) setTimestamp(micros int64) {
	if w.timestamp, w.timestampBytes, w.timestampField[0] = micros, 0, chunkTimestampTag; micros != 0 {
		w.timestampBytes = putVarint(w.timestampField[:], 1, uint64(micros))
	}
}

func (w *Writer) takeBackMark() {
	chunk, n := protowire.ConsumeBytes(w.unsent[w.lastChunk+1:])
	for w.lastChunk+1+n < len(w.unsent) {
		w.lastChunk += 1 + n
		chunk, n = protowire.ConsumeBytes(w.unsent[w.lastChunk+1:])
	}
	w.unsent = protowire.AppendBytes(w.unsent[:w.lastChunk+1], chunk[:len(chunk)-markBytes])
}

// addAnyCell takes one that may have a label, need several chunks, or not fit in the response.
func (w *Writer) addAnyCell(c cell.Cell, parts chunkParts) error {
	label, value := c.Label()
	for from := 0; ; c, label, parts = (cell.Cell{Row: c.Row}), nil, parts&withCommit {
		if err := w.makeRoom(); err != nil {
			return err
		}
		if w.repeatsKey && len(w.unsent) == 0 {
			parts |= withKey
		}
		to := chunkEnd(value, from)
		if c.Value, from = value[from:to], to; to == len(value) {
			w.addChunk(&c, parts, label, 0)
			return nil
		}
		w.addChunk(&c, parts&^withCommit, label, len(value))
	}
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

// chunkParts are the fields that a chunk has besides its timestamp and its value.
type chunkParts uint8

const (
	withKey chunkParts = 1 << iota
	withFamily
	withQualifier
	withCommit
)

// addChunk is given the size of the whole value if more of that follows, and otherwise zero.
func (w *Writer) addChunk(c *cell.Cell, parts chunkParts, label []byte, valueBytes int) {
	if room := c.Size() + len(label) + chunkRoom; cap(w.unsent)-len(w.unsent) < room {
		w.unsent = slices.Grow(w.unsent, room)
	}
	out := w.unsent[:cap(w.unsent)]
	w.lastChunk = len(w.unsent)
	// The chunk's length is written last. If it takes more bytes than is guessed here, the chunk is moved.
	start := w.lastChunk + 2
	if len(c.Value) >= 0x80 {
		start++
	}
	at := start
	if parts&withKey != 0 {
		at = putBytes(out, at, chunkKeyTag, c.Row)
	}
	if parts&withFamily != 0 {
		at = putWrapped(out, at, chunkFamilyTag, c.Family)
	}
	if parts&withQualifier != 0 {
		at = putWrapped(out, at, chunkQualifierTag, c.Qualifier)
	}
	if c.Timestamp != w.timestamp {
		w.setTimestamp(c.Timestamp)
	}
	*(*[16]byte)(out[at:]) = w.timestampField
	if at += w.timestampBytes; len(label) > 0 {
		at = putBytes(out, at, chunkLabelTag, label)
	}
	if len(c.Value) > 0 {
		at = putHeader(out, at, chunkValueTag, len(c.Value))
		at += copy(out[at:], c.Value)
	}
	if valueBytes > 0 {
		out[at] = chunkValueSizeTag
		at = putVarint(out, at+1, uint64(valueBytes))
	}
	if parts&withCommit != 0 {
		out[at], out[at+1] = chunkCommitTag, 1
		at += 2
	}
	size := at - start
	if size >= 0x80 {
		if right := w.lastChunk + 1 + protowire.SizeVarint(uint64(size)); right != start {
			at = right + copy(out[right:], out[start:at])
		}
	}
	putHeader(out, w.lastChunk, responseChunkTag, size)
	w.unsent = w.unsent[:at]
}

// makeRoom sends what should go before another chunk is added.
func (w *Writer) makeRoom() (err error) {
	switch open := len(w.unsent) - w.whole; {
	case open == 0 && w.whole >= responseBytes, open >= responseBytes && w.whole > 0: // A large row gets a response to itself.
		err = w.sendUpTo(w.whole)
	case open >= w.maxRowBytes:
		err = w.sendUpTo(len(w.unsent))
	}
	if err != nil {
		return err
	}
	return w.charged.Fit(len(w.unsent), 3) // A whole row may be held, in a buffer that grows.
}

func (w *Writer) sendUpTo(end int) error {
	if end == 0 {
		return nil
	}
	err := w.send(w.unsent[:end])
	w.unsent, w.whole = append(w.unsent[:0], w.unsent[end:]...), 0
	return err
}

// advances reports whether key is news. Clients fail a scan that stands still.
func (w *Writer) advances(key []byte) bool {
	if len(key) == 0 || len(w.reached) == 0 {
		return len(key) > 0
	}
	if w.reverse {
		return bytes.Compare(key, w.reached) < 0
	}
	return bytes.Compare(key, w.reached) > 0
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
