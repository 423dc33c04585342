package publish

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/control"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/stream"
	"github.com/terntables/tern/internal/storage/wal"
)

// Each of these is a row of every streamed table, and a tablet.
const modelRows = "abcdef"

// server is an incarnation, and implements Log.
type server struct {
	*Publisher
	skew    int64
	records [][]byte
	changes [][]change // Of each record.
	ends    []int      // The last positions of the closed segments that are not trimmed.
	trimmed int
	durable int
	// A dead server has only the records up to sealed. It may go on as if it were alive, but nothing more becomes durable.
	dead, drained bool
	sealed        int
}

type change struct {
	row   tablet
	stamp stream.Stamp
	what  string
}

type tablet struct {
	stream ids.Stream
	key    byte
}

var errInjected = errs.New(errs.Precondition, "injected")

func (s *server) Wait(_ context.Context, position ids.Position) error {
	if int(position) > s.durable && s.dead {
		return errInjected
	}
	s.durable = max(s.durable, int(position))
	return nil
}

func (s *server) Seek(c wal.Cursor, after ids.Position) wal.Cursor {
	if int(c.After) >= s.trimmed && c.After <= after {
		return c
	}
	return wal.Cursor{After: after}
}

func (s *server) Follow(_ context.Context, c wal.Cursor, each func([]byte) bool) (wal.Cursor, error) {
	if int(c.After) < s.trimmed {
		panic("the log was trimmed under its publisher")
	}
	for more := true; more && int(c.After) < len(s.records); c.After++ {
		more = each(s.records[c.After])
	}
	return c, nil
}

type model struct {
	t       *testing.T
	random  *rand.Rand
	now     int64
	servers []*server // By incarnation, less one.
	owners  map[tablet]*server
	stamps  map[tablet]stream.Stamp // As in a catalog row.
	history map[tablet][]func() (string, bool)
	layouts []stream.Layout
	rounds  []control.Round
	heard   stream.Stamp // The highest counter.

	watermark stream.Stamp
	seen      map[tablet][]string // Up to it.

	mu        sync.Mutex // Guards the fields below.
	pieces    map[ids.Table]map[string][]byte
	failAfter int // So many rows are written before writes fail.
}

func newModel(t *testing.T, random *rand.Rand) *model {
	m := &model{
		t: t, random: random, now: 100e6, owners: map[tablet]*server{}, stamps: map[tablet]stream.Stamp{},
		history: map[tablet][]func() (string, bool){}, pieces: map[ids.Table]map[string][]byte{},
		layouts: []stream.Layout{{Stream: 1}, {Stream: 2}}, rounds: []control.Round{{}},
	}
	for range 3 {
		m.join()
	}
	for i, layout := range m.layouts {
		m.addGeneration(i)
		for _, key := range []byte(modelRows) {
			m.owners[tablet{layout.Stream, key}] = m.alive()
		}
	}
	return m
}

func (m *model) through() stream.Stamp { return m.rounds[len(m.rounds)-1].Through }

func (m *model) join() {
	s := &server{skew: m.random.Int64N(6e6) - 3e6}
	m.servers = append(m.servers, s)
	s.Publisher = New(Config{
		Writer: ids.Incarnation(len(m.servers)), Log: s, Batches: new(Batches), Commits: new(sync.Mutex),
		Segments: m.segments, Read: m.readSegment, Write: m.store,
	})
	s.cfg.Batches.Arrive(m.through())
}

func (m *model) segments(_ context.Context, writer ids.Incarnation) (segments []wal.Segment, _ error) {
	s := m.servers[writer-1]
	first := s.trimmed + 1
	for _, end := range append(slices.Clone(s.ends), s.sealed) {
		segments, first = append(segments, wal.Segment{File: ids.File{Writer: writer}, First: ids.Position(first), Last: ids.Position(end)}), end+1
	}
	return segments, nil
}

func (m *model) readSegment(_ context.Context, segment wal.Segment, each func(ids.Position, []byte) error) error {
	for at := segment.First; at <= segment.Last; at++ {
		if err := each(at, m.servers[segment.File.Writer-1].records[at-1]); err != nil {
			return err
		}
	}
	return nil
}

func (m *model) store(_ context.Context, to *stream.Generation, rows *block.Block) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range rows.Len() {
		if m.failAfter--; m.failAfter < 0 {
			return errInjected
		}
		if old, found := m.pieces[to.Table][string(rows.Row(i))]; found && !bytes.Equal(old, rows.Value(i)) {
			m.t.Errorf("the piece %x was published again with other contents", rows.Row(i))
		}
		m.pieces[to.Table][string(rows.Row(i))] = bytes.Clone(rows.Value(i))
	}
	return nil
}

