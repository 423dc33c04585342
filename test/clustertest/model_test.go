package clustertest_test

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/clustertest"
)

const (
	modelRows  = 40
	modelSteps = 1200 / shrink
	// counters is the family of increments. The server chooses its timestamps.
	counters = "n"
)

type place struct {
	family, qualifier string
	ts                tern.Timestamp
}

func comparePlaces(a, b place) int {
	return cmp.Or(cmp.Compare(a.family, b.family), cmp.Compare(a.qualifier, b.qualifier), cmp.Compare(b.ts, a.ts))
}

// model is a table as a map, which applies version limits after every change.
type model struct {
	*rig
	rand       *rand.Rand
	limits     map[string]int // By family; zero keeps every version.
	rows       [modelRows]map[place]string
	aggregates map[string]tern.Aggregate // By family. Such a one is added to, not set.
}

func (m *model) table() *tern.Table { return m.client.Table("model") }

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

func (m *model) expire(row int) {
	var last place
	rank := 0
	for _, p := range slices.SortedFunc(maps.Keys(m.rows[row]), comparePlaces) {
		if rank++; p.family != last.family || p.qualifier != last.qualifier {
			rank = 0
		}
		if last = p; m.limits[p.family] > 0 && rank >= m.limits[p.family] {
			delete(m.rows[row], p)
		}
	}
}

// mutations returns some random ones, and what they do to the model.
func (m *model) mutations(row int) (list []tern.Mutation, apply func()) {
	var effects []func()
	remove := func(mutation tern.Mutation, gone func(place) bool) {
		list = append(list, mutation)
		effects = append(effects, func() { maps.DeleteFunc(m.rows[row], func(p place, _ string) bool { return gone(p) }) })
	}
	for range 1 + m.rand.IntN(4) {
		at := place{pick(m.rand, "a", "b"), pick(m.rand, "", "q"), tern.Timestamp(m.rand.IntN(6))}
		column := func(p place) bool { return p.family == at.family && p.qualifier == at.qualifier }
		switch n := m.rand.IntN(40); {
		case n == 0:
			remove(tern.DeleteRow(), func(place) bool { return true })
		case n == 1:
			remove(tern.DeleteFamily(at.family), func(p place) bool { return p.family == at.family })
		case n < 4:
			remove(tern.DeleteColumn(at.family, []byte(at.qualifier)), column)
		case n < 10:
			until := at.ts + 1 + tern.Timestamp(m.rand.IntN(3))
			remove(tern.DeleteVersions(at.family, []byte(at.qualifier), at.ts, until),
				func(p place) bool { return column(p) && at.ts <= p.ts && p.ts < until })
		case m.aggregates[at.family] != 0:
			n := m.rand.Int64N(2000) - 1000
			list = append(list, tern.Add(at.family, []byte(at.qualifier), at.ts, n))
			effects = append(effects, func() { m.add(row, at, n); m.expire(row) })
		default:
			value := fmt.Sprint(m.rand.Uint32())
			list = append(list, tern.Put(at.family, []byte(at.qualifier), at.ts, []byte(value)))
			effects = append(effects, func() { m.rows[row][at] = value; m.expire(row) })
		}
	}
	return list, func() {
		for _, effect := range effects {
			effect()
		}
	}
}

func (m *model) add(row int, at place, n int64) {
	if old, ok := m.rows[row][at]; ok {
		have := int64(binary.BigEndian.Uint64([]byte(old)))
		n = map[tern.Aggregate]int64{tern.Sum: have + n, tern.Min: min(have, n), tern.Max: max(have, n)}[m.aggregates[at.family]]
	}
	m.rows[row][at] = string(binary.BigEndian.AppendUint64(nil, uint64(n)))
}

func (m *model) write() {
	var b tern.Batch
	for range 1 + m.rand.IntN(8) {
		row := m.rand.IntN(modelRows)
		list, apply := m.mutations(row)
		b.Add(key(row), list...)
		apply()
	}
	m.must(m.table().Write(m.ctx, &b))
}

func (m *model) increment(row int) {
	at, by := place{family: counters}, m.rand.Int64N(100)-50
	want := by
	if old, ok := m.rows[row][at]; ok {
		want += int64(binary.BigEndian.Uint64([]byte(old)))
	}
	m.rows[row][at] = string(binary.BigEndian.AppendUint64(nil, uint64(want)))
	if got, err := m.table().Increment(m.ctx, key(row), counters, nil, by); err != nil || got != want {
		m.t.Fatalf("incrementing row %d gave %d, %v; want %d", row, got, err, want)
	}
}

func (m *model) checkAndMutate(row int) {
	want := false
	for p := range m.rows[row] {
		want = want || p.family == "a" && p.qualifier == "q"
	}
	then, applyThen := m.mutations(row)
	otherwise, applyOtherwise := m.mutations(row)
	if got, err := m.table().CheckAndMutate(m.ctx, key(row), tern.Column("a", []byte("q")), then, otherwise); err != nil || got != want {
		m.t.Fatalf("checking row %d gave %t, %v; want %t", row, got, err, want)
	}
	map[bool]func(){true: applyThen, false: applyOtherwise}[want]()
}

