package registry

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/terntables/tern/internal/base/clock"
	"github.com/terntables/tern/internal/base/ids"
	"github.com/terntables/tern/internal/base/testkit"
	"github.com/terntables/tern/internal/meta/kv"
	"github.com/terntables/tern/internal/meta/kv/memkv"
	"github.com/terntables/tern/internal/model/schema"
)

// B18: tables and backups with large definitions could fill etcd with live data, which no compaction removes.
func TestTheRecordsOfTablesAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		lease, term := lead(ctx, New(memkv.New()), "m")
		defer lease.Release()
		large := func(name string) Table {
			return Table{Table: schema.Table{Name: name, Backup: &schema.Backup{CopyOf: strings.Repeat("x", 1<<20)}}, Stage: Ready}
		}
		var last Table
		for _, prefix := range []string{schema.BackupTable("b"), "t"} { // Backups take no room from tables.
			for i := range maxTableBytes>>20 - 1 {
				last = must(term.PutTable(ctx, large(fmt.Sprint(prefix, i))))
			}
			if _, err := term.PutTable(ctx, large(prefix)); !errors.Is(err, ErrNoRoom) {
				t.Fatalf("one more than there is room for: %v", err)
			}
		}
		last = must(term.PutTable(ctx, last))
		last.Stage = Dropping
		check(term.DeleteTable(ctx, must(term.PutTable(ctx, last))))
		time.Sleep(recountAfter)
		must(term.PutTable(ctx, large("t")))
	})
}

// afterDailyMoves returns a record whose offset has changed once a day.
func afterDailyMoves(days int, by func(day int) time.Duration) clock.Record {
	r := clock.Record{Run: 18e14, VouchedFrom: 1}
	pass := func(d time.Duration) (old clock.Record) {
		old = r
		r.Run += d.Microseconds()
		r.Heard = r.Run
		return old
	}
	for day := range days {
		old := pass(8 * time.Hour)
		r.AddStep(clock.Move, r.Offset()+by(day).Microseconds(), old)
		r.FoldMoves(old)
		r.AddKnown(pass(time.Second))
	}
	return r
}

// B428. A laptop is off every night, and now and then its clock is set back.
func TestBugMovesFillTheRecordOfTheTime(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(4000)) // Each step copies the rest.
	r := afterDailyMoves(10_000, func(day int) time.Duration {
		if day%10 == 9 {
			return -time.Hour
		}
		return 16 * time.Hour
	})
	if err := kv.CheckSize(nil, putWatermark(Watermark{}, r)); err != nil || len(r.Steps) > 3200 {
		t.Errorf("after 10,000 moves the record has %d steps: %v", len(r.Steps), err)
	}
}

func TestBugMovesBackFillTheRecordOfTheTime(t *testing.T) {
	const moves = 1500
	if r := afterDailyMoves(moves, func(int) time.Duration { return -3 * time.Second }); len(r.Steps) == r.Count() {
		testkit.KnownBug(t, 572)("the record keeps every one of %d moves back", moves)
	}
}

func withPartitions(name string, partitions int) Table {
	feed := schema.FeedOffsets{Feed: schema.Feed{Topic: "fleet", TopicID: strings.Repeat("f", 32), Layout: "0123456789abcdef"}}
	for p := range partitions {
		feed.Positions = append(feed.Positions, schema.Position{Partition: int32(p), Next: 1<<40 + int64(p), Epoch: -1, Sum: ^uint32(p)})
	}
	offsets := schema.Offsets{Coverage: schema.OffsetsComplete, Loss: 3, Feeds: []schema.FeedOffsets{feed}}
	return Table{Table: schema.Table{Name: name, Offsets: offsets}, Stage: Ready}
}

// B1108: 52 backups of one table with 10,000 partitions left no room for that of any other.
func TestBugOffsetsTakeTheRoomOfDefinitions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		lease, term := lead(ctx, New(memkv.New()), "m")
		defer lease.Release()
		const heavy, keptHeavy, light = 220, 200, 780
		for i := range heavy + light {
			table := withPartitions(schema.BackupTable(fmt.Sprint("b", i)), 1000)
			if i < heavy {
				table = withPartitions(table.Name, 10_000)
			}
			stored := must(term.PutTable(ctx, table))
			if i == heavy-1 {
				table.Offsets = schema.Offsets{Coverage: schema.OffsetsUnknown, Loss: 3}
			} else if i >= keptHeavy && i < heavy || i%50 != 49 {
				continue
			}
			if read := must(term.Table(ctx, table.Name)); !reflect.DeepEqual(read.Offsets, table.Offsets) || !reflect.DeepEqual(stored.Offsets, table.Offsets) {
				t.Fatalf("backup %d has %d feeds, and was said to have %d", i, len(read.Offsets.Feeds), len(stored.Offsets.Feeds))
			}
		}
		time.Sleep(recountAfter)
		check(term.recountTables(ctx))
		first := must(term.Table(ctx, schema.BackupTable("b0")))
		if first.Protected = true; len(must(term.PutTable(ctx, first)).Offsets.Feeds) == 0 {
			t.Error("a change has cost a record the offsets that it had")
		}
	})
}

