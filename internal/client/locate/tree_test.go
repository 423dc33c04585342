package locate

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"testing"

	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/model/keys"
	"github.com/terntables/tern/internal/rpc/wire"
)

// awkwardKey draws keys that share prefixes, end in zeros and tie in their heads.
func awkwardKey(r *rand.Rand) []byte {
	key := []byte([]string{"", "a", "a long shared prefix/", "a long shared prefix/and more of it/"}[r.IntN(4)])
	for range 1 + r.IntN(10) {
		key = append(key, []byte{0, 1, 'a', 0xff}[r.IntN(4)])
	}
	return key
}

func locations(epoch uint64, addr func(i int) string, bounds [][]byte) []wire.Location {
	all := make([]wire.Location, len(bounds)-1)
	for i := range all {
		all[i] = wire.Location{Range: keys.Range{Start: bounds[i], End: bounds[i+1]}, Epoch: epoch, Owner: wire.Owner{Addr: addr(i)}}
	}
	return all
}

func TestMapAgreesWithTheLastAnswerAboutEachKey(t *testing.T) {
	r := testkit.Rand(t)
	m := NewMap(NewDirectory(nil, nil), 2)
	var answers [][]wire.Location
	for epoch := range uint64(30) {
		bounds := make([][]byte, 3000)
		for i := range bounds {
			bounds[i] = awkwardKey(r)
		}
		slices.SortFunc(bounds, bytes.Compare)
		bounds = slices.Concat([][]byte{nil}, slices.CompactFunc(bounds, bytes.Equal), [][]byte{nil})
		all := locations(epoch+1, func(i int) string { return fmt.Sprint(epoch, "/", i) }, bounds)
		from := max(0, r.IntN(len(all)+200)-200)
		answer := all[from:min(len(all), from+1+r.IntN(wire.MaxLocations))]
		m.install(answer, 1)
		answers = append(answers, answer)

		rows, servers := make([][]byte, 100), make([]*Server, 100)
		for i := range rows {
			rows[i] = awkwardKey(r)
		}
		unsure := m.Route(servers, func(i int) []byte { return rows[i] })
		for i, row := range rows {
			if want, ok := lastIntact(answers, Place{Key: row}); ok == slices.Contains(unsure, i) || ok && servers[i].Addr != want.Owner.Addr {
				t.Fatalf("row %q was routed to %v, want %v", row, servers[i], want)
			}
		}
		for range 300 {
			at := Place{Key: awkwardKey(r), Before: r.IntN(2) == 0}
			if r.IntN(2) == 0 {
				at.Key = bounds[r.IntN(len(bounds))]
			}
			got, sure := m.Cached(at)
			want, ok := lastIntact(answers, at)
			if !at.In(got.Range) || sure != ok || ok && (got.Server.Addr != want.Owner.Addr || !got.Range.Equal(want.Range)) {
				t.Fatalf("at %+v: got %v, %v; want %v, %v", at, got, sure, want, ok)
			}
		}
	}
}

// lastIntact returns the newest location of a place, unless a later answer cut it.
func lastIntact(answers [][]wire.Location, at Place) (wire.Location, bool) {
	span := func(a []wire.Location) keys.Range {
		return keys.Range{Start: a[0].Range.Start, End: a[len(a)-1].Range.End}
	}
	for i, answer := range slices.Backward(answers) {
		if at.In(span(answer)) {
			l := answer[sort.Search(len(answer), func(j int) bool { return at.In(keys.Range{End: answer[j].Range.End}) })]
			return l, !slices.ContainsFunc(answers[i+1:], func(later []wire.Location) bool { return span(later).Overlaps(l.Range) })
		}
	}
	return wire.Location{}, false
}

func TestALateAnswerDoesNotUndoANewerOne(t *testing.T) {
	m := NewMap(NewDirectory(nil, nil), 2)
	a, b, c, d := []byte("a"), []byte("b"), []byte("c"), []byte("d")
	m.install(locations(5, func(int) string { return "new" }, [][]byte{b, c}), 1)
	m.install(locations(4, func(int) string { return "old" }, [][]byte{nil, a, d, nil}), 1)
	for key, want := range map[string]string{"0": "old", "a": "", "b": "new", "c": "", "d": "old"} {
		got := ""
		if tablet, sure := m.Cached(Place{Key: []byte(key)}); sure {
			got = tablet.Server.Addr
		}
		if got != want {
			t.Errorf("key %q is at %q, want %q", key, got, want)
		}
	}
}

