package block

import (
	"encoding/binary"
	"hash/crc32"
	"math"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/model/cell"
)

// Effort says how hard Encode tries. Decoding does not need to be told.
type Effort uint8

const (
	// Raw does not compress.
	Raw Effort = iota
	// Fast is for bytes that are soon gone: batches and answers.
	Fast
	// Small is for files.
	Small
	// Light only packs numbers, and stores what the cells of a row share once.
	Light
)

// Version is that of a block's format. A block has the earliest that can express it.
type Version uint8

const (
	// Version1 is known to every program.
	Version1 Version = 1
	// Version2 adds templates and dictionaries, for text.
	Version2 Version = 2
	// Newest is the latest that this program knows.
	Newest = Version2
)

const checksumBytes = 4

// The flags of the header.
const (
	flagDeletes = 1 << iota
	flagVersions
	flagPuts
	knownFlags = 1<<iota - 1
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func (s Summary) hasPuts() bool { return s.MinTimestamp <= s.MaxTimestamp }

// impliesTimestamps reports whether the column can be left out.
func (s Summary) impliesTimestamps() bool { return !s.Deletes && s.MinTimestamp == s.MaxTimestamp }

// Encode is EncodeUpTo for readers of Version1.
func (b *Block) Encode(dst []byte, e Effort) []byte { return b.EncodeUpTo(dst, e, Version1) }

// EncodeUpTo appends the block to dst, for readers that know a version; zero stands for the first.
// An opened block that is not fully loaded is appended as it came.
func (b *Block) EncodeUpTo(dst []byte, e Effort, known Version) []byte {
	if b.missing != missingNothing {
		return append(dst, b.encoded...)
	}
	start := len(dst)
	summary := b.Summary()
	dst = b.appendHeader(dst, summary)
	if b.count > 0 {
		dst, known = b.appendColumns(dst, summary, e, known)
		dst[start] = byte(known)
	}
	return binary.LittleEndian.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
}

func (b *Block) appendHeader(dst []byte, s Summary) []byte {
	var flags byte
	if s.Deletes {
		flags |= flagDeletes
	}
	if s.Versions {
		flags |= flagVersions
	}
	if s.hasPuts() {
		flags |= flagPuts
	}
	dst = append(dst, byte(Version1), flags)
	dst = appendInt(appendInt(dst, b.count), b.size)
	if s.hasPuts() {
		dst = binary.AppendVarint(dst, s.MinTimestamp)
		dst = binary.AppendUvarint(dst, uint64(s.MaxTimestamp-s.MinTimestamp))
	}
	return dst
}

func (b *Block) appendColumns(dst []byte, s Summary, effort Effort, known Version) (_ []byte, needed Version) {
	e := encoders.Get().(*encoder)
	e.effort, e.newest, e.usedNewest = effort, known >= Version2 && effort != Light, false
	dst = e.keys(dst, &b.rows)
	dst = e.cells(dst, &b.families, &b.qualifiers, &b.values)
	e.newest = false // The other columns are no text.
	if !s.impliesTimestamps() {
		dst = e.times(dst, &b.timestamps)
	}
	if s.Deletes {
		dst = e.column(dst, &b.kinds, false)
	}
	if needed = Version1; e.usedNewest {
		needed = Version2
	}
	if b.size <= maxPooledBytes {
		encoders.Put(e)
	}
	return dst, needed
}

// Verify checks the checksum of an encoded block, and nothing else.
func Verify(encoded []byte) error {
	end := len(encoded) - checksumBytes
	if end < 0 || crc32.Checksum(encoded[:end], castagnoli) != binary.LittleEndian.Uint32(encoded[end:]) {
		return errs.New(errs.Corrupt, "block of %d bytes fails its checksum", len(encoded))
	}
	return nil
}

// Open checks the checksum of an encoded block and reads its header. It keeps
// encoded, and never writes to it. On an error the block is left empty.
func (b *Block) Open(encoded []byte) error {
	if err := Verify(encoded); err != nil {
		b.Reset()
		return err
	}
	return b.OpenVerified(encoded, false)
}

// OpenVerified is Open for bytes that have passed Verify in this process. If they are borrowed they will be overwritten
// once the block has been used, and whoever wants to keep what Encoded returns must copy it.
func (b *Block) OpenVerified(encoded []byte, borrowed bool) error {
	b.Reset()
	r := reader{rest: encoded[:len(encoded)-checksumBytes]}
	if b.version = Version(r.byte()); b.version < Version1 || b.version > Newest {
		return errs.New(errs.Corrupt, "block has format version %d, and this program knows only 1 to %d", b.version, Newest)
	}
	flags, count, size, s := r.header()
	if r.failed || flags&^knownFlags != 0 || size < count*timestampBytes {
		return errs.New(errs.Corrupt, "block header is malformed, or declares over %d cells or %d bytes", MaxCells, MaxBytes)
	}
	b.count, b.size, b.summary, b.stored = count, size, s, stored{count: count, size: size, cells: window{0, count}}
	b.encoded, b.rest, b.missing, b.borrowed = encoded, r.rest, missingAll, borrowed
	return nil
}

// OpenWrite is Open for the cells of a write. Those are logged as they came, for a node of any version to replay, and so must have Version1.
func (b *Block) OpenWrite(encoded []byte) error {
	err := b.Open(encoded)
	if err == nil && b.version != Version1 {
		b.Reset()
		return errs.New(errs.Corrupt, "block has format version %d, and a write needs %d", b.version, Version1)
	}
	return err
}

// Version returns that of an opened block.
func (b *Block) Version() Version { return b.version }

// header reads what follows the version.
func (r *reader) header() (flags byte, count, size int, s Summary) {
	flags, count, size = r.byte(), r.int(MaxCells), r.int(MaxBytes)
	s = Summary{math.MaxInt64, math.MinInt64, flags&flagDeletes != 0, flags&flagVersions != 0}
	if flags&flagPuts != 0 {
		s.MinTimestamp = r.varint()
		s.MaxTimestamp = s.MinTimestamp + int64(r.uvarint())
	}
	return flags, count, size, s
}

// SummaryOf returns the Summary of what Encode has just made, without another pass.
func SummaryOf(encoded []byte) Summary {
	_, _, _, s := (&reader{rest: encoded[1:]}).header()
	return s
}

// SizeOf returns the Size that an encoded block declares, without verifying it.
func SizeOf(encoded []byte) int {
	_, _, size, _ := (&reader{rest: encoded[min(1, len(encoded)):]}).header()
	return size
}

// LoadRows decodes the row keys, unless that has been done.
func (b *Block) LoadRows() error {
	if b.missing != missingAll {
		return nil
	}
	d := b.decoder()
	defer b.release(d)
	if b.count > 0 {
		d.part(&b.rows, b.stored.count, b.stored.room(), b.stored.cells)
	}
	if d.failed {
		return errs.New(errs.Corrupt, "block has malformed row keys")
	}
	b.rest, b.missing = d.rest, missingAllButRows
	return nil
}

// Narrow says of an opened block that only the cells from <= i < to will be used, so
// Load need not decode the others' values. Those may then hold anything.
func (b *Block) Narrow(from, to int) { b.narrowFrom, b.narrowTo = from, to }

// TrustSummary lets Load leave the Summary of an opened block unchecked. It is for blocks that a server has made.
func (b *Block) TrustSummary() { b.trusted = true }

// Needed returns how many cells may be used, going by Narrow.
func (b *Block) Needed() int {
	if b.narrowFrom < b.narrowTo {
		return b.narrowTo - b.narrowFrom
	}
	return b.count
}

// Load decodes whatever has not been decoded, and checks it against the header.
// The cells' kinds are then known to be valid; the rest is as the sender chose.
func (b *Block) Load() error {
	if b.missing == missingNothing {
		return nil
	}
	return b.load(missingNothing)
}

// LoadKeys is Load for all but the values of puts, which take the longest. It suffices for the methods that need Load
// and neither return nor measure a value.
func (b *Block) LoadKeys() error {
	if b.missing <= missingValues {
		return nil
	} else if b.summary.Deletes || b.count == 0 {
		return b.Load()
	}
	return b.load(missingValues)
}

// Park is LoadKeys, and then lets go of what Open was given. If the values are needed, Load has fetch return the same bytes.
func (b *Block) Park(fetch func() ([]byte, error)) error {
	if err := b.LoadKeys(); err != nil || b.missing != missingValues {
		return err
	}
	from, length := cap(b.encoded)-cap(b.rest), len(b.rest)
	b.encoded, b.rest = nil, nil
	b.fetch = func() ([]byte, error) {
		encoded, err := fetch()
		if err != nil {
			return nil, err
		}
		return encoded[from:][:length], nil
	}
	return nil
}

// Parked reports whether Park has left the values behind, though they may have been loaded since.
func (b *Block) Parked() bool { return b.fetch != nil }

// Unload lets go of the values of a parked block again.
func (b *Block) Unload() {
	b.values, b.missing = column{count: b.count}, missingValues
}

func (b *Block) load(leave missing) error {
	if b.fetch != nil {
		values, err := b.fetch()
		if err != nil {
			return err
		}
		b.rest = values
		defer func() { b.rest = nil }()
	}
	if err := b.LoadRows(); err != nil {
		return err
	}
	d := b.decoder()
	defer b.release(d)
	hadKeys, values := b.missing == missingValues, b.rest
	if hadKeys {
		b.loadValues(d, b.valueField)
	} else if b.count > 0 {
		values = b.loadColumns(d, leave)
	}
	if d.failed || len(d.rest) > 0 {
		b.values.setConstant(nil, b.count)
		return errs.New(errs.Corrupt, "block has malformed cells")
	}
	if b.isPart() {
		b.size = max(b.measure(), b.count*timestampBytes)
	} else if leave == missingNothing && b.valueField.cells == nil && b.measure() != b.size || !hadKeys && !b.trusted && b.summarize() != b.summary {
		return errs.New(errs.Corrupt, "block does not hold what its header declares")
	}
	b.missing, b.rest = leave, values
	return nil
}

func (b *Block) decoder() *decoder {
	d := decoders.Get().(*decoder)
	d.reader, d.version, d.wasted = reader{rest: b.rest}, b.version, 0
	return d
}

func (b *Block) release(d *decoder) {
	if b.stored.wasted += d.wasted; b.stored.size <= maxPooledBytes {
		d.rest = nil
		decoders.Put(d)
	}
}

func (b *Block) loadValues(d *decoder, needed field) {
	room := b.stored.room() - b.rows.size() - b.families.size() - b.qualifiers.size()
	d.field = needed
	if b.narrowFrom < b.narrowTo && !b.isPart() {
		d.inPlace(&b.values, b.count, room, window{b.narrowFrom, b.narrowTo})
	} else {
		d.part(&b.values, b.stored.count, room, b.stored.cells)
	}
	d.field = field{}
}

// loadColumns returns the encoded values.
func (b *Block) loadColumns(d *decoder, leave missing) (values []byte) {
	room := b.stored.room() - b.rows.size()
	for _, c := range [...]*column{&b.families, &b.qualifiers} {
		room -= d.part(c, b.stored.count, room, b.stored.cells)
	}
	if values = d.rest; leave == missingValues {
		d.skipColumn(b.stored.count)
		b.values.setConstant(nil, b.count)
	} else {
		b.loadValues(d, b.valueField)
	}
	values = values[:len(values)-len(d.rest)]
	if b.summary.impliesTimestamps() {
		var timestamp [timestampBytes]byte
		binary.LittleEndian.PutUint64(timestamp[:], uint64(b.summary.MinTimestamp))
		b.timestamps.setConstant(timestamp[:], b.count)
	} else {
		d.narrowColumn(&b.timestamps, b.stored.count, timestampBytes, b.stored.cells)
	}
	if b.summary.Deletes {
		d.narrowColumn(&b.kinds, b.stored.count, 1, b.stored.cells)
	} else {
		b.kinds.setConstant([]byte{byte(cell.Put)}, b.count)
	}
	for _, kind := range b.kinds.data {
		d.require(cell.Kind(kind) <= cell.Add)
	}
	return values
}

// Decode is Open and then Load.
func (b *Block) Decode(encoded []byte) error {
	if err := b.Open(encoded); err != nil {
		return err
	}
	return b.Load()
}
