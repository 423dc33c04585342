package sim

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/backoff"
	"github.com/terntables/tern/internal/model/keys"
)

// streamed is a table with a change stream, and the model of what the stream must say.
type streamed struct {
	*trial
	happened *tally
	keep     time.Duration // The least that the stream has been told to keep.

	mu     sync.Mutex
	clock  int // Counts the beginnings and ends of calls.
	since  int // Writes that were sent before this need not be in the stream.
	writes map[string]*streamOp
	drops  []*streamOp
}

const streamedTable = "streamed"

var streamedRows = strings.Fields("a0 a1 a2 b0 b1 b2 c0 c1 c2 d0 d1 d2")

// streamOp is a write to one row, or a drop of rows.
type streamOp struct {
	rows           keys.Range
	edits          []string // The last of a write is its mark, which is unique.
	sent, returned int
	outcome        error
}

func (o *streamOp) acknowledged() bool { return o.returned != 0 && o.outcome == nil }
func (o *streamOp) refused() bool      { return o.returned != 0 && errors.Is(o.outcome, tern.ErrRefused) }

// precedes reports whether o must be applied before another.
func (o *streamOp) precedes(other *streamOp) bool { return o.acknowledged() && o.returned < other.sent }

func (tr *trial) newStreamed(happened *tally) *streamed {
	families := []tern.Family{{Name: "f"}, {Name: "g"}, {Name: "mark"}, {Name: "sum", Aggregate: tern.Sum}}
	tr.must(tr.admin.CreateTable(tr.within(serviceLimit), tern.Schema{Name: streamedTable, Families: families}, []byte("b"), []byte("c1")))
	return &streamed{trial: tr, happened: happened, writes: map[string]*streamOp{}, since: math.MaxInt}
}

func (s *streamed) locked(f func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f()
}

func (s *streamed) tick() (now int) {
	s.locked(func() { s.clock++; now = s.clock })
	return now
}

func (s *streamed) enable(ctx context.Context, keep time.Duration) error {
	s.locked(func() {
		if s.keep == 0 || keep < s.keep {
			s.keep = keep
		}
	})
	err := s.admin.EnableStream(ctx, streamedTable, keep)
	if err == nil {
		s.locked(func() { s.since = min(s.since, s.clock) })
	}
	return err
}

func (s *streamed) newClient() *tern.Table {
	c, err := s.connect(s.within(serviceLimit))
	s.must(err)
	return c.Table(streamedTable)
}

const (
	markPrefix = "put mark: 1000 "
	dropEdit   = "drop"
)

// describe returns an edit as the model has it. That leaves out the total of a sum, which folding checks.
func describe(e tern.Edit) string {
	switch e.Kind {
	case tern.EditPut:
		if e.Family == "sum" {
			e.Value = nil
		}
		return fmt.Sprintf("put %s:%s %d %.24s", e.Family, e.Qualifier, e.Timestamp, e.Value)
	case tern.EditDeleteVersions:
		return fmt.Sprintf("delete %s:%s %d to %d", e.Family, e.Qualifier, e.Timestamp, e.Until)
	case tern.EditDeleteFamily:
		return "delete " + e.Family
	case tern.EditDeleteRow:
		return "delete the row"
	}
	return dropEdit
}

// someWrite records a write as sent. All marks have one timestamp, so only the order of writes decides which the table has.
func (s *streamed) someWrite(r *rand.Rand, row string) (op *streamOp, mutations []tern.Mutation) {
	op = &streamOp{rows: keys.Single([]byte(row)), sent: s.tick()}
	add := func(m tern.Mutation, e tern.Edit) {
		mutations, op.edits = append(mutations, m), append(op.edits, describe(e))
	}
	put := func(family string, qualifier []byte, ts tern.Timestamp, value []byte) {
		add(tern.Put(family, qualifier, ts, value), tern.Edit{Kind: tern.EditPut, Family: family, Qualifier: qualifier, Timestamp: ts, Value: value})
	}
	for range r.IntN(3) {
		family, qualifier, ts := pick(r, []string{"f", "g"}), []byte{'p' + byte(r.IntN(2))}, tern.Timestamp(1000*r.IntN(4))
		switch value := fmt.Append(nil, op.sent); r.IntN(16) {
		case 0:
			add(tern.DeleteRow(), tern.Edit{Kind: tern.EditDeleteRow})
		case 1:
			add(tern.DeleteFamily(family), tern.Edit{Kind: tern.EditDeleteFamily, Family: family})
		case 2, 3:
			add(tern.DeleteVersions(family, qualifier, ts, ts+2000),
				tern.Edit{Kind: tern.EditDeleteVersions, Family: family, Qualifier: qualifier, Timestamp: ts, Until: ts + 2000})
		case 4:
			for range 500 { // So that logs roll, and a backlog has several pages.
				value = fmt.Appendf(value, "%x", r.Uint64())
			}
			fallthrough
		default:
			put(family, qualifier, ts, value)
		}
	}
	if r.IntN(8) == 0 {
		add(tern.Add("sum", nil, 1000, 1), tern.Edit{Kind: tern.EditPut, Family: "sum", Timestamp: 1000})
	}
	put("mark", nil, 1000, fmt.Append(nil, op.sent))
	s.locked(func() { s.writes[op.edits[len(op.edits)-1]] = op })
	return op, mutations
}

