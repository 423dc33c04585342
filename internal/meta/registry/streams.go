package registry

import (
	"context"
	"slices"
	"time"

	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/meta/internal/keyspace"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/timeline"
	"github.com/terntables/tern/internal/model/stream"
)

// Stream is the record of a table's change stream. See docs/design/streams.md.
type Stream struct {
	ID      ids.Stream
	Table   string
	TableID ids.Table
	Keep    time.Duration
	// Enabled says that every tablet of the table has been seen to have the ID. Until then nobody may read the stream.
	Enabled bool `json:",omitzero"`
	// Broken, unless it is empty, says why the stream may lack changes. It then has no generations, and stays only to tell of that.
	Broken      string       `json:",omitzero"`
	Generations []Generation `json:",omitzero"` // Oldest first.
	// Milestones are of the table's latest versions, oldest first. They only spare replicas from reading far ahead.
	Milestones []stream.Milestone `json:",omitzero"`
	// Replicas has the clusters that follow the stream, each with about how far it has come.
	Replicas map[string]stream.Stamp `json:",omitzero"`

	revision kv.Revision // At which it was read or put; zero for a new stream.
}

// Generation is one hidden table of a stream. Its times are run counts, in microseconds.
type Generation struct {
	stream.Generation
	Began int64
	// Added is the cluster's time then, of which From can be far ahead.
	Added int64 `json:",omitzero"`
	// Completed is zero until the watermark has passed all its batches.
	Completed int64 `json:",omitzero"`
}

// Layout returns what servers and readers need of the record.
func (s *Stream) Layout() stream.Layout {
	layout := stream.Layout{Stream: s.ID}
	for _, g := range s.Generations {
		layout.Generations = append(layout.Generations, g.Generation)
	}
	return layout
}

// Stream returns the record under a table's name, which may be that of an earlier table. Its ID is zero if there is none.
func (r *Registry) Stream(ctx context.Context, table string) (Stream, error) {
	s, revision, err := get[Stream](ctx, r, keyspace.StreamsPrefix+table)
	s.revision = revision
	return r.judged(s), err
}

// Streams returns them all, in the order of their tables' names.
func (r *Registry) Streams(ctx context.Context) ([]Stream, error) {
	entries, _, err := r.kv.List(ctx, keyspace.StreamsPrefix)
	streams := make([]Stream, len(entries))
	for i := 0; err == nil && i < len(entries); i++ {
		streams[i], err = decode[Stream](entries[i])
		streams[i].revision = entries[i].Revision
		streams[i] = r.judged(streams[i])
	}
	return streams, err
}

// MirrorStreams follows the records as they are stored.
func (r *Registry) MirrorStreams(ctx context.Context) (*Mirror[Stream], error) {
	return mirror[Stream](ctx, r, keyspace.StreamsPrefix)
}

// judged breaks a stream whose record may lack generations, and whose logs may have lost their ends.
func (r *Registry) judged(s Stream) Stream {
	if why := r.mayHaveGoneBack(uint64(s.ID)); s.Broken == "" && why != "" {
		s.Broken, s.Generations = why, nil
	}
	return s
}

// mayHaveGoneBack says why the cluster may have lost some of what it has done since it issued an ID. It returns "" if it has not, or for zero.
func (r *Registry) mayHaveGoneBack(id uint64) string {
	switch {
	case id == 0:
	case r.FromBeforeALoss(id):
		return "the masters were recovered from records that may have been out of date"
	case r.FromBeforeACopy(id):
		return "the cluster was started from a copy of its folders, which may have been out of date"
	}
	return ""
}

// NewStreamID returns an ID that no stream has had.
func (t *Term) NewStreamID(ctx context.Context) (ids.Stream, error) {
	id, err := t.nextID(ctx)
	return ids.Stream(id), err
}

func (s *Stream) unchanged() kv.Unchanged {
	return kv.Unchanged{Key: keyspace.StreamsPrefix + s.Table, Revision: s.revision}
}

// PutStream records a new stream, or one that is unchanged since it was read or put. It returns the record for the next change.
func (t *Term) PutStream(ctx context.Context, s Stream) (_ Stream, err error) {
	s.revision, err = t.commitAt(ctx, []kv.Unchanged{s.unchanged()}, put(s.unchanged().Key, s))
	return s, err
}

