package storefmt

import (
	"bytes"
	"errors"
	"hash/crc32"
	"io"
	"math"
	"math/bits"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
)

const (
	// NoLimit makes a Merge go as far as there are records.
	NoLimit = math.MaxInt64 / 2

	// windowBytes is how much a Merge reads from a copy at a time. It is the largest
	// message that rpc receives into a pooled buffer.
	windowBytes = 1 << 20
	// sectorBytes is the least that a disk saves or loses at a time.
	sectorBytes = 512
	// maxFlippedBytes keeps the chance below 1 in 500 that some bit happens to explain the checksum of a torn record.
	maxFlippedBytes = 1 << 20
)

// End is where a run of whole, sound records stops.
type End struct {
	Bytes int64
	Last  ids.Position
	// Next is the least offset at which one more record could end. A copy that
	// was only ever given fewer bytes than this never held one more.
	Next int64
	// Damaged has a bit for each copy in which the next record is whole and yet unsound. Run leaves it zero: see Merge.DamagedTails.
	Damaged uint8 `cbor:",omitempty"`
}

// Merge reads a segment record by record, taking each from the first copy in
// which it is sound. Every copy is a prefix of the same bytes, but for damage.
type Merge struct {
	log    ids.Log
	limit  int64
	copies []window
	end    End
}

// NewMerge returns a merge of the records that end within limit bytes. A copy
// that is short or missing should say io.EOF; any other error means doubt.
func NewMerge(log ids.Log, first ids.Position, limit int64, copies ...io.ReaderAt) *Merge {
	m := &Merge{log: log, limit: limit, end: End{Last: first - 1}}
	for _, c := range copies {
		m.copies = append(m.copies, window{source: c, size: limit})
	}
	return m
}

// Run calls each with every record, which is valid only during the call, with the
// End that it makes, and with the index of the copy that it came from. Run stops
// at the limit, or where no copy has a record. It fails if a copy that might
// have one could not be read.
func (m *Merge) Run(each func(r Record, end End, from int) error) (End, error) {
	for {
		r, from := m.next()
		if r == nil {
			break
		}
		m.end.Bytes += int64(len(r))
		m.end.Last++
		if err := each(r, m.end, from); err != nil {
			return m.end, err
		}
	}
	if m.end.Next > m.limit {
		return m.end, nil
	}
	return m.end, m.doubt()
}

func (m *Merge) next() (Record, int) {
	at := m.end.Bytes
	m.end.Next = at + HeaderBytes
	for i := 0; i < len(m.copies) && m.end.Next <= m.limit; i++ {
		h, ok := parseHeader(m.copies[i].get(at, HeaderBytes), m.log)
		if ok && h.version != version { // To pass over it would end the log here.
			m.copies[i].err = unknownVersion("a log record", h.version)
			continue
		}
		if !ok || h.position != m.end.Last+1 {
			continue
		}
		size := HeaderBytes + h.payloadBytes
		m.end.Next = at + int64(size)
		r := Record(m.copies[i].get(at, size))
		if len(r) == size && crc32.Checksum(r.Payload(), castagnoli) == h.payloadSum {
			return r, i
		}
	}
	return nil, 0
}

func (m *Merge) doubt() error {
	var all error
	for _, c := range m.copies {
		all = errors.Join(all, c.err)
	}
	if all != nil {
		return errs.New(errs.Unreachable, "cannot tell whether log %v goes on after record %d: %w", m.log, m.end.Last, all)
	}
	return nil
}

// CheckTail is for after Run. It fails with errs.Corrupt if the merge stopped at
// damage to the middle of the log, and not at a tail that a crash has torn.
//
// Sound records after a hole prove nothing, since a disk saves unsynced pages in
// any order. One that was appended when the hole was already durable does.
func (m *Merge) CheckTail() error {
	for i := range m.copies {
		for at := m.end.Bytes; ; {
			b := m.copies[i].get(at, HeaderBytes)
			if len(b) < HeaderBytes {
				break
			}
			h, ok := parseHeader(b, m.log)
			if !ok {
				at++
				continue
			}
			if h.durable > m.end.Last {
				return errs.New(errs.Corrupt, "record %d of log %v was acknowledged, but no copy has it intact at offset %d",
					m.end.Last+1, m.log, m.end.Bytes)
			}
			at += int64(HeaderBytes + h.payloadBytes)
		}
	}
	return m.doubt()
}