func (s *streamed) settle(op *streamOp, what string, outcome error) {
	now := s.tick()
	s.locked(func() { op.returned, op.outcome = now, outcome })
	switch {
	case outcome == nil:
		s.happened.add(what+": acknowledged", 1)
	case errors.Is(outcome, tern.ErrRefused):
		s.happened.add(what+": refused", 1)
	default:
		s.happened.add(what+": unknown", 1)
	}
}

// write sends one batch, or one conditional write.
func (s *streamed) write(ctx context.Context, table *tern.Table, r *rand.Rand) {
	if r.IntN(6) == 0 {
		row := pick(r, streamedRows)
		op, mutations := s.someWrite(r, row)
		_, err := table.CheckAndMutate(ctx, []byte(row), tern.InFamily("f"), mutations, mutations)
		s.settle(op, "streamed write", err)
		return
	}
	var batch tern.Batch
	var ops []*streamOp
	for range 1 + r.IntN(4) {
		row := pick(r, streamedRows)
		op, mutations := s.someWrite(r, row)
		batch.Add([]byte(row), mutations...)
		ops = append(ops, op)
	}
	err := table.Write(ctx, &batch)
	each, differ := errors.AsType[*tern.BatchError](err)
	for i, op := range ops {
		if differ {
			err = each.Errors[i]
		}
		s.settle(op, "streamed write", err)
	}
}

// writer returns a task that writes through a client of its own.
func (s *streamed) writer(r *rand.Rand) func(context.Context) {
	table := s.newClient()
	return func(ctx context.Context) {
		for backoff.Sleep(ctx, between(r, 0, 150*time.Millisecond)) == nil {
			ctx, cancel := context.WithTimeout(ctx, someTimeout(r))
			s.write(ctx, table, r)
			cancel()
		}
	}
}

func (s *streamed) drop(ctx context.Context, rows keys.Range) error {
	op := &streamOp{rows: rows, sent: s.tick()}
	s.locked(func() { s.drops = append(s.drops, op) })
	err := s.admin.DropRows(ctx, streamedTable, tern.Range(rows.Start, rows.End))
	s.settle(op, "streamed drop", err)
	return err
}

// rowChange is a change as far as it concerns one row.
type rowChange struct {
	row   string
	stamp tern.Timestamp
	edits []tern.Edit
}

// streamReader keeps all that it has read, and can go back to any bookmark that it has had.
type streamReader struct {
	*streamed
	name    string
	table   *tern.Table
	changes []rowChange
	marks   []readerMark
	expired bool // It has rightly been told that it is too late.
}

type readerMark struct {
	text    []byte
	changes int
}

func (s *streamed) newReader(name string) *streamReader {
	return &streamReader{streamed: s, name: name, table: s.newClient()}
}

// read goes on from the last bookmark, for up to so many pages.
func (r *streamReader) read(ctx context.Context, pages int, options ...tern.ChangesOption) error {
	var from tern.Bookmark
	if n := len(r.marks); n > 0 {
		if err := from.UnmarshalText(r.marks[n-1].text); err != nil {
			r.t.Errorf("%s: %v", r.name, err)
		}
	}
	for page, err := range r.table.Changes(ctx, from, options...) {
		if err != nil {
			r.judge(err)
			return err
		}
		for change := range page.All() {
			r.take(change)
		}
		text, _ := page.Bookmark.MarshalText()
		r.marks = append(r.marks, readerMark{text, len(r.changes)})
		if pages--; pages == 0 {
			return errors.New("it has had enough for now")
		}
	}
	return nil
}

func (r *streamReader) judge(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if errors.Is(err, tern.ErrChangesLost) && r.record.Now() > r.keep {
		r.expired = true
	} else if errors.Is(err, tern.ErrRefused) && !errors.Is(err, tern.ErrUnavailable) {
		r.t.Errorf("at %v, %s was refused: %v", r.record.Now(), r.name, err)
	}
}

