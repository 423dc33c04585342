package offsite

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/meta/registry"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/storage/files"
)

// frameBytes of records are compressed at a time, which takes under a millisecond.
const frameBytes = 128 << 10

// ChunkWriter makes an object of the kind Logs.
type ChunkWriter struct {
	Chunk
	Bytes int // Of the records, before compression.

	frame, object []byte
}

// NewChunkWriter returns a writer whose first record will follow a position.
func NewChunkWriter(writer ids.Incarnation, after ids.Position) *ChunkWriter {
	return newChunkWriter(NewObject(Logs, writer), after)
}

func newChunkWriter(object Object, after ids.Position) *ChunkWriter {
	w := &ChunkWriter{Chunk: Chunk{Object: object, First: after + 1, Last: after}}
	w.frame = binary.LittleEndian.AppendUint64(nil, w.Object.Seq)
	return w
}

// Add takes the log's next record. Of one that has no table's cells, it keeps only the place.
func (w *ChunkWriter) Add(record []byte) {
	w.Last++
	w.Bytes += len(record)
	if parsed, err := replay.Parse(record); err == nil && (parsed.Table <= ids.Catalog || parsed.Dropped != nil) {
		record = nil
	}
	w.frame = append(binary.AppendUvarint(w.frame, uint64(len(record))), record...)
	if len(w.frame) >= frameBytes {
		w.object, w.frame = appendFrame(w.object, w.frame), w.frame[:0]
	}
}

// Finish returns the object.
func (w *ChunkWriter) Finish() []byte { return seal(appendFrame(w.object, w.frame)) }

// Records calls each with the records of a chunk's object, up to c.Last. It returns nil only if it has delivered them all.
func (c Chunk) Records(object []byte, each func(ids.Position, []byte) error) error {
	const seqBytes = 8
	body, err := unseal(object)
	if err != nil {
		return err
	}
	if len(body) < seqBytes || binary.LittleEndian.Uint64(body) != c.Object.Seq {
		return errAnothers
	}
	body = body[seqBytes:]
	for position := c.First; position <= c.Last; position++ {
		length, n := binary.Uvarint(body)
		if n <= 0 || length > uint64(len(body)-n) {
			return errs.New(errs.Corrupt, "it ends before record %d", position)
		}
		record := body[n : n+int(length)]
		body = body[n+int(length):]
		if len(record) == 0 {
			continue
		}
		if err := each(position, record); err != nil {
			return err
		}
	}
	return nil
}

// ImportedSegments describes an ids.ImportedLog as a replay needs it. Each segment is a chunk.
func ImportedSegments(ctx context.Context, reg *registry.Registry, fc *files.Client, log ids.Incarnation) (segments []registry.Segment, _ error) {
	volume, index := log.ImportedFrom()
	source, folder, err := openSource(ctx, reg, fc, volume)
	if err != nil {
		return nil, err
	}
	point, err := folder.Pinned(ctx, source)
	if err != nil {
		return nil, err
	}
	if index >= len(point.Parts) {
		return nil, errs.New(errs.Corrupt, "%s/%s has no part %d", folder.URL, source.Pin, index)
	}
	part, err := folder.Part(ctx, point.Parts[index])
	if err != nil {
		return nil, err
	}
	for _, c := range part.Log {
		file := ids.File{Volume: volume, Writer: c.Object.Writer, Seq: c.Object.Seq}
		segments = append(segments, registry.Segment{File: file, First: c.First, Last: min(c.Last, part.Through), Closed: true})
	}
	return segments, nil
}

// ReadImported is wal.Read for one of ImportedSegments. It gives each record the ID of the table that
// was restored from the record's own, takes it out of its stream, and leaves out those of other tables.
func ReadImported(ctx context.Context, reg *registry.Registry, fc *files.Client, seg registry.Segment, each func(ids.Position, []byte) error) error {
	source, folder, err := openSource(ctx, reg, fc, seg.File.Volume)
	if err != nil || slices.Contains(source.GivenUp, seg.File.Seq) {
		return err
	}
	chunk := Chunk{Object: Object{Kind: Logs, Writer: seg.File.Writer, Seq: seg.File.Seq}, First: seg.First, Last: seg.Last}
	object, err := folder.read(ctx, chunk.Object.String())
	if err != nil {
		return err
	}
	var renamed []byte
	return folder.blame(chunk.Object.String(), chunk.Records(object, func(position ids.Position, stored []byte) error {
		record, err := replay.Parse(stored)
		record.Table, record.Mark = source.Tables[record.Table], stream.Mark{}
		if err != nil || record.Table == 0 {
			return err
		}
		renamed = append(record.AppendHeader(renamed[:0]), record.Cells...)
		return each(position, renamed)
	}))
}

// CheckChunk reads one through.
func (f Folder) CheckChunk(ctx context.Context, c Chunk) error {
	object, err := f.read(ctx, c.Object.String())
	if err != nil {
		return err
	}
	return f.blame(c.Object.String(), c.Records(object, func(ids.Position, []byte) error { return nil }))
}

// openSource reads the record afresh, since a restore that is resumed changes its tables.
func openSource(ctx context.Context, reg *registry.Registry, fc *files.Client, volume ids.Volume) (registry.Source, Folder, error) {
	source, err := reg.Source(ctx, volume)
	if err != nil {
		return source, Folder{}, err
	}
	folder, err := Open(fc, source.URL)
	return source, folder, err
}
