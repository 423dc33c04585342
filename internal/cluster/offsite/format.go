// Package offsite is the form of an off-site copy: a folder in an object store, from which a new cluster can serve.
// The bytes are in docs/formats/offsite.md, and the protocol in docs/design/offsite.md.
//
// A tablet is its catalog row, that row's files, and a stretch of one server's log. So a copy has:
//
//	points/   the tables and the masters' other records, and a list of parts
//	parts/    for some tablets of one server, where their rows are and which log they need
//	rows/     catalog rows
//	logs/     compressed log records
//	files/    sorted files
//	pins/     copies of points that restored tables, or the points of other copies, still need
//	garbage/  lists of the objects that only earlier points need
//
// No name is written twice with different bytes.
package offsite

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/zstd"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/codec"
	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/rpc/wire"
)

// Kind is one of the folders that servers write to.
type Kind uint8

// The kinds. Their numbers are stored.
const (
	Files Kind = iota
	Logs
	Rows
	Parts
	Kinds
)

var folders = [Kinds]string{"files/", "logs/", "rows/", "parts/"}

// Object names something that a server has uploaded.
type Object struct {
	_      struct{} `cbor:",toarray"`
	Kind   Kind
	Writer ids.Incarnation
	Seq    uint64
}

// NewObject returns a name that nobody has used, not even in a clone of the cluster.
func NewObject(kind Kind, writer ids.Incarnation) Object {
	return Object{Kind: kind, Writer: writer, Seq: rand.Uint64()}
}

// FileObject returns the object that files.OffsiteName names.
func FileObject(f ids.File) Object { return Object{Kind: Files, Writer: f.Writer, Seq: f.Seq} }

func (o Object) String() string {
	return fmt.Sprintf("%s%d-%d", folders[o.Kind%Kinds], o.Writer, o.Seq)
}

// ParseObject is the inverse of String.
func ParseObject(name string) (o Object, ok bool) {
	folder, rest, _ := strings.Cut(name, "/")
	writer, seq, _ := strings.Cut(rest, "-")
	number, _ := strconv.ParseUint(writer, 10, 64) // The comparison below finds every failure.
	o.Seq, _ = strconv.ParseUint(seq, 10, 64)
	o.Kind, o.Writer = Kind(max(slices.Index(folders[:], folder+"/"), 0)), ids.Incarnation(number)
	return o, o.String() == name
}

// Point is a state of the whole cluster. Its parts cover every key of its tables.
type Point struct {
	wire.OffsitePoint
	Cluster   string
	Tables    []schema.Table // No row is ahead of its table's definition.
	Tokens    []registry.Token
	Settings  wire.Settings
	Instances wire.Instances
	Time      clock.Record // No row was committed under a later one.
	FirstTime clock.Record // That when the round began.
	Parts     []Object
	Sources   []Source
	Origins   map[ids.Table]string `cbor:",omitempty"` // As in registry.Table, for those that have one.
	ClaimedBy string               `cbor:",omitempty"` // Only in a claim: see Folder.Claim.
}

// Source says where the files are that a point's rows name by an off-site volume.
type Source struct {
	Volume   ids.Volume
	URL, Pin string
}

// Span is some keys of a table.
type Span struct {
	_     struct{} `cbor:",toarray"`
	Table ids.Table
	Range keys.Range
}

// Part is some of one server's tablets, as they were when its log ended at Through.
type Part struct {
	Tablets []Tablet
	Through ids.Position
	// Log has no gap, and holds the records after the least Tablet.After. It may go on past Through.
	Log []Chunk
	Seq uint64 `cbor:",omitempty"` // As in its name. Parts of 0.1.0 have none.
}

// Tablet is a row, followed by the records for its keys from After+1 to Part.Through.
type Tablet struct {
	_     struct{} `cbor:",toarray"`
	Span  Span
	After ids.Position
	Row   RowRef
}

// RowRef says where a stored catalog row is in an object of the kind Rows.
type RowRef struct {
	_              struct{} `cbor:",toarray"`
	Pack           Object
	Offset, Length uint32
	Sum            uint32
}

