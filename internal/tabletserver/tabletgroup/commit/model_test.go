package commit

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/errs"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/cluster/replay"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/late"
)

// modelAttempt is what its sender knows of an attempt.
type modelAttempt struct {
	terms     *late.Validity
	ends      time.Duration
	cancelled bool
	renewable bool
}

// modelChange is a record or a drop that was accepted.
type modelChange struct {
	table    ids.Table
	rows     keys.Set
	attempts []*modelAttempt
	position ids.Position // Zero for a drop.
	record   *Record      // Nil for a drop, and once it is released.
	ended    bool         // Of a drop.
}

// model keeps every change, and looks at them all for each read.
type model struct {
	*rig
	random   *rand.Rand
	attempts []*modelAttempt
	changes  []*modelChange
	logged   [][]byte
	arrived  uint64
	endDrops [modelTables * 2]func() // For each half of each table.

	refused, waited, spared int
}

const modelTables = 2

func TestCommitsAndReadsAgreeWithAModel(t *testing.T) {
	random := testkit.Rand(t)
	var refused, waited, spared int
	for range 100 {
		synctest.Test(t, func(t *testing.T) {
			m := &model{rig: newRig(t), random: random}
			steps := []func(){
				m.commitDirect, m.commitDirect, m.commitDirect, m.commitShared, m.drop, m.cancelOne, m.renew, m.release,
				m.read, m.read, m.read, m.pass, m.syncSome, m.arrive,
			}
			for range 600 {
				steps[random.IntN(len(steps))]()
			}
			m.finish()
			refused, waited, spared = refused+m.refused, waited+m.waited, spared+m.spared
		})
	}
	if min(refused, waited, spared) < 500 {
		t.Errorf("only %d refusals, %d reads that waited, and %d that passed an abandoned change", refused, waited, spared)
	}
}

func (m *model) key() string {
	return string([]byte{'a' + byte(m.random.IntN(10)), 'a' + byte(m.random.IntN(10))}[:1+m.random.IntN(2)])
}

func (m *model) someRange() keys.Range {
	switch a, b := []byte(m.key()), []byte(m.key()); m.random.IntN(8) {
	case 0:
		return keys.Range{Start: a}
	case 1:
		return keys.Range{End: a}
	case 2, 3:
		return keys.Range{Start: a, End: b} // Half of these are empty.
	case 4:
		return keys.Prefix(a)
	default:
		return keys.Single(a)
	}
}

func (m *model) table() ids.Table { return ids.Table(1 + m.random.IntN(modelTables)) }

func (m *model) someRows() (rows []string) {
	for range 1 + m.random.IntN(4) {
		rows = append(rows, m.key())
	}
	return rows
}

func (m *model) recent() *modelAttempt {
	return m.attempts[max(len(m.attempts)-1-m.random.IntN(12), 0)]
}

// attempt returns a new one, or now and then an earlier one, which may have ended.
func (m *model) attempt(renewable bool) *modelAttempt {
	if len(m.attempts) > 0 && m.random.IntN(4) == 0 {
		if a := m.recent(); a.renewable == renewable {
			return a
		}
	}
	a := &modelAttempt{terms: m.terms(time.Duration(1+m.random.IntN(15)) * 100 * time.Millisecond), renewable: renewable}
	if a.ends = a.terms.Name.Until; renewable {
		m.guard.Follow(a.terms)
	}
	m.attempts = append(m.attempts, a)
	return a
}

func (m *model) givenUp(a *modelAttempt) bool { return a.cancelled || a.ends <= m.guard.Elapsed() }
func (m *model) refuses(a *modelAttempt) bool {
	return m.givenUp(a) || a.terms.AssignmentEpoch < m.arrived
}

