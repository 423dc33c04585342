package journal

import (
	"encoding/binary"
	"hash/crc32"
	"slices"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/storage/storefmt"
)

const (
	version = 1
	// A place is a version, a segment's name and an offset in it.
	placeBytes = 32
	// A record's header is a place, the length and the checksum of its data, and its own checksum.
	headerBytes = placeBytes + 12

	// The slots of a mark are written in turn, since a power cut may tear one. Each is a checksum, a count and so many places.
	slots           = 2
	slotBytes       = 16 << 10
	slotHeaderBytes = 8

	// MaxSegments is how many segments one journal can mark.
	MaxSegments = (slotBytes - slotHeaderBytes) / placeBytes
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	le         = binary.LittleEndian
)

// Record is some bytes of a segment.
type Record struct {
	Offset int64
	Data   []byte
}

func (id ID) checksum(data []byte) uint32 {
	return crc32.Update(uint32(id)^uint32(id>>32), castagnoli, data)
}

func appendPlace(to []byte, segment storefmt.Name, offset int64) []byte {
	to = le.AppendUint32(append(to, version, byte(segment.Group), 0, 0), uint32(segment.File.Volume))
	to = le.AppendUint64(le.AppendUint64(to, uint64(segment.File.Writer)), segment.File.Seq)
	return le.AppendUint64(to, uint64(offset))
}

func decodePlace(place []byte) (segment storefmt.Name, offset int64) {
	file := ids.File{Volume: ids.Volume(le.Uint32(place[4:])), Writer: ids.Incarnation(le.Uint64(place[8:])), Seq: le.Uint64(place[16:])}
	return storefmt.Segment(file, ids.TabletGroup(place[1])), int64(le.Uint64(place[24:]))
}

// AppendRecord encodes a record for this journal.
func (id ID) AppendRecord(to []byte, segment storefmt.Name, r Record) []byte {
	start := len(to)
	to = le.AppendUint32(le.AppendUint32(appendPlace(to, segment, r.Offset), uint32(len(r.Data))), id.checksum(r.Data))
	return append(le.AppendUint32(to, id.checksum(to[start:])), r.Data...)
}

// decodeRecords passes over whatever is torn or damaged. Each record stands alone, so damage costs only those that it touches.
// It reports whether all that it passed over were zeros.
func (id ID) decodeRecords(data []byte) (records map[storefmt.Name][]Record, whole bool) {
	records, whole = map[storefmt.Name][]Record{}, true
	for len(data) > 0 {
		if data[0] != version || len(data) < headerBytes || le.Uint32(data[headerBytes-4:]) != id.checksum(data[:headerBytes-4]) {
			data, whole = data[1:], whole && data[0] == 0
			continue
		}
		end := min(headerBytes+int64(le.Uint32(data[placeBytes:])), int64(len(data)))
		if body := data[headerBytes:end]; le.Uint32(data[placeBytes+4:]) == id.checksum(body) {
			segment, offset := decodePlace(data)
			records[segment] = append(records[segment], Record{offset, body})
		} else {
			whole = false
		}
		data = data[end:]
	}
	return records, whole
}

func (id ID) appendSlot(empty []byte, lengths Lengths) []byte {
	slot := le.AppendUint32(le.AppendUint32(empty, 0), uint32(len(lengths)))
	for segment, bytes := range lengths {
		slot = appendPlace(slot, segment, bytes)
	}
	le.PutUint32(slot, id.checksum(slot[4:]))
	return slot
}

func (id ID) decodeSlot(slot []byte, into Lengths) (sound bool) {
	if len(slot) < slotHeaderBytes {
		return false
	}
	end := slotHeaderBytes + int64(le.Uint32(slot[4:]))*placeBytes
	if end > int64(len(slot)) || le.Uint32(slot) != id.checksum(slot[4:end]) {
		return false
	}
	for place := range slices.Chunk(slot[slotHeaderBytes:end], placeBytes) {
		segment, bytes := decodePlace(place)
		into[segment] = max(into[segment], bytes)
	}
	return true
}
