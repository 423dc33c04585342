package clustertest_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/terntables/tern"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/test/clustertest"
	"github.com/terntables/tern/test/reduceoracle"
)

const gauges, gaugeTimes = 40, 500

func gaugeKey(random *rand.Rand) ([]byte, tern.Timestamp) {
	gauge := random.IntN(gauges)
	at := random.IntN(gaugeTimes / (1 + gauge%3)) // Some fell silent long ago.
	return fmt.Appendf(nil, "g%d#%04d", gauge, at), tern.Timestamp(1000 * at)
}

func someGaugeChange(random *rand.Rand, at tern.Timestamp) []tern.Mutation {
	at += tern.Timestamp(1000 * random.IntN(4))
	record := binary.LittleEndian.AppendUint32(make([]byte, 14, 32), uint32(random.IntN(200)-100))[:32]
	switch n := random.IntN(400); {
	case n == 0:
		return []tern.Mutation{tern.Put("f", []byte("photo"), at, make([]byte, 70<<10))}
	case n < 20:
		return []tern.Mutation{tern.DeleteRow()}
	case n < 30:
		return []tern.Mutation{tern.DeleteColumn("f", []byte("text"))}
	case n < 50:
		return []tern.Mutation{tern.Put("f", []byte("text"), at, []byte("n/a")), tern.Put("two", nil, at, record[:16])}
	case n < 150:
		return []tern.Mutation{tern.Put("two", nil, at, record)}
	}
	return []tern.Mutation{tern.Put("f", []byte("text"), at, fmt.Append(nil, random.IntN(99)-9)), tern.Put("two", nil, at, record)}
}

func someQuestion(random *rand.Rand) *reduceoracle.Question {
	q := &reduceoracle.Question{Series: tern.SeriesQuery{Family: "f", Qualifier: []byte("text")}}
	if random.IntN(2) == 0 {
		q.Series = tern.SeriesQuery{Family: "two", Encoding: tern.Int32LE, Offset: 14}
	}
	from := tern.Timestamp(random.IntN(gaugeTimes) * 1000)
	until := from + tern.Timestamp(1+random.IntN(gaugeTimes))*1000
	if q.Series.Bucket = time.Duration(1+random.IntN(90)) * time.Millisecond; random.IntN(2) == 0 {
		q.Series.From, q.Series.Until = from/2, until
	}
	for range 1 + random.IntN(2*gauges) { // Some twice, some within others, and some with no row.
		q.Prefixes = append(q.Prefixes, fmt.Appendf(nil, "g%d%s", random.IntN(gauges+3), []string{"#", "#", "#", "", "#01"}[random.IntN(5)]))
	}
	if random.IntN(5) == 0 {
		q.Prefixes = append(q.Prefixes, nil)
	}
	filters := []tern.Filter{
		{}, {}, {}, tern.Between(from, until), tern.Newest(1), tern.InFamily("f"), tern.Value([]byte("7")), tern.Nothing(), tern.FirstCells(1), tern.SkipCells(2),
		tern.Column("f", []byte("photo")), tern.If(tern.Value([]byte("n/a")), tern.Nothing(), tern.Newest(2)), tern.Interleave(tern.Label("a"), tern.InFamily("two")),
	}
	q.Filter = filters[random.IntN(len(filters))]
	return q
}

func TestReductionsAgreeWithAPlainScan(t *testing.T) {
	r, random := start(t, tiny), testkit.Rand(t)
	r.must(r.client.CreateTable(r.ctx, tern.Schema{Name: "t", Families: []tern.Family{{Name: "f"}, {Name: "two", Rule: tern.Rule{MaxVersions: 2}}}}))
	table := r.client.Table("t")
	for round := range 36 / shrink {
		var b tern.Batch
		for range 300 {
			row, at := gaugeKey(random)
			b.Add(row, someGaugeChange(random, at)...)
		}
		r.must(table.Write(r.ctx, &b))
		switch row, _ := gaugeKey(random); round % 4 {
		case 0, 2:
			r.must(r.client.Split(r.ctx, "t", append(row, byte(round))))
		case 1:
			r.must(r.client.Flush(r.ctx, "t"))
		default:
			r.must(r.client.DropRows(r.ctx, "t", tern.Prefix(row[:len(row)-2])))
		}
		for range 8 {
			q := someQuestion(random)
			want, err := q.Scanned(r.ctx, table)
			r.must(err)
			if got, err := q.Reduced(r.ctx, table); err != nil || got != want {
				t.Fatalf("%+v gave %v, %v\nA scan gives %v", q, got, err, want)
			}
		}
	}
}