func (r *streamReader) take(c tern.RowChange) {
	if c.Edits[0].Kind != tern.EditDropRows {
		r.changes = append(r.changes, rowChange{string(c.Key), c.Stamp, slices.Clone(c.Edits)})
		return
	}
	for _, row := range streamedRows {
		if (keys.Range{Start: c.Key, End: c.Edits[0].End}).Contains([]byte(row)) {
			r.changes = append(r.changes, rowChange{row, c.Stamp, slices.Clone(c.Edits)})
		}
	}
}

// follow reads until ctx ends.
func (r *streamReader) follow(ctx context.Context) {
	for !r.expired && backoff.Sleep(ctx, 100*time.Millisecond) == nil {
		_ = r.read(ctx, -1)
	}
}

// wander is follow for a reader that keeps stopping, and forgetting what it has read since some bookmark.
func (r *streamReader) wander(ctx context.Context, dice *rand.Rand) {
	for !r.expired && backoff.Sleep(ctx, between(dice, 0, 2*time.Second)) == nil {
		if len(r.marks) > 0 && dice.IntN(2) == 0 {
			r.marks = r.marks[:1+dice.IntN(len(r.marks))]
			r.changes = r.changes[:r.marks[len(r.marks)-1].changes]
			r.happened.add("a reader went back", 1)
		}
		ctx, cancel := context.WithTimeout(ctx, someTimeout(dice))
		if dice.IntN(2) == 0 {
			_ = r.read(ctx, 2+dice.IntN(4))
		} else if r.catchUp(ctx) == nil {
			r.happened.add("a reader caught up", 1)
		}
		cancel()
	}
}

// catchUp reads until now, and then requires all that had been acknowledged.
func (r *streamReader) catchUp(ctx context.Context) error {
	began := r.tick()
	err := r.read(ctx, -1, tern.UntilNow())
	if err == nil {
		r.check(began)
	}
	return err
}

// check compares what has been read with the model. It must have all that was acknowledged before some moment.
func (r *streamReader) check(before int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	due := func(op *streamOp) bool { return op.acknowledged() && op.sent > r.since && op.returned < before }
	seen := map[*streamOp]bool{}
	for _, row := range streamedRows {
		ops, err := r.opsOf(row)
		if err == nil {
			err = r.checkOrder(row, ops, due)
		}
		if err != nil {
			r.t.Errorf("at %v, %s, row %s: %v", r.record.Now(), r.name, row, err)
			return
		}
		for _, op := range ops {
			if op != nil && (seen[op] || op.refused()) {
				r.t.Errorf("at %v, %s, row %s: write %d has come twice, or was refused: %v", r.record.Now(), r.name, row, op.sent, op.outcome)
			}
			seen[op] = true
		}
	}
	for _, op := range r.writes {
		if due(op) && !seen[op] {
			r.t.Errorf("at %v, %s lacks write %d to row %s, which was acknowledged", r.record.Now(), r.name, op.sent, op.rows.Start)
			return
		}
	}
}

// opsOf returns the writes that a row's changes are made of, with nil for each drop.
func (r *streamReader) opsOf(row string) (ops []*streamOp, _ error) {
	var last tern.Timestamp
	together := 0 // The first of the ops that have that stamp.
	for _, c := range r.changes {
		if c.row != row {
			continue
		}
		if c.stamp < last {
			return nil, fmt.Errorf("the stamp %d comes after %d", c.stamp, last)
		} else if c.stamp > last {
			last, together = c.stamp, len(ops)
		}
		var edits []string
		for _, e := range c.edits {
			edit := describe(e)
			if edit == dropEdit {
				ops = append(ops, nil)
				continue
			}
			if edits = append(edits, edit); !strings.HasPrefix(edit, markPrefix) {
				continue
			}
			op := r.writes[edit]
			if op == nil || string(op.rows.Start) != row || !slices.Equal(op.edits, edits) {
				return nil, fmt.Errorf("nobody has sent %q, but %+v", edits, op)
			}
			ops, edits = append(ops, op), nil
		}
		if len(edits) > 0 {
			return nil, fmt.Errorf("a change ends within a write: %q", edits)
		}
		if !mayShareAStamp(ops[together:]) {
			return nil, fmt.Errorf("the stamp %d is shared by changes that were not made together", last)
		}
	}
	return ops, nil
}

// mayShareAStamp reports whether some ops can have been in one record: all are drops, or all are writes that were under way at once.
func mayShareAStamp(ops []*streamOp) bool {
	for _, a := range ops {
		for _, b := range ops {
			if (a == nil) != (b == nil) || a != nil && a.precedes(b) {
				return false
			}
		}
	}
	return true
}