// note checks the outcome of a commit.
func (m *model) note(rec *Record, rows []string, tablets *fakeTablets, attempts []*modelAttempt, position ids.Position, accepted bool) {
	var want ids.Position
	if accepted {
		header := replay.Record{Table: rec.Table, Now: tablets.timestamp}
		m.logged = append(m.logged, append(header.AppendHeader(nil), rec.Encoded...))
		want = ids.Position(len(m.logged))
		var ranges []keys.Range
		for _, row := range rows {
			ranges = append(ranges, keys.Single([]byte(row)))
		}
		m.changes = append(m.changes, &modelChange{table: rec.Table, rows: keys.NewSet(ranges...), attempts: attempts, position: want, record: rec})
	} else if m.refused++; !m.Release(rec) {
		m.t.Fatal("a refused record is kept")
	}
	if position != want || tablets.applied != want || m.log.last != ids.Position(len(m.logged)) {
		m.t.Fatalf("a record got position %d and was applied at %d, in a log of %d: want %d", position, tablets.applied, m.log.last, want)
	}
}

func (m *model) tablets() *fakeTablets {
	return &fakeTablets{outdated: m.random.IntN(20) == 0, arrived: m.arrived, timestamp: m.random.Int64N(3) * 1000}
}

func (m *model) commitDirect() {
	rows, tablets := m.someRows(), m.tablets()
	rec, hashes := recordOf(m.table(), rows...)
	var attempts []*modelAttempt
	var attempt Attempt
	if m.random.IntN(10) > 0 {
		attempts = append(attempts, m.attempt(m.random.IntN(3) == 0))
		var err error
		attempt, err = m.Begin(m.t.Context(), attempts[0].terms, hashes, 0)
		testkit.Check(m.t, err)
		defer attempt.Turn.Leave()
	}
	position, err := m.Commit(rec, tablets, attempt, hashes)
	overdue := !tablets.outdated && slices.ContainsFunc(attempts, m.refuses)
	if errors.Is(err, ErrOutdated) != tablets.outdated || overdue != (late.Overdue(err) && errs.KindOf(err).Refused()) {
		m.t.Fatalf("a commit with outdated %t and overdue %t returned %v", tablets.outdated, overdue, err)
	}
	m.note(rec, rows, tablets, attempts, position, !tablets.outdated && !overdue)
}

func (m *model) commitShared() {
	table, shares := m.table(), &fakeShares{arrived: m.arrived}
	var attempts []*modelAttempt
	var rowsOf [][]string
	for range 1 + m.random.IntN(3) {
		a, rows := m.attempt(false), m.someRows()
		_, hashes := recordOf(table, rows...)
		t := a.terms
		shares.terms = append(shares.terms, &late.ShareValidity{BootID: t.BootID, AssignmentEpoch: t.AssignmentEpoch, Name: t.Name, Wanted: t.Wanted, Sender: t.Sender})
		shares.rows, attempts, rowsOf = append(shares.rows, hashes), append(attempts, a), append(rowsOf, rows)
	}
	for again := true; again; {
		var rows []string
		var left []*modelAttempt
		for i, a := range attempts {
			if shares.terms[i] != nil {
				rows, left = append(rows, rowsOf[i]...), append(left, a)
			}
		}
		if len(left) == 0 {
			break
		}
		rec, _ := recordOf(table, rows...)
		tablets := m.tablets()
		position, err := m.CommitShares(rec, tablets, shares, m.guard.Elapsed())
		if again = tablets.outdated || slices.ContainsFunc(left, m.refuses); again != errors.Is(err, ErrOutdated) {
			m.t.Fatalf("shares that must be gathered again (%t) returned %v", again, err)
		}
		m.note(rec, rows, tablets, left, position, !again)
	}
	for i, a := range attempts {
		testkit.Equal(m.t, "whether a share is refused", shares.terms[i] == nil, m.refuses(a))
	}
}

// drop begins or ends the drops of one of the tablets.
func (m *model) drop() {
	at := m.random.IntN(len(m.endDrops))
	if end := m.endDrops[at]; end != nil || m.random.IntN(3) > 0 {
		if m.endDrops[at] = nil; end != nil {
			end()
		}
		return
	}
	table, tablet := ids.Table(1+at/2), []keys.Range{{End: []byte("f")}, {Start: []byte("f")}}[at%2]
	var drops []Drop
	var changes []*modelChange
	for range 1 + m.random.IntN(4) {
		if a, rows := m.attempt(true), m.someRange().Intersect(tablet); !m.givenUp(a) {
			drops = append(drops, Drop{table, rows, a.terms})
			changes = append(changes, &modelChange{table: table, rows: keys.NewSet(rows), attempts: []*modelAttempt{a}})
		}
	}
	m.changes = append(m.changes, changes...)
	end := m.BeginDrops(drops)
	m.endDrops[at] = func() {
		end()
		for _, c := range changes {
			c.ended = true
		}
	}
}