// DamagedTails is for after Run. It returns a bit for each copy that has all the bytes of the record at which
// the merge stopped, with a checksum that fails, unless a crash could have left them so.
func (m *Merge) DamagedTails() (copies uint8) {
	at := m.end.Bytes
	for i := range m.copies {
		w, from, size := &m.copies[i], at, HeaderBytes
		h, sound := parseHeader(w.get(at, HeaderBytes), m.log)
		if sound {
			from, size = at+HeaderBytes, h.payloadBytes
		}
		// A write ends with a record, so a hole that begins in a header goes on after it.
		next := w.get(from+int64(size), 1)
		followed := next != nil && (sound || next[0] == 0)
		if inSector := (from + int64(size)) % sectorBytes; next != nil && !followed && inSector > 0 && inSector < crc32.Size {
			size++ // Nor are a few zeros at a header's end a lost sector, if that sector has other bytes.
		}
		b := w.get(from, size)
		if len(b) > 0 && (!torn(b, from, followed) || sound && (oneBitOff(b, from, h.payloadSum) || endsInOwnZeros(b, from, h.payloadSum))) {
			copies |= 1 << i
		}
	}
	return copies
}

// torn reports whether bytes that begin at an offset have a hole. A file can grow before its unsynced bytes are
// saved, and those then read as zeros: to the end of a sector, or of a write that was saved only in part.
// A few zeros at the end are a hole only if they are followed by more of the file, whose saving has made it grow.
func torn(b []byte, at int64, followed bool) bool {
	if zeros := len(b) - len(bytes.TrimRight(b, "\x00")); zeros >= crc32.Size || zeros > 0 && followed {
		return true
	}
	for len(b) > 0 {
		n := min(len(b), int(sectorBytes-at%sectorBytes))
		if len(bytes.TrimRight(b[:n], "\x00")) == 0 {
			return true
		}
		b, at = b[n:], at+int64(n)
	}
	return false
}

// oneBitOff reports whether a payload that begins at an offset would have its checksum but for one bit, which
// is not among zeros that reach to the end of a sector, or to its own. Its zeros are then its own, and no hole.
func oneBitOff(payload []byte, at int64, sum uint32) bool {
	if len(payload) > maxFlippedBytes {
		return false
	}
	// The checksums differ by the remainder of the wrong bits alone. Undoing the division finds a single one.
	remainder := sum ^ crc32.Checksum(payload, castagnoli)
	inHole := true
	for i, b := range slices.Backward(payload) {
		inHole = b == 0 && (inHole || (at+int64(i)+1)%sectorBytes == 0)
		remainder = undivide(remainder, 1)
		if !inHole && remainder <= math.MaxUint8 && bits.OnesCount32(remainder) == 1 {
			return true
		}
	}
	return false
}

// endsInOwnZeros reports whether a payload that begins at an offset looks torn only for a few zeros at its
// end, and would not have its checksum with any other bytes in their place.
func endsInOwnZeros(payload []byte, at int64, sum uint32) bool {
	rest := bytes.TrimRight(payload, "\x00")
	zeros := len(payload) - len(rest)
	return zeros < crc32.Size && !torn(rest, at, false) && undivide(sum^crc32.Checksum(payload, castagnoli), zeros)>>(8*zeros) != 0
}

// undivide takes a checksum's remainder back by so many bytes.
func undivide(remainder uint32, count int) uint32 {
	for range 8 * count {
		carry := remainder >> 31
		remainder = (remainder^carry*crc32.Castagnoli)<<1 | carry
	}
	return remainder
}

// window buffers one copy.
type window struct {
	source io.ReaderAt
	size   int64 // The copy has nothing of interest from here on.
	at     int64 // The offset of data.
	data   []byte
	err    error // Once set, the copy is left alone.
}

// get returns n bytes, or nil if the copy does not yield them.
func (w *window) get(at int64, n int) []byte {
	to := at + int64(n)
	if w.err != nil || to > w.size {
		return nil
	}
	if at < w.at || to > w.at+int64(len(w.data)) {
		want := int(min(int64(max(n, windowBytes)), w.size-at))
		w.data = slices.Grow(w.data[:0], want)[:want]
		got, err := w.source.ReadAt(w.data, at)
		if w.at, w.data = at, w.data[:got]; err == io.EOF {
			w.size = at + int64(got)
		} else {
			w.err = err
		}
		if got < n {
			return nil
		}
	}
	return w.data[at-w.at : to-w.at]
}