func (m *model) addGeneration(layout int) {
	g := stream.Generation{From: m.through() + 1, Table: ids.Table(len(m.pieces) + 2)}
	for _, key := range []byte(modelRows[1:]) {
		if m.random.IntN(3) == 0 {
			g.Cuts = append(g.Cuts, []byte{key})
		}
	}
	m.pieces[g.Table] = map[string][]byte{}
	m.layouts = slices.Clone(m.layouts)
	m.layouts[layout].Generations = append(slices.Clone(m.layouts[layout].Generations), g)
}

func (m *model) any() *server { return m.servers[m.random.IntN(len(m.servers))] }

func (m *model) alive() *server {
	for {
		if s := m.any(); !s.dead {
			return s
		}
	}
}

func (m *model) tablet() tablet {
	return tablet{ids.Stream(1 + m.random.IntN(2)), modelRows[m.random.IntN(len(modelRows))]}
}

// write logs a drop of one row, or a put to each of some rows of one owner.
func (m *model) write() {
	first := m.tablet()
	s := m.owners[first]
	record := replay.Record{Table: 9, Mark: s.cfg.Batches.Stamp(first.stream, m.now+s.skew)}
	var cells block.Block
	var changes []change
	if m.random.IntN(8) == 0 {
		record.Dropped = &keys.Range{Start: []byte{first.key}, End: []byte{first.key + 1}}
		changes = append(changes, change{first, record.Stamp, fmt.Sprint("drop ", record.Stamp)})
	}
	for _, i := range m.random.Perm(len(modelRows)) {
		row := tablet{first.stream, modelRows[i]}
		if record.Dropped == nil && (row == first || m.owners[row] == s && m.random.IntN(2) == 0) {
			value := fmt.Sprintf("%d.%d", s.cfg.Writer, len(s.records))
			cells.Add(&cell.Cell{Row: []byte{row.key}, Family: []byte("f"), Value: []byte(value), Kind: cell.Put})
			changes = append(changes, change{row, record.Stamp, fmt.Sprint(value, " ", record.Stamp)})
		}
	}
	stored := record.AppendHeader(nil)
	if record.Dropped == nil {
		stored = cells.Encode(stored, block.Raw)
	}
	s.records, s.changes = append(s.records, stored), append(s.changes, changes)
	position := len(s.records)
	s.cfg.Batches.Logged(record.Mark, ids.Position(position), m.random.IntN(batchBytes/2), len(stored))
	for _, c := range changes {
		m.history[c.row] = append(m.history[c.row], func() (string, bool) { return c.what, !s.dead || position <= s.sealed })
	}
}

// give passes a tablet on, with the stamp of its last record up to a position.
func (m *model) give(row tablet, through int) {
	for _, changes := range m.owners[row].changes[:through] {
		for _, c := range changes {
			if c.row == row {
				m.stamps[row] = max(m.stamps[row], c.stamp)
			}
		}
	}
	m.owners[row] = m.alive()
	m.owners[row].cfg.Batches.Arrive(m.stamps[row])
}

func (m *model) crash() {
	s := m.alive()
	s.dead, s.sealed = true, s.durable+m.random.IntN(len(s.records)-s.durable+1)
	m.join()
	for _, layout := range m.layouts {
		for _, key := range []byte(modelRows) {
			if row := (tablet{layout.Stream, key}); m.owners[row] == s {
				m.give(row, s.sealed)
			}
		}
	}
}

func (m *model) rollAndTrim(s *server) {
	if s.durable > slices.Max(append(slices.Clone(s.ends), s.trimmed)) {
		s.ends = append(s.ends, s.durable)
	}
	for len(s.ends) > 0 && s.ends[0] <= int(s.cfg.Batches.Trimmable(ids.Position(s.durable))) && m.random.IntN(3) > 0 {
		s.trimmed, s.ends = s.ends[0], s.ends[1:]
	}
}

