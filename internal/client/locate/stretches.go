package locate

import (
	"slices"
	"sort"

	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

// A dead server had tablets in every page, and every client needs their new owners at once. So a look-up for one page
// also names the other doubtful pages of its catalog tablet. The server answers for those that it has at hand, and whose bounds have not changed.

// addStretches has a flight ask about the doubtful pages within reach. It needs m.mu.
func (m *Map) addStretches(f *flight, request *wire.LocateRequest, ownPage int, reach keys.Range) {
	const around = wire.MaxStretches / 2
	first, last := m.tree.find(reach.Start).page, m.tree.findPlace(Place{Key: reach.End, Before: true}).page
	for i := max(first, ownPage-around); i <= min(last, ownPage+around); i++ {
		p := m.tree.pages[i]
		from := sort.Search(len(p.entries), func(e int) bool { return keys.Range{Start: reach.Start}.Contains(p.start(e)) })
		to := sort.Search(len(p.entries), func(e int) bool { return !keys.Below(p.start(e), reach.End) })
		if i == ownPage || !slices.ContainsFunc(p.entries[from:to], func(e entry) bool { return e.known && !m.trusted(&e) }) {
			continue
		}
		_, end := m.tree.after(spot{i, to - 1})
		s := wire.Stretch{Start: p.start(from), Tablets: to - from, Ends: wire.HashEnd(end)}
		for e := from + 1; e < to; e++ {
			s.Ends += wire.HashEnd(p.start(e))
		}
		if len(f.stretches) == 0 {
			f.mayCover.Start = s.Start
		}
		request.Stretches, f.stretches, f.mayCover.End = append(request.Stretches, s), append(f.stretches, p.entries[from:to]), end
	}
}

// installTenures needs m.mu. A page that has been rebuilt meanwhile has other entries, and stays in doubt.
func (m *Map) installTenures(f *flight, reply *wire.LocateReply, checked moment) {
	numbers := make([]uint32, len(reply.Addrs)) // The list may have dead servers that no tablet names.
	for i, tenures := range reply.Tenures[:min(len(reply.Tenures), len(f.stretches))] {
		for at, t := range tenures.All() {
			if at == len(f.stretches[i]) || t.Owner >= uint64(len(numbers)) {
				break
			}
			if addr := reply.Addrs[t.Owner]; numbers[t.Owner] == 0 && addr != "" {
				numbers[t.Owner] = m.numberOf(m.directory.ServerAt(addr))
			}
			f.stretches[i][at].update(numbers[t.Owner], t.Epoch, checked)
		}
	}
}