// checkOrder requires that nothing comes after what was sent only once it had been acknowledged.
// A drop cannot be told from another, so each in the stream must fit some call, and each call that is due must fit some drop.
func (r *streamReader) checkOrder(row string, ops []*streamOp, due func(*streamOp) bool) error {
	latest := new(streamOp)
	fitted := map[*streamOp]bool{}
	for i, op := range ops {
		if op != nil {
			if op.precedes(latest) {
				return fmt.Errorf("write %d comes after write %d, which was sent once it had been acknowledged", op.sent, latest.sent)
			}
			if op.sent > latest.sent {
				latest = op
			}
			continue
		}
		explained := false
		for _, drop := range r.drops {
			early := slices.ContainsFunc(ops[i:], func(later *streamOp) bool { return later != nil && later.precedes(drop) })
			if drop.rows.Contains([]byte(row)) && !drop.refused() && !drop.precedes(latest) && !early {
				fitted[drop], explained = true, true
			}
		}
		if !explained {
			return fmt.Errorf("no call explains the drop after write %d", latest.sent)
		}
	}
	for _, drop := range r.drops {
		if due(drop) && drop.rows.Contains([]byte(row)) && !fitted[drop] {
			return fmt.Errorf("drop %d was acknowledged, and is not in its place", drop.sent)
		}
	}
	return nil
}

// byRow returns what two readers must agree on.
func (r *streamReader) byRow() map[string]string {
	rows := map[string][]byte{}
	for _, c := range r.changes {
		rows[c.row] = fmt.Append(rows[c.row], c.stamp, ":")
		for _, e := range c.edits {
			rows[c.row] = fmt.Appendln(rows[c.row], describe(e))
		}
	}
	texts := map[string]string{}
	for row, text := range rows {
		texts[row] = string(text)
	}
	return texts
}

type streamedCell struct {
	row, family, qualifier string
	timestamp              tern.Timestamp
}

// fold applies what has been read to some cells.
func (r *streamReader) fold(cells map[streamedCell]string) {
	for _, c := range r.changes {
		for _, e := range c.edits {
			if e.Kind == tern.EditPut {
				cells[streamedCell{c.row, e.Family, string(e.Qualifier), e.Timestamp}] = string(e.Value)
				continue
			}
			maps.DeleteFunc(cells, func(at streamedCell, _ string) bool {
				inVersions := at.qualifier == string(e.Qualifier) && at.timestamp >= e.Timestamp && at.timestamp < e.Until
				return at.row == c.row && (e.Family == "" || at.family == e.Family && (e.Kind == tern.EditDeleteFamily || inVersions))
			})
		}
	}
}

func (s *streamed) scan(ctx context.Context) (map[streamedCell]string, error) {
	cells := map[streamedCell]string{}
	for row, err := range s.admin.Table(streamedTable).Scan(ctx, tern.All()) {
		if err != nil {
			return nil, err
		}
		for _, c := range row.Cells {
			cells[streamedCell{string(row.Key), c.Family, string(c.Qualifier), c.Timestamp}] = string(c.Value)
		}
	}
	return cells, nil
}

// requireFold requires that what has been read makes the table of some cells. Nobody may be writing.
func (r *streamReader) requireFold(cells map[streamedCell]string) {
	table, err := r.scan(r.within(serviceLimit))
	r.must(err)
	r.fold(cells)
	for _, at := range slices.Concat(slices.Collect(maps.Keys(table)), slices.Collect(maps.Keys(cells))) {
		if table[at] != cells[at] {
			r.must(fmt.Errorf("%s: at %+v the table has %.24q, and the stream gives %.24q", r.name, at, table[at], cells[at]))
		}
	}
}

// awaitAll has a reader catch up, which it must in the time that service may take. It reports false if its bookmark has expired.
func (r *streamReader) awaitAll() bool {
	r.eventually(serviceLimit, func(ctx context.Context) error {
		if err := r.catchUp(ctx); !r.expired {
			return err
		}
		return nil
	})
	return !r.expired
}

// verifyStream requires that the readers get all, agree, and fold to the table, which was empty when the stream began.
func (s *streamed) verifyStream(readers ...*streamReader) {
	for _, r := range readers {
		if !r.awaitAll() {
			s.happened.add("a reader was too late", 1)
			continue
		}
		r.requireFold(map[streamedCell]string{})
		if !readers[0].expired && !maps.Equal(r.byRow(), readers[0].byRow()) {
			s.t.Errorf("%s and %s have read different changes", r.name, readers[0].name)
		}
		s.happened.add("changes read", len(r.changes))
	}
}