func (m *model) alter() {
	family, limit := pick(m.rand, "a", "b"), m.rand.IntN(4)
	changes := []tern.Change{tern.SetRule(family, tern.Rule{MaxVersions: limit})}
	recreate := m.rand.IntN(3) == 0
	if recreate {
		if m.aggregates != nil {
			m.aggregates[family] = pick(m.rand, 0, tern.Sum, tern.Sum, tern.Min, tern.Max)
		}
		changes = []tern.Change{tern.DropFamily(family), tern.AddAggregateFamily(family, m.aggregates[family], tern.Rule{MaxVersions: limit})}
	}
	for together := range slices.Chunk(changes, 1+m.rand.IntN(2)) {
		m.must(m.client.AlterTable(m.ctx, "model", together...))
	}
	m.limits[family] = limit
	for row := range m.rows {
		maps.DeleteFunc(m.rows[row], func(p place, _ string) bool { return recreate && p.family == family })
		m.expire(row)
	}
}

func (m *model) dropRows(from int) {
	to := min(from+1+m.rand.IntN(6), modelRows)
	m.must(m.client.DropRows(m.ctx, "model", tern.Range(key(from), key(to))))
	for row := from; row < to; row++ {
		clear(m.rows[row])
	}
}

// compare scans the rows in [from, to).
func (m *model) compare(from, to int, reverse bool) {
	var got, want []string
	for row := from; row < to; row++ {
		text := ""
		for _, p := range slices.SortedFunc(maps.Keys(m.rows[row]), comparePlaces) {
			text += fmt.Sprintf(" %v=%q", p, m.rows[row][p])
		}
		if text != "" {
			want = append(want, string(key(row))+text)
		}
	}
	var options []tern.ReadOption
	if reverse {
		slices.Reverse(want)
		options = append(options, tern.Reverse())
	}
	for row, err := range m.table().Scan(m.ctx, tern.Range(key(from), key(to)), options...) {
		m.must(err)
		text := string(row.Key)
		for _, c := range row.Cells {
			if c.Family == counters {
				c.Timestamp = 0
			}
			text += fmt.Sprintf(" %v=%q", place{c.Family, string(c.Qualifier), c.Timestamp}, c.Value)
		}
		got = append(got, text)
	}
	for i := range max(len(got), len(want)) {
		if i >= min(len(got), len(want)) || got[i] != want[i] {
			m.t.Fatalf("the scan differs at its row %d:\n got %q\nwant %q", i, got[i:min(i+1, len(got))], want[i:min(i+1, len(want))])
		}
	}
}

// disturb does something that must change no answer.
func (m *model) disturb(row int) {
	table, at := "model", key(row)
	if m.rand.IntN(4) == 0 {
		table, at = "load", key(m.rand.IntN(ledgerKeys))
	}
	unless := func(err, excused error) {
		if !errors.Is(err, excused) {
			m.must(err)
		}
	}
	server := pick(m.rand, m.running(m.Servers)...)
	switch n := m.rand.IntN(30); {
	case n < 7:
		m.must(m.client.Flush(m.ctx, table))
	case n < 10:
		m.must(m.client.Compact(m.ctx, table))
	case n < 16:
		unless(m.client.Split(m.ctx, table, at), tern.ErrExists)
	case n < 20:
		unless(m.client.Merge(m.ctx, table, at), tern.ErrInvalid)
	case n < 25:
		m.move(table, at, server)
	case n < 29:
		m.StartServer()
		pick(m.rand, m.kill, m.kill, m.stop)(server)
	default:
		m.replaceLeader()
	}
}

func TestAClusterAgreesWithAMap(t *testing.T) {
	t.Parallel()
	roomy := clustertest.Options{CollectEvery: tiny.CollectEvery}
	for name, options := range map[string]clustertest.Options{"tiny": tiny, "roomy": roomy, "aggregates": tiny} {
		t.Run(name, func(t *testing.T) {
			m := &model{rig: start(t, options), rand: testkit.Rand(t), limits: map[string]int{"b": 2}}
			for row := range m.rows {
				m.rows[row] = map[place]string{}
			}
			if name == "aggregates" {
				m.aggregates = map[string]tern.Aggregate{"a": pick(m.rand, tern.Min, tern.Max), "b": tern.Sum}
			}
			m.must(m.client.CreateTable(m.ctx, tern.Schema{Name: "model", Families: []tern.Family{
				{Name: "a", Aggregate: m.aggregates["a"]}, {Name: "b", Rule: tern.Rule{MaxVersions: 2}, Aggregate: m.aggregates["b"]},
				{Name: counters, Rule: tern.Rule{MaxVersions: 1}},
			}}, key(modelRows/2)))
			load := m.newLedger("load", 6)
			stop := load.keepWriting()
			for range modelSteps {
				switch row, n := m.rand.IntN(modelRows), m.rand.IntN(100); {
				case n < 45:
					m.write()
				case n < 53:
					m.increment(row)
				case n < 63:
					m.checkAndMutate(row)
				case n < 65:
					m.alter()
				case n < 66:
					m.dropRows(row)
				case n < 78:
					m.disturb(row)
				default:
					m.compare(row, row+1+m.rand.IntN(modelRows-row), n%2 == 0)
				}
			}
			stop()
			m.compare(0, modelRows, false)
			load.verify()
			m.sound()
		})
	}
}