// B1108: a restored table's record is a little larger than the old one.
func TestBugAFoundingIsRefusedTheDefinitionsThatTheOldClusterHad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		lease, term := lead(ctx, New(memkv.New()), "m")
		defer lease.Release()
		for i := range (maxTableBytes+spareTableBytes)>>20 + 1 {
			table := must(term.PutTable(ctx, Table{Table: schema.Table{Name: fmt.Sprint("t", i)}, Origin: strings.Repeat("x", 1<<20), Stage: Creating, Founding: true}))
			table.Stage = Ready
			must(term.PutTable(ctx, table))
		}
	})
}

// B1210. The IDs are those of a cluster whose masters were once recovered.
func TestBugTheTablesOfALargeFoundingDoNotFitIntoItsRecord(t *testing.T) {
	for _, tables := range []int{2, 250_000} {
		source := Source{Tables: RenamedTables{}}
		for i := range ids.Table(tables) {
			source.Tables[1<<40+i*5000] = 100 + 3*i
		}
		op := put("source", source)
		check(kv.CheckSize(nil, []kv.Op{op}))
		if read := must(decode[Source](kv.Entry{Value: op.Value})); !maps.Equal(read.Tables, source.Tables) {
			t.Errorf("%d tables were stored, and %d others read", tables, len(read.Tables))
		}
	}
}

func TestTheLargestRecordOfATableFitsIntoEtcd(t *testing.T) {
	rule := schema.Rule{Union: slices.Repeat([]schema.Rule{{MaxAge: math.MaxInt64}}, 64)}
	table := Table{Table: schema.Table{Name: strings.Repeat("n", 128), Stream: 1}}
	for i := range schema.MaxFamilies {
		table.Families = append(table.Families, schema.Family{Name: fmt.Sprintf("%064d", i), Born: math.MaxUint64, Rule: rule, Type: make([]byte, 500)})
	}
	for range 100 {
		table.NoteFamilies(nil)
	}
	for feed := (schema.FeedOffsets{Feed: schema.Feed{Topic: strings.Repeat("t", 2000)}, Positions: schema.Positions{{}}}); table.Offsets.Fit(); {
		table.Offsets.Feeds = append(table.Offsets.Feeds, feed)
	}
	testkit.Check(t, kv.CheckSize(nil, []kv.Op{put(table.Name, table)}))
}

func TestPackedRecordsStayReadable(t *testing.T) {
	type records struct {
		Table  Table
		Source Source
	}
	want := records{withPartitions("t", 3), Source{Tables: RenamedTables{}}}
	for i := range ids.Table(maxPlainRenames + 1) {
		want.Source.Tables[10+i] = 5000 - i
	}
	stored := testkit.Golden(t, "testdata/packed.json", put("", want).Value)
	if got := must(decode[records](kv.Entry{Value: stored})); !reflect.DeepEqual(got, want) {
		t.Errorf("the golden file has %+v", got)
	}
}

func FuzzPackedRecords(f *testing.F) {
	f.Add(withPartitions("t", 3).Offsets.Feeds[0].Positions.Pack())
	f.Fuzz(func(t *testing.T, packed []byte) {
		entry := kv.Entry{Value: put("", packed).Value}
		if positions, err := decode[schema.Positions](entry); err == nil {
			if again := must(decode[schema.Positions](kv.Entry{Value: put("", positions.Pack()).Value})); !slices.Equal(again, positions) {
				t.Errorf("%v has become %v", positions, again)
			}
		}
		if renamed, err := decode[RenamedTables](entry); err == nil {
			if again := must(decode[RenamedTables](kv.Entry{Value: put("", renamed).Value})); !maps.Equal(again, renamed) {
				t.Errorf("%v has become %v", renamed, again)
			}
		}
	})
}