// Chunk is an object of the kind Logs.
type Chunk struct {
	_           struct{} `cbor:",toarray"`
	Object      Object
	First, Last ids.Position
}

// Pack is an object of the kind Rows that is being filled.
type Pack struct {
	Object Object
	Data   []byte
}

// Add appends a stored row.
func (p *Pack) Add(stored []byte) RowRef {
	ref := RowRef{Pack: p.Object, Offset: uint32(len(p.Data)), Length: uint32(len(stored)), Sum: checksum(stored)}
	p.Data = append(p.Data, stored...)
	return ref
}

const (
	// magic begins every object but files and rows, which have versions and checksums of their own. Its last byte is the version.
	magic = "TOS\x03"
	// firstMagic and those after it begin the same bodies. Their programs would misread the rows, tables and logs of later cluster versions.
	firstMagic = "TOS\x01"
	// maxBodyBytes bounds what an object may take once it is decompressed.
	maxBodyBytes = 1 << 30
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// Fingerprint is what the writer of an object remembers of its bytes.
type Fingerprint struct {
	Bytes int64
	Sum   uint32
}

// FingerprintOf takes a whole object.
func FingerprintOf(object []byte) Fingerprint {
	return Fingerprint{int64(len(object)), checksum(object)}
}

// Check reads an object through, and fails with errs.Corrupt if it has other bytes.
func (f Fingerprint) Check(object io.ReaderAt) error {
	sum := crc32.New(castagnoli)
	if _, err := io.CopyBuffer(sum, io.NewSectionReader(object, 0, f.Bytes), make([]byte, min(f.Bytes, firstReadBytes))); err != nil {
		return err
	}
	if sum.Sum32() != f.Sum {
		return errs.New(errs.Corrupt, "its checksum is wrong")
	}
	return nil
}

// compressor is safe for concurrent use. Its options are constant, so making it cannot fail.
var compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(frameBytes))

// The encoder makes a channel at its first use, which must not be within one simulation.
var _ = compressor.EncodeAll(nil, nil)

// appendFrame adds bytes to the body of an object, which may be nil.
func appendFrame(object, body []byte) []byte {
	if len(object) == 0 {
		object = append(object, magic...)
	}
	return compressor.EncodeAll(body, object)
}

func seal(object []byte) []byte { return binary.LittleEndian.AppendUint32(object, checksum(object)) }

// unseal returns the body of an object.
func unseal(object []byte) ([]byte, error) {
	end := len(object) - crc32.Size
	if end < len(magic) || checksum(object[:end]) != binary.LittleEndian.Uint32(object[end:]) {
		return nil, errs.New(errs.Corrupt, "its checksum is wrong")
	}
	if head := string(object[:len(magic)]); head < firstMagic || head > magic {
		return nil, errs.New(errs.Corrupt, "it has a format that this program does not know: run the version that wrote it")
	}
	body, err := decompress(object[len(magic):end])
	if err != nil {
		return nil, errs.New(errs.Corrupt, "%w", err)
	}
	return body, nil
}

// decompress reads frames as a stream. DecodeAll would copy all that it has so far at each of them.
func decompress(frames []byte) ([]byte, error) {
	stream, err := zstd.NewReader(bytes.NewReader(frames), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxBodyBytes))
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	body, err := io.ReadAll(io.LimitReader(stream, maxBodyBytes+1))
	if err == nil && len(body) > maxBodyBytes {
		err = zstd.ErrDecoderSizeExceeded
	}
	return body, err
}

// Encode returns the stored form of a Point or a Part.
func Encode[T Point | Part](v *T) []byte { return seal(appendFrame(nil, codec.Marshal(v))) }

// Decode is the inverse of Encode.
func Decode[T Point | Part](object []byte) (*T, error) {
	body, err := unseal(object)
	if err != nil {
		return nil, err
	}
	v := new(T)
	if err := codec.Unmarshal(body, v); err != nil {
		return nil, errs.New(errs.Corrupt, "%w", err)
	}
	return v, nil
}