// Here the rows stay unpacked, in many sorted runs. Some keys are alike in more bytes than a memtable's entries hold.
func TestTheLatestRowIsFoundAmongAMemtablesRuns(t *testing.T) {
	r, random := start(t, clustertest.Options{}), testkit.Rand(t)
	table := r.create("t")
	q := reduceoracle.Question{Series: tern.SeriesQuery{Family: "f", Bucket: time.Hour}}
	for i := range 30 {
		q.Prefixes = append(q.Prefixes, fmt.Appendf(nil, "%s%d#", []string{"", "a-name-that-many-gauges-share-", "\xff"}[i%3], i))
	}
	for round := range 150 / shrink {
		var b tern.Batch
		for range 40 {
			row := fmt.Appendf(nil, "%s%03d", q.Prefixes[random.IntN(len(q.Prefixes))], random.IntN(4+round/8))
			put := tern.Put("f", []byte{byte(random.IntN(3))}, 0, key(round))
			b.Add(row, []tern.Mutation{put, put, tern.DeleteRow()}[random.IntN(3)])
		}
		r.must(table.Write(r.ctx, &b))
		want, err := q.Scanned(r.ctx, table)
		r.must(err)
		for range 3 { // Readers sort the tail.
			if got, err := q.Reduced(r.ctx, table); err != nil || got != want {
				t.Fatalf("got %v, %v\nA scan gives %v", got, err, want)
			}
		}
	}
}

func TestTheLatestRowsComeInAsManyRepliesAsTheyNeed(t *testing.T) {
	r := start(t, clustertest.Options{})
	table := r.create("t")
	var b tern.Batch
	var prefixes [][]byte
	for i := range 3000 {
		prefixes = append(prefixes, key(i))
		b.Add(append(key(i), 'x'), tern.Put("f", nil, 0, make([]byte, i)))
	}
	r.must(table.Write(r.ctx, &b))
	rows, err := table.Latest(r.ctx, prefixes)
	r.must(err)
	for i := range prefixes {
		if string(rows[i].Key) != string(key(i))+"x" || len(rows[i].Cells[0].Value) != i {
			t.Fatalf("the last row under %s is %q", key(i), rows[i].Key)
		}
	}
}

func TestMalformedReductionsAreRefused(t *testing.T) {
	r := start(t, clustertest.Options{})
	table := r.create("t")
	for name, err := range map[string]error{
		"a limit":         second(table.Count(r.ctx, tern.All(), tern.Limit(1))),
		"a bad filter":    second(table.Latest(r.ctx, [][]byte{nil}, tern.Where(tern.KeyMatches("(")))),
		"a long prefix":   second(table.Latest(r.ctx, [][]byte{make([]byte, 5000)})),
		"no bucket":       second(table.Series(r.ctx, tern.All(), tern.SeriesQuery{Family: "f"})),
		"no column":       second(table.Series(r.ctx, tern.All(), tern.SeriesQuery{Bucket: time.Hour})),
		"no byte order":   second(table.Series(r.ctx, tern.All(), tern.SeriesQuery{Family: "f", Bucket: time.Hour, Encoding: "int32"})),
		"inverted times":  second(table.Series(r.ctx, tern.All(), tern.SeriesQuery{Family: "f", Bucket: time.Hour, From: 9, Until: 3})),
		"negative offset": second(table.Series(r.ctx, tern.All(), tern.SeriesQuery{Family: "f", Bucket: time.Hour, Offset: -1})),
	} {
		if !errors.Is(err, tern.ErrInvalid) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if _, err := r.client.Table("absent").Count(r.ctx, tern.All()); !errors.Is(err, tern.ErrNotFound) {
		t.Errorf("no table: %v", err)
	}
}
