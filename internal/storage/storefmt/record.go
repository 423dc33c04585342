package storefmt

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"

	"github.com/terntables/tern/internal/base/ids"
)

const (
	// HeaderBytes come before the payload of a record.
	HeaderBytes = 24
	// MaxPayloadBytes leaves room for the largest write to one row, and lets a
	// record be read in one call.
	MaxPayloadBytes = 319 << 20

	// unknownLag stands for any lag that is too long to record.
	unknownLag = math.MaxUint16
)

// Record is a header and a payload. It does not mention its segment, so it can
// be appended again to the next.
type Record []byte

// NewRecord copies the parts into a record that has yet to be stamped.
func NewRecord(parts ...[]byte) Record {
	size := 0
	for _, p := range parts {
		size += len(p)
	}
	r := make(Record, HeaderBytes, HeaderBytes+size)
	for _, p := range parts {
		r = append(r, p...)
	}
	binary.LittleEndian.PutUint32(r[4:], uint32(size))
	binary.LittleEndian.PutUint32(r[16:], crc32.Checksum(r.Payload(), castagnoli))
	return r
}

// Stamp gives the record its place in a log, and notes how much of the log was
// durable when it was appended.
func (r Record) Stamp(log ids.Log, position, durable ids.Position) {
	r[0], r[1] = version, byte(log.Group)
	binary.LittleEndian.PutUint16(r[2:], uint16(min(position-durable, unknownLag)))
	binary.LittleEndian.PutUint64(r[8:], uint64(position))
	binary.LittleEndian.PutUint32(r[20:], headerSum(r, log))
}

// Payload returns what was appended.
func (r Record) Payload() []byte { return r[HeaderBytes:] }

// Intact reports whether some bytes are exactly one undamaged record of a log.
func Intact(b []byte, log ids.Log) bool {
	h, ok := parseHeader(b, log)
	return ok && len(b) == HeaderBytes+h.payloadBytes && crc32.Checksum(b[HeaderBytes:], castagnoli) == h.payloadSum
}

// HasZeros reports whether the record may have a whole sector of zeros, at some offset in a segment.
func (r Record) HasZeros() bool {
	var zeros [sectorBytes / 2]byte
	for ; len(r) >= len(zeros); r = r[len(zeros):] {
		if r[0] == 0 && bytes.Equal(r[:len(zeros)], zeros[:]) {
			return true
		}
	}
	return false
}

// headerSum depends on the writer, so that no other log's record passes for ours.
func headerSum(b []byte, log ids.Log) uint32 {
	return crc32.Update(uint32(log.Writer)^uint32(log.Writer>>32), castagnoli, b[:20])
}

type header struct {
	version      byte // Any version has it first, and keeps the header's checksum where it is.
	position     ids.Position
	durable      ids.Position // The log was durable at least this far.
	payloadBytes int
	payloadSum   uint32
}

func parseHeader(b []byte, log ids.Log) (h header, ok bool) {
	if len(b) < HeaderBytes || b[1] != byte(log.Group) ||
		binary.LittleEndian.Uint32(b[20:]) != headerSum(b, log) {
		return h, false
	}
	size := binary.LittleEndian.Uint32(b[4:])
	h.version, h.position = b[0], ids.Position(binary.LittleEndian.Uint64(b[8:]))
	h.payloadBytes, h.payloadSum = int(size), binary.LittleEndian.Uint32(b[16:])
	if lag := binary.LittleEndian.Uint16(b[2:]); lag != unknownLag {
		h.durable = h.position - ids.Position(lag)
	}
	return h, size <= MaxPayloadBytes
}

// PositionOf returns that of the record that begins with some bytes, if its header is sound.
func PositionOf(b []byte, log ids.Log) (_ ids.Position, ok bool) {
	h, ok := parseHeader(b, log)
	return h.position, ok
}

// FirstPosition returns that of a segment's first record, or 1 if its header is not sound.
func FirstPosition(segment io.ReaderAt, log ids.Log) ids.Position {
	b := make([]byte, HeaderBytes)
	n, _ := segment.ReadAt(b, 0)
	if h, ok := parseHeader(b[:n], log); ok {
		return h.position
	}
	return 1
}
