package locate

import (
	"slices"
	"sort"

	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

// reassignment is a wire.Reassignment. It is applied to each entry when that is next wanted: a zone has 400,000, and a batch needs 300.
type reassignment struct {
	keys   keys.Range
	to     uint32
	at     moment
	before moment // It says nothing of an entry that was looked up since.
}

// Reassigned takes in where the tablets of dead servers have gone, oldest first.
func (m *Map) Reassigned(all []wire.Reassignment) {
	now := m.directory.clock.now()
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, r := range all {
		if r.Table != m.table || r.Range.Empty() || r.To == "" || r.Age < 0 || r.Margin < 0 {
			continue
		}
		from, at := m.directory.ServerAt(r.From), now-moment(r.Age)
		before := at - moment(r.Margin)
		for was := from.doubted.Load(); was < int64(before) && !from.doubted.CompareAndSwap(was, int64(before)); {
			was = from.doubted.Load()
		}
		if m.reassigned == nil {
			m.reassigned = map[uint32][]reassignment{}
		}
		list := m.reassigned[from.number]
		first := firstEndingAfter(list, r.Range.Start)
		end := first
		for end < len(list) && list[end].keys.Overlaps(r.Range) {
			end++
		}
		m.reassigned[from.number] = slices.Replace(list, first, end, reassignment{r.Range, m.numberOf(m.directory.ServerAt(r.To)), at, before})
	}
}

func firstEndingAfter(list []reassignment, key []byte) int {
	return sort.Search(len(list), func(i int) bool { return keys.Below(key, list[i].keys.End) })
}

// Follow applies the reassignments to the tablets of some rows that Route was unsure of. It reports whether that has changed any, and makes no call.
func (m *Map) Follow(unsure []int, row func(i int) []byte) bool {
	return m.follow(len(unsure), func(i int) Place { return Place{Key: row(unsure[i])} })
}

func (m *Map) follow(places int, place func(i int) Place) (changed bool) {
	m.mu.RLock()
	first := 0
	for ; len(m.reassigned) > 0 && first < places && m.reassignmentOf(m.tree.findPlace(place(first))) == nil; first++ {
	}
	none := len(m.reassigned) == 0 || first == places
	if m.mu.RUnlock(); none { // Every batch that waits comes here.
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := first; i < places; i++ {
		s := m.tree.findPlace(place(i))
		for r := m.reassignmentOf(s); r != nil; r = m.reassignmentOf(s) { // The next owner may have died too.
			e := m.tree.at(s)
			e.update(r.to, e.epoch, r.at) // With its old epoch, so that any answer of the catalog replaces it.
		}
	}
	return true
}

// reassignmentOf returns one that is later than what an entry says, or nil. It needs m.mu.
func (m *Map) reassignmentOf(s spot) *reassignment {
	e, start := m.tree.at(s), m.tree.start(s)
	list := m.reassigned[e.server]
	if i := firstEndingAfter(list, start); i < len(list) && list[i].keys.Contains(start) && max(e.checked, -e.checked) < list[i].before {
		return &list[i]
	}
	return nil
}