// ask makes one call of a round, and reports whether it succeeded.
func (m *model) ask(s *server, round control.Round, fails bool) bool {
	if m.failAfter = 1 << 30; fails {
		m.failAfter = m.random.IntN(6)
	}
	var reply *control.Published
	var err error
	if s.dead {
		after := min(m.rounds[m.random.IntN(len(m.rounds))].Through, m.watermark)
		reply, err = m.any().PublishSealed(m.t.Context(), &control.SealedRound{Round: round, Writer: s.cfg.Writer, After: after})
	} else {
		reply, err = s.Publish(m.t.Context(), &round)
	}
	if err != nil {
		if !fails {
			m.t.Fatal(err)
		}
		return false
	}
	m.heard = max(m.heard, reply.Counter)
	s.drained = s.drained || s.dead && reply.Backlog == 0
	return true
}

func (m *model) round(faults bool) {
	round := control.Round{Through: max(stream.Stamp(m.now), m.through()+1, m.heard), Layouts: m.layouts}
	m.rounds = append(m.rounds, round)
	complete := true
	for _, s := range slices.Clone(m.servers) {
		for faults && m.random.IntN(3) == 0 {
			m.step()
		}
		complete = (s.drained || m.ask(s, round, faults && m.random.IntN(8) == 0)) && complete
	}
	if !complete {
		return
	}
	if earlier := m.readUpTo(m.watermark); m.seen != nil && !maps.EqualFunc(earlier, m.seen, slices.Equal) {
		m.t.Fatalf("up to the watermark %d the stream had\n%v, and now has\n%v", m.watermark, m.seen, earlier)
	}
	m.watermark, m.seen = round.Through, m.readUpTo(round.Through)
}

func (m *model) readUpTo(watermark stream.Stamp) map[tablet][]string {
	seen := map[tablet][]string{}
	var piece stream.Piece
	for _, layout := range m.layouts {
		for _, g := range layout.Generations {
			for _, row := range slices.Sorted(maps.Keys(m.pieces[g.Table])) {
				key, err := stream.ParseKey([]byte(row))
				testkit.Check(m.t, err)
				if key.Batch > watermark {
					continue
				}
				testkit.Check(m.t, piece.Decode(key, m.pieces[g.Table][row]))
				for _, c := range piece.Changes() {
					row, what := tablet{stream: layout.Stream}, "drop"
					if c.Dropped != nil {
						row.key = c.Dropped.Start[0]
					} else {
						row.key, what = c.Cells.Block.Row(c.Cells.From)[0], string(c.Cells.Block.Value(c.Cells.From))
					}
					seen[row] = append(seen[row], fmt.Sprint(what, " ", c.Stamp))
				}
			}
		}
	}
	return seen
}

func (m *model) step() {
	m.now += m.random.Int64N(100e3)
	switch s, n := m.alive(), m.random.IntN(100); {
	case n < 45:
		m.write()
	case n < 50:
		s.records, s.changes = append(s.records, replay.Filler()), append(s.changes, nil)
	case n < 60:
		s.durable += m.random.IntN(len(s.records) - s.durable + 1)
	case n < 75:
		row := m.tablet()
		from := m.owners[row]
		from.durable = len(from.records)
		m.give(row, from.durable)
	case n < 90:
		m.rollAndTrim(s)
	case n < 93:
		m.crash()
	case n < 95:
		m.addGeneration(m.random.IntN(len(m.layouts)))
	default: // A late call, to a server that may have been fenced.
		m.failAfter = m.random.IntN(20)
		_, _ = m.any().Publish(m.t.Context(), &m.rounds[m.random.IntN(len(m.rounds))])
	}
}

func TestTheStreamHasEachRowsHistoryAndNothingArrivesBelowAWatermark(t *testing.T) {
	random := testkit.Rand(t)
	for trial := 0; trial < 300 && !t.Failed(); trial++ {
		synctest.Test(t, func(t *testing.T) {
			m := newModel(t, random)
			for range 12 {
				for range random.IntN(30) {
					m.step()
				}
				m.round(true)
			}
			m.round(false) // It hears the counters.
			m.round(false)
			for row, history := range m.history {
				var want []string
				for _, outcome := range history {
					if what, applied := outcome(); applied {
						want = append(want, what)
					}
				}
				testkit.Equal(t, fmt.Sprintf("in trial %d, row %v", trial, row), strings.Join(m.seen[row], ", "), strings.Join(want, ", "))
			}
			for _, s := range m.servers {
				if held := s.cfg.Batches.Backlog(); s.dead && !s.drained || !s.dead && held != 0 {
					t.Errorf("in trial %d, the log of %d is still held, for %d bytes", trial, s.cfg.Writer, held)
				}
			}
		})
	}
}