func (m *model) cancelOne() {
	if len(m.attempts) == 0 {
		return
	}
	if a := m.recent(); a.ends == a.terms.Name.Until { // Work that is renewed is stopped by ceasing to renew it.
		m.cancel(a.terms)
		a.cancelled = true
	}
}

func (m *model) renew() {
	if len(m.attempts) == 0 {
		return
	}
	if a := m.recent(); a.renewable && !m.givenUp(a) {
		a.ends += time.Second
		testkit.Check(m.t, m.guard.Renew(&late.Validity{BootID: a.terms.BootID, Name: a.terms.Name, Stop: a.ends}))
	}
}

func (m *model) pass() { time.Sleep(time.Duration(m.random.IntN(5)) * 100 * time.Millisecond) }

func (m *model) syncSome() {
	if m.random.IntN(4) == 0 {
		m.log.sync(m.log.durable + ids.Position(m.random.IntN(int(m.log.last-m.log.durable)+1)))
	}
}

func (m *model) arrive() {
	if m.random.IntN(5) == 0 {
		m.arrived = m.guard.Arrive()
	}
}

// release ends the calls of some records, and uses their memory again where that is allowed.
func (m *model) release() {
	for _, c := range m.changes {
		if c.record == nil || m.random.IntN(3) > 0 {
			continue
		}
		free := m.Release(c.record)
		testkit.Equal(m.t, "whether a record is released", free, c.position <= m.log.durable)
		if free {
			c.record.Cells.Reset()
			*c.record = Record{}
		}
		c.record = nil
	}
}

func (m *model) read() {
	table, ranges := m.table(), []keys.Range{m.someRange(), m.someRange()}[:1+m.random.IntN(2)]
	var touched []keys.Range
	var through ids.Position
	abandoned := false
	for _, c := range m.changes {
		if c.ended || c.position != 0 && c.position <= m.log.durable || !slices.ContainsFunc(c.attempts, m.givenUp) {
			continue
		}
		abandoned = true
		for _, r := range ranges {
			if rows := c.rows.Intersect(r); c.table == table && len(rows) > 0 {
				touched, through = append(touched, rows...), max(through, c.position)
			}
		}
	}
	d, set := m.doubt(table, ranges...), keys.NewSet(touched...)
	if len(set) == 0 {
		if d != nil {
			m.t.Fatalf("a read of %v waits for %v", ranges, d.Rows)
		} else if abandoned {
			m.spared++
		}
		return
	}
	m.waited++
	if want := (keys.Range{Start: set[0].Start, End: set[len(set)-1].End}); d == nil || !d.Rows.Equal(want) || d.through != through || !m.waits(d) {
		m.t.Fatalf("a read of %v has the doubt %+v: want %v, through %d", ranges, d, want, through)
	}
}

// finish checks that the log is as the model has it, and that nothing is kept once all has ended.
func (m *model) finish() {
	if !slices.EqualFunc(m.log.records, m.logged, bytes.Equal) {
		m.t.Fatal("the log does not have exactly the accepted records, in order")
	}
	time.Sleep(time.Hour)
	d := m.doubt(1, keys.Range{})
	m.log.sync(m.log.last)
	for _, end := range m.endDrops {
		if end != nil {
			end()
		}
	}
	if d != nil && m.waits(d) || m.doubt(1, keys.Range{}) != nil {
		m.t.Fatal("a read waits though every change has ended")
	}
	if in := &m.inFlight; len(in.byEnd)+len(in.unnamed)+len(in.byName)+len(in.drops) > 0 || in.rows.root != nil || in.cancelled != (late.CancelFeed{}) {
		m.t.Fatal("something is kept though every change has ended")
	}
}