func evenBounds(tablets int) [][]byte {
	bounds := make([][]byte, tablets+1)
	for i := 1; i < tablets; i++ {
		bounds[i] = fmt.Appendf(nil, "%016d", i)
	}
	return bounds
}

func TestKnownTabletsTakeNewerOwnersAndNoOlder(t *testing.T) {
	m, bounds := NewMap(NewDirectory(nil, nil), 2), evenBounds(3*maxPageEntries)
	at := func(epoch uint64) []wire.Location {
		return locations(epoch, func(int) string { return fmt.Sprint(epoch) }, bounds)
	}
	m.install(at(1), 1)
	m.install(at(3)[500:600], 1)
	m.install(at(2)[400:], 1)
	for i, was := range at(1) {
		want := "2"
		if i < 400 {
			want = "1"
		} else if i >= 500 && i < 600 {
			want = "3"
		}
		if got, sure := m.Cached(Place{Key: was.Range.Start}); !sure || got.Server.Addr != want || !got.Range.Equal(was.Range) {
			t.Fatalf("tablet %d is %v at %s, want it at %s", i, got.Range, got.Server.Addr, want)
		}
	}
}

// BenchmarkRefresh is what a client does with the answer for one page, after a server's death.
func BenchmarkRefresh(b *testing.B) {
	m := NewMap(NewDirectory(nil, nil), 2)
	packed, _ := wire.Hints(locations(1, func(i int) string { return fmt.Sprint("127.0.0.1:", i%40) }, evenBounds(maxPageEntries))).MarshalBinary()
	for b.Loop() {
		room := wire.BorrowHints()
		testkit.Check(b, room.UnmarshalBinary(packed))
		m.install(*room, 1)
		room.GiveBack()
	}
}

func BenchmarkLearnAMillionTablets(b *testing.B) {
	answers := slices.Collect(slices.Chunk(locations(1, func(i int) string { return fmt.Sprint(i % 600) }, evenBounds(1_200_000)), wire.MaxLocations))
	for b.Loop() {
		m := NewMap(NewDirectory(nil, nil), 2)
		for _, answer := range slices.Backward(answers) {
			m.install(answer, 1)
		}
	}
}

func BenchmarkRoute(b *testing.B) {
	shapes := map[string]func(device, t uint64) []byte{
		"binary": func(d, t uint64) []byte {
			return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, d), t)
		},
		"text": func(d, t uint64) []byte { return fmt.Appendf(nil, "fleet/device-%09d/%d", d, t) },
	}
	for name, key := range shapes {
		for _, tablets := range []int{48, 6000, 1_200_000} {
			const devicesEach, batch, batches = 33, 1000, 500
			bounds := make([][]byte, tablets+1)
			for i := 1; i < tablets; i++ {
				bounds[i] = key(uint64(i*devicesEach), 0)
			}
			rows := make([][]byte, batch*batches)
			for i := range rows {
				rows[i] = key(testkit.Dice.Uint64N(uint64(tablets*devicesEach)), testkit.Dice.Uint64())
			}
			run := func(b *testing.B, route func(rows [][]byte)) {
				for i := 0; b.Loop(); i = (i + 1) % batches {
					route(rows[i*batch:][:batch])
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N)/batch, "ns/row")
			}
			b.Run(fmt.Sprint(name, "/", tablets, "/map"), func(b *testing.B) {
				before := heapBytes()
				m := NewMap(NewDirectory(nil, nil), 2)
				for some := range slices.Chunk(locations(1, func(i int) string { return fmt.Sprint(i % 600) }, bounds), wire.MaxLocations) {
					m.install(some, 1)
				}
				used, servers := heapBytes()-before, make([]*Server, batch)
				run(b, func(rows [][]byte) { m.Route(servers, func(i int) []byte { return rows[i] }) })
				b.ReportMetric(used/float64(tablets), "B/tablet")
			})
			b.Run(fmt.Sprint(name, "/", tablets, "/sorted-slice"), func(b *testing.B) {
				run(b, func(rows [][]byte) {
					for _, row := range rows {
						_, _ = slices.BinarySearchFunc(bounds[:tablets], row, bytes.Compare)
					}
				})
			})
		}
	}
}

func heapBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