// AddGeneration is PutStream with one more generation, which it makes begin after every round so far. It fails if a round is stored meanwhile.
func (t *Term) AddGeneration(ctx context.Context, s Stream, g Generation) (_ Stream, err error) {
	round, err := t.Round(ctx)
	if err != nil {
		return s, err
	}
	g.From = round.Through + 1
	s.Generations = append(slices.Clip(s.Generations), g)
	s.revision, err = t.commitAt(ctx, []kv.Unchanged{s.unchanged(), round.unchanged()}, put(s.unchanged().Key, s))
	return s, err
}

// DeleteStream removes a record that is unchanged since it was read or put.
func (t *Term) DeleteStream(ctx context.Context, s Stream) error {
	return t.commit(ctx, []kv.Unchanged{s.unchanged()}, kv.Op{Key: s.unchanged().Key})
}

// BreakStreams ends every stream with an error, and stops the followers of all replicas. Call it before a loss that may take changes from them.
func (t *Term) BreakStreams(ctx context.Context, why string) error {
	if err := t.breakReplicas(ctx, why); err != nil {
		return err
	}
	streams, err := t.Streams(ctx)
	for _, s := range streams {
		if err == nil && s.Broken == "" {
			s.Broken, s.Generations = why, nil
			_, err = t.PutStream(ctx, s)
		}
	}
	return err
}

// Round is the latest that a leader has begun. All streams share it. Invariant: Watermark <= Through <= Ceiling.
type Round struct {
	// Through is no lower than that of any round so far.
	Through stream.Stamp
	// Watermark is the Through of a round that every log has answered.
	Watermark stream.Stamp
	// Ceiling is anchored before any server is told a Through near it. So it bounds the rounds that the records may have lost.
	Ceiling  stream.Stamp
	Timeline timeline.ID // In which it was stored.

	revision kv.Revision
}

func (r *Round) unchanged() kv.Unchanged {
	return kv.Unchanged{Key: keyspace.RoundKey, Revision: r.revision}
}

// Round returns the latest, which is zero if there has never been a stream. In a new timeline its Through is the ceiling.
func (r *Registry) Round(ctx context.Context) (Round, error) {
	round, revision, err := get[Round](ctx, r, keyspace.RoundKey)
	if round.revision = revision; round.Timeline != r.Timeline() {
		round.Through = round.Ceiling
	}
	return round, err
}

// PutRound replaces the one that was read, if that is unchanged.
func (t *Term) PutRound(ctx context.Context, round Round) error {
	round.Timeline = t.Timeline()
	return t.commit(ctx, []kv.Unchanged{round.unchanged()}, put(keyspace.RoundKey, round))
}

// StreamFloor returns what an incarnation's stamps must be above. Call it after Join, and again after DeclareUsed:
// then either a round lists the incarnation, or the incarnation has seen that round.
func (r *Registry) StreamFloor(ctx context.Context) (stream.Stamp, error) {
	round, err := r.Round(ctx)
	return round.Through, err
}

// AwaitsDrain reports whether the data log of an incarnation that is not Alive may have changes which a stream has yet to get.
// Until that is false, the log may be neither forgotten nor cut short.
func (r *Registry) AwaitsDrain(ctx context.Context, id ids.Incarnation) (bool, error) {
	record, _, err := get[Incarnation](ctx, r, keyspace.Numbered(keyspace.IncarnationsPrefix, id))
	if err != nil || record.Drained {
		return err != nil, err
	}
	streams, err := r.Streams(ctx)
	return err != nil || slices.ContainsFunc(streams, func(s Stream) bool { return s.Broken == "" }), err
}

// MarkDrained records that all the batches in a sealed incarnation's log are published.
func (t *Term) MarkDrained(ctx context.Context, id ids.Incarnation) error {
	key := keyspace.Numbered(keyspace.IncarnationsPrefix, id)
	record, revision, err := get[Incarnation](ctx, t.Registry, key)
	if err != nil || record.Fate != Sealed {
		return err
	}
	record.Drained = true
	return t.commit(ctx, []kv.Unchanged{{Key: key, Revision: revision}}, put(key, record))
}
