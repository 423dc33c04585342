package replica

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/block"
	"github.com/terntables/tern/internal/model/cell"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/model/schema"
	"github.com/terntables/tern/internal/model/stream"
)

type place struct {
	row, family, qualifier string
	timestamp              int64
}

// model is a table whose columns keep two versions, and forget others at once.
type model map[place]string

func (m model) apply(c cell.Cell) {
	at := place{string(c.Row), string(c.Family), string(c.Qualifier), c.Timestamp}
	from, until := c.Deleted()
	if c.Kind == cell.Put || c.Kind == cell.Add {
		m[at] += string(c.Value) // So an addition to a total that has not been deleted shows.
		if c.Kind == cell.Put {
			m[at] = string(c.Value)
		}
		if versions := m.versions(at); len(versions) > 2 {
			at.timestamp = versions[0]
			delete(m, at)
		}
		return
	}
	maps.DeleteFunc(m, func(p place, _ string) bool {
		inColumn := c.Kind == cell.DeleteFamily || p.qualifier == at.qualifier && from <= p.timestamp && p.timestamp < until
		return p.row == at.row && (c.Kind == cell.DeleteRow || p.family == at.family && inColumn)
	})
}

// versions returns those of a column, oldest first.
func (m model) versions(of place) (timestamps []int64) {
	for p := range m {
		if of.timestamp = p.timestamp; p == of {
			timestamps = append(timestamps, p.timestamp)
		}
	}
	slices.Sort(timestamps)
	return timestamps
}

func (m model) drop(rows keys.Set) {
	maps.DeleteFunc(m, func(p place, _ string) bool { return rows.Contains([]byte(p.row)) })
}

// change makes a random one, and returns it as a server logs it.
func (m model) change(value string) stream.Change {
	row := []byte{'a' + byte(testkit.N(3))}
	if testkit.N(30) == 0 {
		rows := keys.Range{Start: row, End: []byte{row[0] + 1 + byte(testkit.N(2))}}
		m.drop(keys.Set{rows})
		return stream.Change{Dropped: &rows}
	}
	cells := new(block.Block)
	add := func(c cell.Cell) { m.apply(c); cells.Add(&c) }
	for range 1 + testkit.N(3) {
		family, qualifier, ts := []byte{'f' + byte(testkit.N(2))}, []byte{'p' + byte(testkit.N(2))}, testkit.N[int64](6)
		switch dice := testkit.N(40); {
		case dice < 1:
			add(cell.Cell{Row: row, Kind: cell.DeleteRow})
		case dice < 2:
			add(cell.Cell{Row: row, Family: family, Kind: cell.DeleteFamily})
		case dice < 12:
			if ts > 0 { // As in tablet.View.Prepare.
				live := append(m.versions(place{string(row), string(family), string(qualifier), 0}), cell.Forever)
				add(cell.Deletion(row, family, qualifier, 0, live[0]))
			}
			add(cell.Deletion(row, family, qualifier, ts, ts+testkit.N[int64](3)))
		default:
			add(cell.Cell{Row: row, Family: family, Qualifier: qualifier, Timestamp: ts, Value: []byte(value), Kind: cell.Put})
		}
	}
	return stream.Change{Cells: block.Span{Block: cells, To: cells.Len()}}
}

func TestANetEffectLeavesWhatItsChangesDoHoweverOftenItIsApplied(t *testing.T) {
	testkit.Seed(t)
	v := versions{families: schema.Families{{Name: "f"}, {Name: "g", Aggregate: schema.Sum}}}
	source, replica := model{}, model{}
	for window := range 3000 {
		var changes []stream.Change
		for i := range testkit.N(12) {
			changes = append(changes, source.change(fmt.Sprint(window, ".", i)))
		}
		e := effectOf(slices.Values(changes), v)
		replica.drop(e.dropped)
		for attempt := range 2 {
			rows := map[string]bool{}
			for _, b := range e.writes {
				at := 0
				for _, n := range b.entries {
					row := string(b.cells.Row(at))
					testkit.Equal(t, "a row has two entries", rows[row], false)
					for rows[row] = true; n > 0; n, at = n-1, at+1 {
						var c cell.Cell
						b.cells.Cell(at, &c)
						replica.apply(c)
					}
				}
			}
			if !maps.Equal(source, replica) {
				t.Fatalf("after attempt %d at window %d, the source has %v and the replica %v", attempt+1, window, source, replica)
			}
		}
	}
}

// B1060. The replica has lost the old cells of one family. The source is scanned for them at any moment of the next few windows.
func TestRescuedCellsLeaveAReplicaAsItsSourceIsWheneverTheyWereRead(t *testing.T) {
	testkit.Seed(t)
	v := versions{families: schema.Families{{Name: "f"}, {Name: "g", Aggregate: schema.Sum}}}
	source, rescued := model{}, 0
	for round := range 3000 {
		r := &rescue{family: v.families[round%2].Name, until: 4, rows: map[string][]block.Span{}}
		isOld := func(p place, _ string) bool { return p.family == r.family && p.timestamp < r.until }
		replica := maps.Clone(source)
		maps.DeleteFunc(replica, isOld)
		write := func(batches []*batch) {
			for _, b := range batches {
				for i := range b.cells.Len() {
					var c cell.Cell
					b.cells.Cell(i, &c)
					replica.apply(c)
				}
			}
		}
		var changes []stream.Change
		for i, scanAt := 0, testkit.N(8); i < 8; i++ {
			for p, value := range source {
				if b := (&batch{entries: []int{1}}); i == scanAt && isOld(p, value) {
					c := cell.Cell{Row: []byte(p.row), Family: []byte(p.family), Qualifier: []byte(p.qualifier), Timestamp: p.timestamp, Kind: cell.Put}
					c.Value = []byte(value)
					b.cells.Add(&c)
					testkit.Check(t, r.keep(t.Context(), b))
				}
			}
			changes = append(changes, source.change(fmt.Sprint(round, ".", i)))
		}
		for window := range slices.Chunk(changes, 1+testkit.N(4)) {
			e := effectOf(slices.Values(window), v)
			r.follow(&e)
			replica.drop(e.dropped)
			write(e.writes)
		}
		left := r.writes(v.families)
		if write(left); !maps.Equal(source, replica) {
			t.Fatalf("after round %d, the source has %v and the replica %v", round, source, replica)
		}
		rescued += len(left)
	}
	testkit.Equal(t, "many rounds rescued some cell", rescued > 1000, true)
}

// B1017. Each total is deleted and added, so the row takes more mutations than any other client may send.
func TestBugALargeWriteToOneRowStaysOneWrite(t *testing.T) {
	cells := new(block.Block)
	for i := range cell.MaxMutations {
		cells.Add(&cell.Cell{Row: []byte("a"), Family: []byte("g"), Timestamp: int64(i), Value: make([]byte, 8), Kind: cell.Put})
	}
	changes := []stream.Change{{Cells: block.Span{Block: cells, To: cells.Len()}}}
	e := effectOf(slices.Values(changes), versions{families: schema.Families{{Name: "g", Aggregate: schema.Sum}}})
	testkit.Equal(t, "the entries", fmt.Sprint(len(e.writes), e.writes[0].entries), fmt.Sprint(1, []int{2 * cell.MaxMutations}))
}
